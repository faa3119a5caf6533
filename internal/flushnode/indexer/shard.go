package indexer

import (
	"context"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// RowSource calls visit for the rows of a segment in position order.
type RowSource func(visit func(position uint64, row record.Row) error) error

// Shard receives the events of one shard during one owner epoch. Its methods never block on I/O.
type Shard struct {
	collection *Collection
	id         shard.ID
	ctx        context.Context
	// keys belongs to the shard's owner, and is only read here.
	keys     *compaction.KeyCache
	manifest atomic.Pointer[manifest.Manifest]
	// writers is guarded by collection.mutex.
	writers map[*fileWriter]bool
}

// OpenShard keeps the index files of a shard, whose committed manifest is current, until ctx ends.
func (c *Collection) OpenShard(ctx context.Context, shardIndex uint32, current manifest.Manifest, keys *compaction.KeyCache) *Shard {
	s := &Shard{collection: c, id: shard.ID{Collection: c.schema.Id, Index: shardIndex}, ctx: ctx, keys: keys, writers: map[*fileWriter]bool{}}
	s.manifest.Store(&current)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shards[s] = true
	if c.codebook != nil {
		s.startWriterLocked(c.codebook)
	}
	context.AfterFunc(ctx, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.shards, s)
	})
	return s
}

func (s *Shard) startWriterLocked(codebook *activeCodebook) {
	c, writer := s.collection, newFileWriter(s, codebook)
	s.writers[writer] = true
	c.goroutines.Go(func() {
		ctx, cancel := wait.JoinContexts(s.ctx, codebook.ctx)
		defer cancel()
		writer.run(ctx)
		c.mutex.Lock()
		delete(s.writers, writer)
		c.mutex.Unlock()
		for _, seal := range writer.takeSeals() {
			c.retainedBytes.Release(seal.size)
		}
	})
}

// SetManifest reports the shard's committed manifest.
func (s *Shard) SetManifest(current manifest.Manifest) {
	if current.Version == s.manifest.Load().Version {
		return
	}
	s.manifest.Store(new(current))
	s.collection.mutex.Lock()
	defer s.collection.mutex.Unlock()
	for writer := range s.writers {
		writer.wakeUp.Notify()
	}
}

// OfferSeal reports an uploaded seal whose rows are still in size bytes of memory that never changes. If the node has
// memory to spare, they are encoded from there. Otherwise the segment is read once it is committed.
func (s *Shard) OfferSeal(segment manifest.Segment, rows RowSource, size int64) {
	s.collection.mutex.Lock()
	defer s.collection.mutex.Unlock()
	for writer := range s.writers {
		if s.collection.retainedBytes.TryAcquire(size) {
			writer.seals = append(writer.seals, retainedSeal{segment, rows, size})
			writer.wakeUp.Notify()
		}
	}
}
