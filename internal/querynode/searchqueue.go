package querynode

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/panics"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	maxBatchQueryCount = 256
	// maxBatchHitCount bounds the sum of top_k in a batch, and with it the memory of one scan.
	maxBatchHitCount = 65536
	// scanOverlapDelay is how long a batch waits for a running scan before it starts beside it. Concurrent scans
	// slow each other and have smaller batches (journal/search-scheduling.md), but a slow one must not block the rest.
	scanOverlapDelay = 100 * time.Millisecond
	// A gateway sends its background searches together. Their batch waits backgroundBatchDelay for all of them, so that they share one pass.
	backgroundBatchDelay = 20 * time.Millisecond
)

// scanFunc answers queries from one set of views of shards. It returns one outcome per query.
type scanFunc func(ctx context.Context, space vector.Space, shards []*servedShard, queries []searchQuery) []attemptOutcome

// searchQueue limits the concurrent scans of each scheduler.Class, so a costly kind of search delays no other. A
// search that is not in the background starts at once if none is running.
// Otherwise it joins a queued batch with the same shards, so batches grow only with the load.
type searchQueue struct {
	scan               scanFunc
	maxConcurrentScans int

	mutex sync.Mutex
	// collections has an entry for each key with a running or queued batch.
	collections map[scheduler.Class]*collectionQueue
}

type collectionQueue struct {
	runningScanCount int
	lastScanDuration time.Duration
	// batches have not started. The oldest is first.
	batches []*searchBatch
}

type searchBatch struct {
	key    scheduler.Class
	space  vector.Space
	shards []*servedShard
	// ctx ends when every call is canceled.
	ctx    context.Context
	cancel context.CancelFunc

	// The queue's mutex guards these fields. queries and joinTimes are immutable once the batch has started.
	queries     []searchQuery
	joinTimes   []time.Time
	hitCount    int
	callerCount int
	// overdueTimer sets isOverdue after scanOverlapDelay or backgroundBatchDelay.
	overdueTimer *time.Timer
	isOverdue    bool

	// results is set before done is closed.
	results []attemptOutcome
	done    chan struct{}
}

func newSearchQueue(scan scanFunc, maxConcurrentScans int) *searchQueue {
	return &searchQueue{scan: scan, maxConcurrentScans: maxConcurrentScans, collections: make(map[scheduler.Class]*collectionQueue)}
}

// Search returns the exact answer from one view of each of shards, which belong to one collection.
func (q *searchQueue) Search(ctx context.Context, shards []*servedShard, query searchQuery) attemptOutcome {
	batch, queryIndex := q.joinBatch(shards[0].space, shards, query)
	select {
	case <-batch.done:
		outcome := batch.results[queryIndex]
		if caught, isPanic := errors.AsType[*panics.Error](outcome.err); isPanic {
			panic(caught)
		}
		return outcome
	case <-ctx.Done():
		q.leaveBatch(batch)
		return newFailure(status.FromContextError(ctx.Err()).Err())
	}
}

func (q *searchQueue) joinBatch(space vector.Space, shards []*servedShard, query searchQuery) (batch *searchBatch, queryIndex int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	key := query.getClass(shards)
	queue := q.collections[key]
	if queue == nil {
		queue = &collectionQueue{}
		q.collections[key] = queue
	}
	if batch = queue.findOpenBatch(shards, query.countFetchedHits()); batch == nil {
		batch = &searchBatch{key: key, space: space, shards: shards, done: make(chan struct{})}
		batch.ctx, batch.cancel = context.WithCancel(context.Background())
		delay := scanOverlapDelay
		if key.IsBackground {
			delay = backgroundBatchDelay
		}
		batch.overdueTimer = time.AfterFunc(delay, func() { q.markOverdue(batch) })
		queue.batches = append(queue.batches, batch)
	}
	batch.queries, batch.joinTimes = append(batch.queries, query), append(batch.joinTimes, time.Now())
	batch.hitCount += query.countFetchedHits()
	batch.callerCount++
	q.startScansLocked(queue)
	return batch, len(batch.queries) - 1
}

func (c *collectionQueue) findOpenBatch(shards []*servedShard, topK int) *searchBatch {
	for _, batch := range c.batches {
		if len(batch.queries) < maxBatchQueryCount && batch.hitCount+topK <= maxBatchHitCount && slices.Equal(batch.shards, shards) {
			return batch
		}
	}
	return nil
}

func (q *searchQueue) leaveBatch(batch *searchBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if batch.callerCount--; batch.callerCount > 0 {
		return
	}
	batch.cancel()
	if queue := q.collections[batch.key]; queue != nil {
		queue.batches = slices.DeleteFunc(queue.batches, func(queued *searchBatch) bool { return queued == batch })
		if queue.runningScanCount == 0 && len(queue.batches) == 0 {
			delete(q.collections, batch.key)
		}
	}
}

func (q *searchQueue) markOverdue(batch *searchBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch.isOverdue = true
	if queue := q.collections[batch.key]; queue != nil {
		q.startScansLocked(queue)
	}
}

func (q *searchQueue) startScansLocked(queue *collectionQueue) {
	for len(queue.batches) > 0 && (queue.runningScanCount == 0 && !queue.batches[0].key.IsBackground || queue.batches[0].isOverdue && queue.runningScanCount < q.maxConcurrentScans) {
		batch := queue.batches[0]
		batch.overdueTimer.Stop()
		queue.batches = slices.Delete(queue.batches, 0, 1)
		queue.runningScanCount++
		go q.runBatch(queue, batch, queue.lastScanDuration)
	}
}

// scanBatch skips the queries that would probably miss their deadlines.
func (q *searchQueue) scanBatch(batch *searchBatch, startTime time.Time, expectedDuration time.Duration) []attemptOutcome {
	results := make([]attemptOutcome, len(batch.queries))
	queries, indexes := make([]searchQuery, 0, len(results)), make([]int, 0, len(results))
	for index, query := range batch.queries {
		if !query.deadline.IsZero() && query.deadline.Sub(startTime) < min(expectedDuration, startTime.Sub(batch.joinTimes[index])) {
			results[index] = newFailure(errDeadlineTooNear)
		} else {
			queries, indexes = append(queries, query), append(indexes, index)
		}
	}
	if len(queries) == 0 {
		return results
	}
	for scanIndex, result := range q.scanQueries(batch, queries) {
		queueWait := startTime.Sub(batch.joinTimes[indexes[scanIndex]])
		if result.cost.queueTime += queueWait; result.response != nil {
			result.response.QueueWaitNs = uint64(queueWait)
		}
		results[indexes[scanIndex]] = result
	}
	return results
}

// scanQueries returns a panic as the error of the query that has caused it. To find that query, it repeats each one alone.
func (q *searchQueue) scanQueries(batch *searchBatch, queries []searchQuery) (outcomes []attemptOutcome) {
	caught := panics.Catch(func() { outcomes = q.scan(batch.ctx, batch.space, batch.shards, queries) })
	if caught == nil {
		return outcomes
	}
	if len(queries) == 1 {
		return []attemptOutcome{newFailure(caught)}
	}
	for query := range slices.Chunk(queries, 1) {
		outcomes = append(outcomes, q.scanQueries(batch, query)...)
	}
	return outcomes
}

func (q *searchQueue) runBatch(queue *collectionQueue, batch *searchBatch, expectedDuration time.Duration) {
	startTime := time.Now()
	batch.results = q.scanBatch(batch, startTime, expectedDuration)
	batch.cancel()
	// The callers are woken last, so that they run on this processor before the next scan does.
	defer close(batch.done)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue.runningScanCount--
	queue.lastScanDuration = time.Since(startTime)
	if q.startScansLocked(queue); queue.runningScanCount == 0 && len(queue.batches) == 0 {
		delete(q.collections, batch.key)
	}
}
