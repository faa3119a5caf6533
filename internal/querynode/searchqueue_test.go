package querynode

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// blockedScan runs until finish is closed.
type blockedScan struct {
	ctx        context.Context
	queryCount int
	finish     chan struct{}
}

func newBlockingQueue() (*searchQueue, <-chan blockedScan) {
	scans := make(chan blockedScan)
	return newSearchQueue(func(ctx context.Context, _ vector.Space, _ []*servedShard, queries []searchQuery) []attemptOutcome {
		finish := make(chan struct{})
		scans <- blockedScan{ctx, len(queries), finish}
		<-finish
		return make([]attemptOutcome, len(queries))
	}, 1), scans
}

func enqueueSearch(queue *searchQueue, topK int, shards ...*servedShard) *searchBatch {
	batch, _ := queue.joinBatch(vector.Space{}, shards, searchQuery{Query: vector.Query{TopK: topK}})
	return batch
}

func TestQueuedSearchesShareScans(t *testing.T) {
	queue, scans := newBlockingQueue()
	first, second := newServedShard(shard.ID{Index: 0}, vector.Space{}, nil), newServedShard(shard.ID{Index: 1}, vector.Space{}, nil)
	enqueueSearch(queue, 1, first)
	running := <-scans
	require.Equal(t, 1, running.queryCount, "a lone search starts at once")

	enqueueSearch(queue, 1, newServedShard(shard.ID{Collection: 2}, vector.Space{}, nil))
	close((<-scans).finish)

	for range maxBatchQueryCount + 2 {
		enqueueSearch(queue, 1, first)
	}
	for range 5 {
		enqueueSearch(queue, limits.MaxTopK, first, second)
	}
	for _, expectedCount := range []int{maxBatchQueryCount, 2, maxBatchHitCount / limits.MaxTopK, 1} {
		close(running.finish)
		running = <-scans
		require.Equal(t, expectedCount, running.queryCount)
	}
	close(running.finish)
}

func TestBackgroundSearchesThatArriveTogetherShareOneScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, scans := newBlockingQueue()
		shards := []*servedShard{newServedShard(shard.ID{}, vector.Space{}, nil)}
		canceled, _ := queue.joinBatch(vector.Space{}, shards, searchQuery{isBackground: true})
		queue.leaveBatch(canceled)
		require.Empty(t, queue.collections)
		for range 10 {
			queue.joinBatch(vector.Space{}, shards, searchQuery{isBackground: true})
			time.Sleep(time.Millisecond)
		}
		running := <-scans
		close(running.finish)
		require.Equal(t, 10, running.queryCount)
	})
}

func TestScansOverlapOnlyAfterDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, scans := newBlockingQueue()
		queue.maxConcurrentScans = 2
		served, start := newServedShard(shard.ID{}, vector.Space{}, nil), time.Now()
		for range 3 {
			enqueueSearch(queue, 1, served)
		}
		slow, overlapping := <-scans, <-scans
		require.Equal(t, scanOverlapDelay, time.Since(start))
		require.Equal(t, 2, overlapping.queryCount)

		enqueueSearch(queue, 1, served)
		time.AfterFunc(time.Hour, func() { close(overlapping.finish) })
		close((<-scans).finish)
		require.Equal(t, scanOverlapDelay+time.Hour, time.Since(start), "an overdue batch respects the limit")
		close(slow.finish)
		synctest.Wait()
		require.Empty(t, queue.collections)
	})
}

func TestBatchIsCanceledWhenLastCallerLeaves(t *testing.T) {
	queue, scans := newBlockingQueue()
	served := newServedShard(shard.ID{}, vector.Space{}, nil)
	enqueueSearch(queue, 1, served)
	running := <-scans
	queue.leaveBatch(enqueueSearch(queue, 1, served))

	enqueueSearch(queue, 1, served)
	batch := enqueueSearch(queue, 1, served)
	close(running.finish)
	running = <-scans
	require.Equal(t, 2, running.queryCount, "the canceled batch is neither joined nor scanned")
	queue.leaveBatch(batch)
	require.NoError(t, running.ctx.Err())
	queue.leaveBatch(batch)
	require.Error(t, running.ctx.Err())
	close(running.finish)
}

func TestInterpretedFilterDelaysNoOtherSearch(t *testing.T) {
	queue, scans := newBlockingQueue()
	shards := []*servedShard{newServedShard(shard.ID{}, vector.Space{}, nil)}
	// Each search starts although the limit is one scan and none finishes.
	for _, expression := range []string{`attributes.a == 1 && !attributes.b.matches("x")`, `attributes.a == 1 && !attributes.b.contains("x")`} {
		filter, err := compileRowFilter(t.Context(), expression)
		require.NoError(t, err)
		queue.joinBatch(vector.Space{}, shards, searchQuery{filter: filter})
		defer close((<-scans).finish)
	}
}
