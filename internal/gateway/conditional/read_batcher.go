package conditional

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	// MaxBatchedRowCount is the most keys of a request that shares its read. A larger one amortizes its own.
	MaxBatchedRowCount = 32
	// maxBatchKeyCount keeps the largest rows within one response.
	maxBatchKeyCount = 1024
	// maxQueuedBatchCount turns an overload of the query nodes into refusals.
	maxQueuedBatchCount = 16
	// batchTimeout bounds the delay that an unavailable shard causes for the writes to other shards.
	batchTimeout = time.Second
)

// readBatcher merges the reads of concurrent small writes, each of which would otherwise cost a call to a query node.
// One read at a time runs for each queue, so a lone write never waits and batches grow with the load.
type readBatcher struct {
	readRows func(ctx context.Context, id queueID, keys []string) (storedRows, error)

	mutex sync.Mutex
	// queues has an element for as long as a goroutine runs drainQueue. It holds the batches that have not started.
	queues map[queueID][]*readBatch
}

type queueID struct {
	target                      *backend.Collection
	omitVectors, omitAttributes bool
}

type readBatch struct {
	keys []string
	// rows is set before done is closed. It stays nil if the read fails.
	rows *storedRows
	done chan struct{}
	// started holds the writes that do not wait for done.
	started []*startedWrite
}

// read returns rows that include those of keys and must not be modified. It returns nil without an error if the shared
// read has failed, perhaps for another write's shard, so that the caller must read alone.
func (b *readBatcher) read(ctx context.Context, id queueID, keys []string) (*storedRows, error) {
	batch, err := b.joinBatch(id, keys, nil)
	if err != nil {
		return nil, err
	}
	select {
	case <-batch.done:
		return batch.rows, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// joinBatch fails if the queue is full. Unless started is nil, its finishRead is called with the batch's rows.
func (b *readBatcher) joinBatch(id queueID, keys []string, started *startedWrite) (*readBatch, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue, isDraining := b.queues[id]
	if len(queue) == 0 || len(queue[len(queue)-1].keys)+len(keys) > maxBatchKeyCount {
		if len(queue) == maxQueuedBatchCount {
			return nil, apierror.New(codes.ResourceExhausted, "collection %q is overloaded: about %d keys of conditional writes wait for the query nodes",
				id.target.Schema.Name, maxQueuedBatchCount*maxBatchKeyCount)
		}
		queue = append(queue, &readBatch{done: make(chan struct{})})
		b.queues[id] = queue
	}
	if !isDraining {
		go b.drainQueue(id)
	}
	last := queue[len(queue)-1]
	last.keys = append(last.keys, keys...)
	if started != nil {
		last.started = append(last.started, started)
	}
	return last, nil
}

// drainQueue fails the waiting batches together with a failed one, since each would take batchTimeout to fail in turn.
func (b *readBatcher) drainQueue(id queueID) {
	var err error
	for batch := b.takeBatch(id); batch != nil; batch = b.takeBatch(id) {
		if err == nil {
			ctx, cancel := context.WithTimeout(context.Background(), batchTimeout)
			var rows storedRows
			if rows, err = b.readRows(ctx, id, batch.keys); err == nil {
				batch.rows = &rows
			}
			cancel()
		}
		if close(batch.done); len(batch.started) > 0 {
			// The next read overlaps these appends.
			go func() {
				for _, started := range batch.started {
					started.finishRead(batch.rows)
				}
			}()
		}
	}
}

// takeBatch removes an empty queue and returns nil.
func (b *readBatcher) takeBatch(id queueID) *readBatch {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[id]
	if len(queue) == 0 {
		delete(b.queues, id)
		return nil
	}
	first := queue[0]
	queue[0], b.queues[id] = nil, queue[1:]
	return first
}
