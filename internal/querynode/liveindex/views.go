package liveindex

import (
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// viewSet is a background task's views of the shards that a list set covers.
type viewSet struct {
	slots postings.Views
	// byShard is keyed by shard index.
	byShard map[uint32]*replica.View
}

// acquireViews omits the shards that have no replica or no complete entries.
func (g *codebookLists) acquireViews() viewSet {
	set := viewSet{byShard: map[uint32]*replica.View{}}
	for _, s := range g.collection.listShards() {
		view, isLoaded := s.acquireView()
		if !isLoaded {
			continue
		}
		// A shard is listed twice while its previous load is being closed.
		if m := s.findPostings(g); m.covers(&view) && set.byShard[s.id.Index] == nil {
			set.slots.SetView(m.slot, s.id.Index, &view)
			set.byShard[s.id.Index] = &view
		} else {
			view.Release()
		}
	}
	return set
}

func (s viewSet) release() {
	for _, view := range s.byShard {
		view.Release()
	}
}
