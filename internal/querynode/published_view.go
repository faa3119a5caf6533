package querynode

import (
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// A shard publishes its view after every change, so a search neither waits for the shard's mutex nor writes to
// memory of the shard. One viewReclaimer replaces its references to all the views (journal/search-fixed-cost.md).

// viewReclaimer delays the release of a collection's replaced views until the reads that could have loaded them have ended.
type viewReclaimer struct {
	mutex sync.Mutex
	// epochs are in the order of their start. The first has a reader.
	epochs []*readEpoch
}

// readEpoch is the reads that began between two replacements, and the views that were replaced before the next read began.
type readEpoch struct {
	readerCount   int
	replacedViews []*replica.View
}

// beginRead keeps every view that is loaded afterwards valid until the result is passed to endRead.
func (r *viewReclaimer) beginRead() *readEpoch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.epochs) == 0 || len(r.epochs[len(r.epochs)-1].replacedViews) > 0 {
		r.epochs = append(r.epochs, &readEpoch{})
	}
	epoch := r.epochs[len(r.epochs)-1]
	epoch.readerCount++
	return epoch
}

func (r *viewReclaimer) endRead(epoch *readEpoch) {
	var unused []*replica.View
	r.mutex.Lock()
	epoch.readerCount--
	for len(r.epochs) > 0 && r.epochs[0].readerCount == 0 {
		unused = append(unused, r.epochs[0].replacedViews...)
		r.epochs = slices.Delete(r.epochs, 0, 1)
	}
	r.mutex.Unlock()
	replica.ReleaseAll(unused)
}

// retireView takes over the reference of a view that is no longer published.
func (r *viewReclaimer) retireView(view *replica.View) {
	r.mutex.Lock()
	hasReaders := len(r.epochs) > 0
	if hasReaders {
		epoch := r.epochs[len(r.epochs)-1]
		epoch.replacedViews = append(epoch.replacedViews, view)
	}
	r.mutex.Unlock()
	if !hasReaders {
		view.Release()
	}
}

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
		s.reclaimer.retireView(previous)
	}
}

// loadViews calls visit with the published view of each of shards, and omits a shard that has become unreadable since
// it was selected. The caller must have called beginRead, and must call checkDamage after it has used a view.
func loadViews(shards []*servedShard, visit func(*servedShard, *replica.View)) *querypb.Coverage {
	coverage := newCoverage(len(shards))
	for _, served := range shards {
		// The check comes first, because discarding a damaged replica clears isDamaged.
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
