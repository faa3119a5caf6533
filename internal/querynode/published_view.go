package querynode

import (
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// A shard publishes its view after every change, so a search neither waits for the shard's mutex nor writes to
// memory of the shard. One read epoch replaces its references to all the views (journal/search-fixed-cost.md).

// publishViewLocked must precede the store to applied, so that a reader that has seen a position loads a view with it.
func (s *servedShard) publishViewLocked() {
	previous := s.publishedView.Load()
	var next *replica.View
	if s.replica != nil && s.replica.Applied() >= s.applied.Load() {
		if previous != nil && s.replica.HasLayoutOf(previous) {
			if previous.Applied() != s.replica.Applied() {
				s.publishedView.Store(new(s.replica.AcquireView()))
				// The next view holds the same memory.
				previous.Release()
			}
			return
		}
		next = new(s.replica.AcquireView())
	}
	s.publishedView.Store(next)
	if previous != nil {
		s.readers.Defer(previous.Release)
	}
}

// loadViews calls visit with the published view of each of shards, and omits a shard that has become unreadable since
// it was selected. The views are valid until read ends. The caller must call checkCorruption after it has used a view.
func loadViews(read *epoch.Epoch, shards []*servedShard, visit func(*servedShard, *replica.View)) *querypb.Coverage {
	shards[0].readers.AssertReading(read)
	coverage := newCoverage(len(shards))
	for _, served := range shards {
		// The check comes first, because discarding a corrupt replica clears isCorrupt.
		if !served.isReadable() {
			continue
		}
		if view := served.publishedView.Load(); view != nil {
			addCoverage(coverage, served, view.Applied())
			visit(served, view)
		}
	}
	return coverage
}
