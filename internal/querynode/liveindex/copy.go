package liveindex

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// turnEntryCount entries take about a millisecond to copy.
const turnEntryCount = 10_000

// listCopy builds a list set from one with the same base. It encodes only the rows that the other extensions can move.
type listCopy struct {
	source, target *codebookLists
	shared         *ivf.Codebook
	// shards is indexed by the slot in source, and is nil for a slot that is not copied.
	shards []*shardCopy
}

type shardCopy struct {
	*shardBuild
	source    *shardPostings
	hasFailed atomic.Bool
}

// findCopySource returns nil, or the older list set that has the base of g.
func (g *codebookLists) findCopySource() *codebookLists {
	if oldest := g.collection.findLists(g.id); oldest != g {
		return oldest
	}
	return nil
}

// copyShards empties the backlogs of the builds whose shards source has. It sets the err of one that fails.
func (g *codebookLists) copyShards(source *codebookLists, builds []*shardBuild, workers parallel.Workers) {
	c := listCopy{source: source, target: g, shared: g.findSharedLayer(source)}
	for _, build := range builds {
		if m := build.shard.findPostings(source); m.isComplete() {
			c.shards = append(c.shards, make([]*shardCopy, max(0, int(m.slot)+1-len(c.shards)))...)
			c.shards[m.slot] = &shardCopy{shardBuild: build, source: m}
		}
	}
	if len(c.shards) == 0 {
		return
	}
	// A batch has about turnEntryCount entries, and a sixteenth of that if they may have to be encoded.
	boundaries, cost := []int{0}, 0
	for list := range source.codebook.ListCount() {
		size := source.lists.GetListSize(uint32(list))
		if list >= c.shared.ListCount() {
			size *= 16
		}
		if cost += size; cost >= turnEntryCount || list == source.codebook.ListCount()-1 {
			boundaries, cost = append(boundaries, list+1), 0
		}
	}
	err := workers.RunEach(g.ctx, len(boundaries)-1, func(index int) error { return c.copyLists(boundaries[index], boundaries[index+1]) })
	for _, s := range slices.DeleteFunc(c.shards, func(s *shardCopy) bool { return s == nil }) {
		if s.rows.start = s.rows.end; err != nil || s.hasFailed.Load() {
			s.err = errShardUnloaded
		}
	}
}

func (c *listCopy) copyLists(start, end int) error {
	endSearch, isOpen := c.source.lists.BeginSearch()
	if !isOpen {
		return errors.New("the lists were closed")
	}
	defer endSearch()
	slots, views := make([]postings.SlotCopy, len(c.shards)), make([]replica.View, len(c.shards))
	for slot, s := range c.shards {
		if s == nil || s.hasFailed.Load() {
			continue
		}
		view, isLoaded := s.shard.acquireView()
		if isLoaded {
			defer view.Release()
		}
		if !isLoaded || view.Applied() < s.rows.end || s.shard.findPostings(c.source) != s.source || !s.source.covers(&view) {
			s.hasFailed.Store(true)
			continue
		}
		slots[slot], views[slot] = postings.SlotCopy{Target: s.shardPostings.slot, MaxPosition: s.rows.end}, view
	}
	rows := copiedRows{shards: c.shards, views: views, encoder: c.target.encoders.Get().(*rowEncoder)}
	defer c.target.encoders.Put(rows.encoder)
	for list := start; list < end; list++ {
		c.target.lists.CopyList(c.source.lists, c.shared, uint32(list), slots, &rows)
	}
	return nil
}

// copiedRows is a postings.RowSource. A corrupt row fails the copy of its shard.
type copiedRows struct {
	shards   []*shardCopy
	views    []replica.View
	encoder  *rowEncoder
	verifier replica.RowVerifier
}

func (r *copiedRows) findRow(slot postings.Slot, position uint64, verify func(replica.StoredRow) error) (replica.StoredRow, bool) {
	row, isLive := r.views[slot].FindLiveRow(position)
	if isLive && verify(row) != nil {
		r.shards[slot].hasFailed.Store(true)
		return row, false
	}
	return row, isLive
}

func (r *copiedRows) AddRow(slot postings.Slot, position uint64) {
	if row, isLive := r.findRow(slot, position, r.verifier.VerifyRow); isLive {
		r.shards[slot].shardPostings.encodeStoredRow(r.encoder, row)
	}
}

func (r *copiedRows) FindFields(slot postings.Slot, position uint64) (key, attributes []byte, isLive bool) {
	row, isLive := r.findRow(slot, position, r.verifier.VerifyFields)
	if !isLive {
		return nil, nil, false
	}
	return row.GetKey(), row.GetAttributes(), true
}
