package termindex

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// maxLoadDelay bounds the time for which the build of a shard's terms delays its first read.
const maxLoadDelay = time.Minute

// Shard follows one shard replica. It implements querynode.ShardIndex.
type Shard struct {
	collection         *Collection
	index              uint32
	acquireReplicaView func() (replica.View, bool)
	// checkpoint is the latest that the index has seen. It is math.MaxUint64 before the first load, because all restored runs are sealed.
	checkpoint atomic.Uint64
	// end is the last position that has been offered to the columns.
	end atomic.Uint64
	// isLoadIncomplete is set from a timeout of AddRebuiltRows until IsCompletingLoad finds the terms built.
	isLoadIncomplete atomic.Bool

	// mutex serializes the changes of end, and guards the fields below. It is acquired before a column's.
	mutex    sync.Mutex
	isLoaded bool
	// loadingView is that of AddRebuiltRows, during the call.
	loadingView *replica.View
}

// AddShard takes the function with which builds read the shard's replica. It fails while the shard has none.
func (c *Collection) AddShard(shardIndex uint32, acquireView func() (replica.View, bool)) *Shard {
	s := &Shard{collection: c, index: shardIndex, acquireReplicaView: acquireView}
	s.checkpoint.Store(math.MaxUint64)
	c.shards[shardIndex].Store(s)
	return s
}

// BeginRecord ignores the positions that it has seen, and a record that does not follow them, as the replica does.
func (s *Shard) BeginRecord(firstPosition uint64, committed record.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	after, end := s.end.Load(), firstPosition+uint64(committed.RowCount())-1
	if !s.isLoaded || s.loadingView != nil || firstPosition > after+1 || end <= after {
		return
	}
	for _, target := range s.collection.getColumns() {
		target.addRecord(s.index, firstPosition, after, committed)
	}
	s.end.Store(end)
}

// EndRecord does nothing. If a column is created during a record, the next lookup finds that record uncovered and requests a build.
func (s *Shard) EndRecord() {}

// AddRebuiltRows keeps only what is known to be sealed, because the log may have lost later rows and assigned their positions again.
// It then waits for the build of the rest, so that a shard that has moved or restarted does not serve its filters by full passes.
func (s *Shard) AddRebuiltRows(ctx context.Context, view *replica.View) {
	s.discardOtherHistory(ctx)
	s.mutex.Lock()
	checkpoint := view.Manifest().Checkpoint
	s.trimColumns(min(s.checkpoint.Swap(checkpoint), checkpoint))
	s.end.Store(view.Applied())
	s.isLoaded, s.loadingView = true, view
	s.mutex.Unlock()

	if view.Applied() > 0 {
		ctx, cancel := context.WithTimeout(ctx, maxLoadDelay)
		defer cancel()
		// The build continues after a timeout.
		s.isLoadIncomplete.Store(s.collection.waitForBuilds(ctx, s.collection.getColumns()) != nil)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadingView = nil
}

// IsCompletingLoad is LacksTerms for the builds that the load of a shard has started. That of a later first filter does not count.
func (c *Collection) IsCompletingLoad(shardIndex uint32, applied uint64) bool {
	s := c.shards[shardIndex].Load()
	if s == nil || !s.isLoadIncomplete.Load() {
		return false
	}
	lacksTerms := c.LacksTerms(shardIndex, applied)
	if !lacksTerms {
		s.isLoadIncomplete.Store(false)
	}
	return lacksTerms
}

func (s *Shard) trimColumns(end uint64) {
	// A stopping node keeps its files for the next start.
	if s.collection.ctx.Err() == nil {
		for _, target := range s.collection.getColumns() {
			target.trimShard(s.index, end)
		}
	}
}

// Reset discards the shard's terms, because a corrupt replica may have provided them.
func (s *Shard) Reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isLoaded = false
	s.trimColumns(0)
}

// Close is Reset for a shard that leaves the node.
func (s *Shard) Close() {
	s.Reset()
	s.collection.shards[s.index].CompareAndSwap(s, nil)
}

// acquireView returns a view of the shard's replica, which may still be loading.
func (c *Collection) acquireView(shardIndex uint32) (view replica.View, exists bool) {
	s := c.shards[shardIndex].Load()
	if s == nil {
		return view, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if exists = s.loadingView != nil; exists {
		view = *s.loadingView
		view.Retain()
	} else if s.isLoaded {
		view, exists = s.acquireReplicaView()
	}
	if exists {
		s.checkpoint.Store(view.Manifest().Checkpoint)
	}
	return view, exists
}

// isLoading reports whether a shard has not been loaded yet. It ignores one that takes so long that it may never load.
func (c *Collection) isLoading() bool {
	const maxLoadDuration = 10 * time.Minute
	for index := 0; index < len(c.shards) && time.Since(c.startTime) < maxLoadDuration; index++ {
		if s := c.shards[index].Load(); s != nil && s.checkpoint.Load() == math.MaxUint64 {
			return true
		}
	}
	return false
}

// sumPositions returns a nonzero number that is unchanged only if no row can have died since the last call. It sums the
// replicas' positions, which can be behind those of the index.
func (c *Collection) sumPositions() (sum uint64) {
	for index := range c.shards {
		if view, exists := c.acquireView(uint32(index)); exists {
			sum += view.Applied()
			view.Release()
		}
	}
	return sum + 1
}
