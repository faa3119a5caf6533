package querynode

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
)

const (
	// A read that evaluates its filter on more than minFullPassRowCount rows, which take about 5 ms, is a full pass.
	minFullPassRowCount = 32768
	// Reading rows in stored order costs less than looking up more than one in sequentialReadRatio.
	sequentialReadRatio = 16
	// The full passes of a node share one in fullPassCoreRatio of its cores, and that share of --max-pending-reads may wait for them.
	fullPassCoreRatio = 4
)

var errTooManyFullPasses = status.Error(codes.ResourceExhausted,
	"too many reads wait to evaluate a filter on every row, because the term index is being built or does not serve the filter; retry later")

// fullPassLimiter bounds what the full passes of a node take from other reads. A collection runs one at a time.
type fullPassLimiter struct {
	coreCount      int
	cores          *semaphore.Weighted
	waiterCount    atomic.Int64
	maxWaiterCount int64

	mutex sync.Mutex
	// waitStartTimes has the time.Time of each read that waits for a slot, the oldest first.
	waitStartTimes list.List
}

func newFullPassLimiter(coreCount, maxPendingReadCount int) *fullPassLimiter {
	coreCount = max(1, coreCount/fullPassCoreRatio)
	return &fullPassLimiter{coreCount: coreCount, cores: semaphore.NewWeighted(int64(coreCount)), maxWaiterCount: int64(max(1, maxPendingReadCount/fullPassCoreRatio))}
}

// needsFullPass reports whether filter has to be evaluated on many rows, and on a large share of all.
func (l *termLookup) needsFullPass(filter *rowFilter) bool {
	return l.uncoveredRowCount > minFullPassRowCount ||
		!l.decidesFilter(filter) && l.estimateCandidateCount() > max(minFullPassRowCount, l.liveRowCount/sequentialReadRatio)
}

// admittedRead is a filteredRead that may visit all its candidates.
type admittedRead struct {
	*filteredRead
	node *queryNode
	// fullPassSlot is nil unless the read is a full pass. The read then has the element of that channel.
	fullPassSlot chan struct{}
}

// beginAdmittedRead waits for the collection's turn if the read needs a full pass, or for the term index if that is built first.
// It holds no view meanwhile. isRefusable is that of querypb.Selection. After a nil error the caller must call end.
func (n *queryNode) beginAdmittedRead(ctx context.Context, indexes *collectionIndexSet, shards []*servedShard, filter *rowFilter, isRefusable bool) (admittedRead, error) {
	for waitsForBuild := filter.getSelector() != nil; ; waitsForBuild = false {
		read := admittedRead{filteredRead: beginFilteredRead(indexes, shards, filter), node: n}
		if !read.needsFullPass(filter) {
			return read, nil
		}
		read.end()
		if hasSlot, err := n.fullPasses.waitForSlot(ctx, indexes, filter, waitsForBuild, isRefusable); err != nil {
			return admittedRead{}, err
		} else if hasSlot {
			return n.beginReadWithSlot(indexes, shards, filter), nil
		}
	}
}

// beginReadWithSlot releases the collection's fullPassSlot, unless the read still needs a full pass.
func (n *queryNode) beginReadWithSlot(indexes *collectionIndexSet, shards []*servedShard, filter *rowFilter) (read admittedRead) {
	defer func() {
		if !read.isFullPass() {
			<-indexes.fullPassSlot
		}
	}()
	read = admittedRead{filteredRead: beginFilteredRead(indexes, shards, filter), node: n}
	if read.needsFullPass(filter) {
		if read.estimateCandidateCount()-read.uncoveredRowCount > read.liveRowCount/sequentialReadRatio && !read.decidesFilter(filter) {
			read.uncoverAllRows()
		}
		read.fullPassSlot = indexes.fullPassSlot
	}
	return read
}

func (l *fullPassLimiter) waitForSlot(ctx context.Context, indexes *collectionIndexSet, filter *rowFilter, waitsForBuild, isRefusable bool) (hasSlot bool, _ error) {
	defer l.waiterCount.Add(-1)
	if l.waiterCount.Add(1) > l.maxWaiterCount {
		return false, errTooManyFullPasses
	}
	waiter, longestWait := l.addWaiter()
	defer l.removeWaiter(waiter)
	// This is the scheduler's rule for costly jobs, which cannot see this queue. It applies during a build too, because the
	// gateway's gate would take hundreds of waiting searches for an overload, and refuse those with other filters.
	if isRefusable && longestWait > scheduler.MaxCostlyWait && len(indexes.fullPassSlot) > 0 {
		return false, errCostlySearchRefused
	}
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if waitsForBuild {
		go func() {
			_ = indexes.terms.WaitForBuild(waitContext, filter.getSelector()) // It fails only once waitContext has ended.
			cancel()
		}()
	}
	select {
	case indexes.fullPassSlot <- struct{}{}:
		return true, nil
	case <-waitContext.Done():
		return false, status.FromContextError(ctx.Err()).Err()
	}
}

func (l *fullPassLimiter) addWaiter() (waiter *list.Element, longestWait time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	waiter = l.waitStartTimes.PushBack(time.Now())
	return waiter, time.Since(l.waitStartTimes.Front().Value.(time.Time))
}

func (l *fullPassLimiter) removeWaiter(waiter *list.Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waitStartTimes.Remove(waiter)
}

func (r admittedRead) isFullPass() bool { return r.fullPassSlot != nil }

// readCandidates has the contract of candidateReader.
func (r admittedRead) readCandidates(ctx context.Context, job *scheduler.Job, maxWorkerCount int, visit func(*candidateBatch) error) error {
	reader := newCandidateReader(r.termLookup, visit)
	if !r.isFullPass() {
		return reader.readInParallel(ctx, job, maxWorkerCount, nil)
	}
	job.DeclareCostly()
	r.node.metrics.fullPasses.Inc()
	return reader.readInParallel(ctx, job, min(maxWorkerCount, r.node.fullPasses.coreCount), r.node.fullPasses.cores)
}

func (r admittedRead) end() {
	if r.filteredRead.end(); r.isFullPass() {
		<-r.fullPassSlot
	}
}
