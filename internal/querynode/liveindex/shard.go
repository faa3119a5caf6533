package liveindex

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// Shard adds the rows of one shard replica to the lists of every list set.
type Shard struct {
	collection *Collection
	id         shard.ID
	// acquireView fails while the shard has no replica. The view need not be fresh.
	acquireView func() (replica.View, bool)

	// mutex is held from the addition of a record's rows until the replica has applied the record. A shardPostings that
	// joins under it therefore misses no row.
	mutex sync.Mutex
	// allPostings is replaced under mutex, never modified.
	allPostings atomic.Pointer[[]*shardPostings]
	// firstPostings is allPostings[0] or nil. It avoids two cache misses per shard in a search.
	firstPostings atomic.Pointer[shardPostings]
	// liveRowCount is that of the latest view that a background task has seen.
	liveRowCount atomic.Int64
}

// AddShard registers a shard that has no replica yet. The caller must close the result.
func (c *Collection) AddShard(shardIndex uint32, acquireView func() (replica.View, bool)) *Shard {
	s := &Shard{collection: c, id: shard.ID{Collection: c.schema.Id, Index: shardIndex}, acquireView: acquireView}
	s.allPostings.Store(new([]*shardPostings))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shards[s] = true
	return s
}

// Close is Reset for a shard that will have no further replica.
func (s *Shard) Close() {
	s.Reset()
	s.collection.mutex.Lock()
	defer s.collection.mutex.Unlock()
	delete(s.collection.shards, s)
}

// Reset discards the shard's entries. The shard must have no replica.
func (s *Shard) Reset() {
	s.removePostings(func(*shardPostings) bool { return true })
}

func (s *Shard) findPostings(g *codebookLists) *shardPostings {
	if m := s.firstPostings.Load(); m != nil && m.codebookLists == g {
		return m
	}
	for _, m := range *s.allPostings.Load() {
		if m.codebookLists == g {
			return m
		}
	}
	return nil
}

func (s *Shard) setPostingsLocked(allPostings []*shardPostings) {
	s.allPostings.Store(&allPostings)
	var first *shardPostings
	if len(allPostings) > 0 {
		first = allPostings[0]
	}
	s.firstPostings.Store(first)
}

func (s *Shard) removePostings(shouldRemove func(*shardPostings) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removePostingsLocked(shouldRemove)
}

func (s *Shard) removePostingsLocked(shouldRemove func(*shardPostings) bool) {
	previous := *s.allPostings.Load()
	s.setPostingsLocked(slices.DeleteFunc(slices.Clone(previous), shouldRemove))
	for _, m := range previous {
		if shouldRemove(m) {
			m.release()
		}
	}
}

// attachPostingsLocked returns an incomplete shardPostings.
func (s *Shard) attachPostingsLocked(g *codebookLists) (*shardPostings, error) {
	slot, err := g.getLists().AllocateSlot()
	if err != nil {
		return nil, err
	}
	m := &shardPostings{codebookLists: g, shardID: s.id, slot: slot}
	m.firstCovered.Store(incomplete)
	m.referenceCount.Store(1)
	s.setPostingsLocked(append(slices.Clip(*s.allPostings.Load()), m))
	return m, nil
}

// BeginRecord adds the record's rows to the lists. Searches ignore an entry until their view has its row. The caller must
// call EndRecord once the replica has applied the record.
func (s *Shard) BeginRecord(firstPosition uint64, committed record.Record) {
	s.mutex.Lock()
	for _, m := range *s.allPostings.Load() {
		if m.isReceiving {
			m.addRecord(firstPosition, committed)
		}
	}
}

// EndRecord lets a build take a view of the replica again.
func (s *Shard) EndRecord() { s.mutex.Unlock() }

// AddRebuiltRows adds the rows of view that the lists lack. The caller has rebuilt a replica that is not attached
// to the shard yet. After a failure the shard is searched exactly until a background build has added it.
func (s *Shard) AddRebuiltRows(ctx context.Context, view *replica.View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.liveRowCount.Store(view.LiveRowCount())
	for _, g := range s.collection.getListSets() {
		if err := s.addRebuiltRowsLocked(ctx, g, view); err != nil && ctx.Err() == nil && g.ctx.Err() == nil {
			s.collection.logger.Warn("cannot add a rebuilt shard to the lists", "shard", s.id.Index, "error", err)
		}
	}
}

func (s *Shard) addRebuiltRowsLocked(ctx context.Context, g *codebookLists, view *replica.View) (err error) {
	ctx, cancel := wait.JoinContexts(ctx, g.ctx)
	defer cancel()
	m := s.findPostings(g)
	if !m.isComplete() {
		// The shard need not wait for lists that do not serve yet. Their build can continue unless it has missed a record.
		serving := s.collection.serving.Load()
		canSkip := serving != g && s.findPostings(serving) != nil
		if s.removePostingsLocked(func(other *shardPostings) bool { return other == m && (m.isReceiving || !canSkip) }); canSkip {
			return nil
		}
		if m, err = s.attachPostingsLocked(g); err != nil {
			return err
		}
	}
	rows, workers := backlog{start: m.lastCovered.Load(), end: view.Applied()}, s.collection.getBuildWorkers(s.collection.buildSlots)
	if rows.start < rows.end {
		m.lastStoredPosition.Store(rows.end)
	}
	for rows.start < rows.end {
		if m.loadNextFile(ctx, view, &rows); rows.start == rows.fileEnd {
			continue
		}
		// The node may be answering searches for its other shards.
		if err := workers.RunTimeSlice(ctx, func() error { return m.encodeNextRows(ctx, view, &rows) }); err != nil {
			s.removePostingsLocked(func(other *shardPostings) bool { return other == m })
			return err
		}
	}
	m.isReceiving = true
	m.lastCovered.Store(rows.start)
	m.firstCovered.CompareAndSwap(incomplete, rows.start)
	return nil
}

// countNeededRows estimates the rows of the shard that a sweep would keep.
func (s *Shard) countNeededRows() int64 {
	if view, isLoaded := s.acquireView(); isLoaded {
		s.liveRowCount.Store(view.LiveRowCount())
		view.Release()
	}
	return s.liveRowCount.Load()
}
