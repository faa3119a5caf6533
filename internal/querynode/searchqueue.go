package querynode

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	maxBatchQueryCount = 256
	// maxBatchHitCount bounds the sum of top_k in a batch, and with it the memory of one scan.
	maxBatchHitCount = 65536
	// scanOverlapDelay is how long a batch waits for a running scan before it starts beside it. Concurrent scans
	// slow each other and have smaller batches (journal/search-scheduling.md), but a slow one must not block the rest.
	scanOverlapDelay = 100 * time.Millisecond
)

// scanFunc answers queries from one set of views of shards. It returns one result per query.
type scanFunc func(ctx context.Context, space vector.Space, shards []*servedShard, queries []searchQuery) []searchResult

type searchResult struct {
	response *querypb.SearchResponse
	err      error
}

// searchQueue limits the concurrent scans of each collection. A search starts at once if none is running.
// Otherwise it joins a queued batch with the same shards, so batches grow only with the load.
type searchQueue struct {
	scan               scanFunc
	maxConcurrentScans int

	mutex sync.Mutex
	// collections has an entry for each key with a running scan.
	collections map[queueKey]*collectionQueue
}

// queueKey keeps searches with an interpreted filter apart, because one can take until its deadline, and
// grouped searches, because they can take several scans.
type queueKey struct {
	collectionID uint64
	isExpensive  bool
	isGrouped    bool
}

type collectionQueue struct {
	runningScanCount int
	// batches have not started. The oldest is first.
	batches []*searchBatch
}

type searchBatch struct {
	key    queueKey
	space  vector.Space
	shards []*servedShard
	// ctx ends when every call is canceled.
	ctx    context.Context
	cancel context.CancelFunc

	// The queue's mutex guards these fields. queries is immutable once the batch has started.
	queries     []searchQuery
	hitCount    int
	callerCount int
	// overdueTimer sets isOverdue after scanOverlapDelay.
	overdueTimer *time.Timer
	isOverdue    bool

	// results is set before done is closed.
	results []searchResult
	done    chan struct{}
}

func newSearchQueue(scan scanFunc, maxConcurrentScans int) *searchQueue {
	return &searchQueue{scan: scan, maxConcurrentScans: maxConcurrentScans, collections: make(map[queueKey]*collectionQueue)}
}

// Search implements collectionSearcher with exact answers.
func (q *searchQueue) Search(ctx context.Context, shards []*servedShard, query searchQuery) (*querypb.SearchResponse, error) {
	batch, queryIndex := q.joinBatch(shards[0].space, shards, query)
	select {
	case <-batch.done:
		return batch.results[queryIndex].response, batch.results[queryIndex].err
	case <-ctx.Done():
		q.leaveBatch(batch)
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

func (q *searchQueue) joinBatch(space vector.Space, shards []*servedShard, query searchQuery) (batch *searchBatch, queryIndex int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	key := queueKey{shards[0].id.Collection, query.filter.isExpensive(), query.grouping != nil}
	queue := q.collections[key]
	if queue == nil {
		queue = &collectionQueue{}
		q.collections[key] = queue
	}
	if batch = queue.findOpenBatch(shards, query.TopK); batch == nil {
		batch = &searchBatch{key: key, space: space, shards: shards, done: make(chan struct{})}
		batch.ctx, batch.cancel = context.WithCancel(context.Background())
		batch.overdueTimer = time.AfterFunc(scanOverlapDelay, func() { q.markOverdue(batch) })
		queue.batches = append(queue.batches, batch)
	}
	batch.queries = append(batch.queries, query)
	batch.hitCount += query.TopK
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
	for len(queue.batches) > 0 && (queue.runningScanCount == 0 || queue.batches[0].isOverdue && queue.runningScanCount < q.maxConcurrentScans) {
		batch := queue.batches[0]
		batch.overdueTimer.Stop()
		queue.batches = slices.Delete(queue.batches, 0, 1)
		queue.runningScanCount++
		go q.runBatch(queue, batch)
	}
}

func (q *searchQueue) runBatch(queue *collectionQueue, batch *searchBatch) {
	batch.results = q.scan(batch.ctx, batch.space, batch.shards, batch.queries)
	batch.cancel()
	// The callers are woken last, so that they run on this processor before the next scan does.
	defer close(batch.done)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue.runningScanCount--
	if q.startScansLocked(queue); queue.runningScanCount == 0 {
		delete(q.collections, batch.key)
	}
}

// newScanner leaves processors without scan workers, so that a scan does not delay log consumption.
func newScanner() *vector.Scanner {
	return vector.NewScanner(processors.GetComputeWorkerCount())
}

// newInterpreterScanner has workers of its own, because a tile with an interpreted filter can hold one for seconds.
func newInterpreterScanner() *vector.Scanner {
	return vector.NewScanner(max(1, runtime.GOMAXPROCS(0)/2))
}
