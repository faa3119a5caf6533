package liveindex

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// turnEntryCount entries take about two milliseconds to copy.
const turnEntryCount = 25_000

// listCopy builds a list set from one with the same base. It encodes only the rows that the other extensions can move.
type listCopy struct {
	source, target *codebookLists
	lists          *postings.Copy
	// shards is indexed by the slot in source, and is nil for a slot that is not copied.
	shards []*shardCopy

	mutex sync.Mutex
	// admittedRows need another encoding.
	admittedRows []slotRow
}

type slotRow struct {
	slot     postings.Slot
	position uint64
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
func (g *codebookLists) copyShards(source *codebookLists, builds []*shardBuild) {
	shared := g.findSharedLayer(source)
	c := listCopy{source: source, target: g, lists: g.lists.StartCopy(source.lists, shared)}
	defer c.lists.Finish()
	for _, build := range builds {
		if m := build.shard.findPostings(source); m.isComplete() {
			c.shards = append(c.shards, make([]*shardCopy, max(0, int(m.slot)+1-len(c.shards)))...)
			c.shards[m.slot] = &shardCopy{shardBuild: build, source: m}
		}
	}
	if len(c.shards) == 0 {
		return
	}
	workers, release := g.collection.acquireExtensionWorkers(g.ctx, source.lists.CountRowsFrom(shared.ListCount()))
	defer release()
	listCount := source.codebook.ListCount()
	err := workers.RunBatches(g.ctx, listCount, 1+turnEntryCount*listCount/int(1+source.lists.GetEntryCount()), c.copyLists)
	if err == nil {
		// The rows of a new topic are in few lists, so they are divided among the workers again.
		slices.SortFunc(c.admittedRows, func(left, right slotRow) int {
			return cmp.Or(cmp.Compare(left.slot, right.slot), cmp.Compare(left.position, right.position))
		})
		err = workers.RunBatches(g.ctx, len(c.admittedRows), turnRowCount, c.encodeRows)
	}
	for _, s := range slices.DeleteFunc(c.shards, func(s *shardCopy) bool { return s == nil }) {
		if s.rows.start = s.rows.end; err != nil || s.hasFailed.Load() {
			s.err = errShardUnloaded
		}
	}
}

// acquireView returns a view in which the source has an entry for each live row, or fails the copy of the shard.
func (s *shardCopy) acquireView() (_ replica.View, isValid bool) {
	if s == nil || s.hasFailed.Load() {
		return replica.View{}, false
	}
	view, isLoaded := s.shard.acquireView()
	if isLoaded && view.Applied() >= s.rows.end && s.shard.findPostings(s.source.codebookLists) == s.source && s.source.covers(&view) {
		return view, true
	} else if isLoaded {
		view.Release()
	}
	s.hasFailed.Store(true)
	return replica.View{}, false
}

// findRow fails the copy of the shard if the row is corrupt.
func (s *shardCopy) findRow(view *replica.View, position uint64, verify func(replica.StoredRow) error) (_ replica.StoredRow, isLive bool) {
	row, isLive := view.FindLiveRow(position)
	if isLive && verify(row) != nil {
		s.hasFailed.Store(true)
		return row, false
	}
	return row, isLive
}

func (c *listCopy) copyLists(start, end int) error {
	endSearch, isOpen := c.source.lists.BeginSearch()
	if !isOpen {
		return errors.New("the lists were closed")
	}
	defer endSearch()
	slots, rows := make([]postings.SlotCopy, len(c.shards)), copiedRows{shards: c.shards, views: make([]replica.View, len(c.shards))}
	for slot, s := range c.shards {
		if view, isValid := s.acquireView(); isValid {
			defer view.Release()
			slots[slot], rows.views[slot] = postings.SlotCopy{Target: s.shardPostings.slot, MaxPosition: s.rows.end}, view
		}
	}
	for list := start; list < end; list++ {
		c.lists.CopyList(uint32(list), slots, &rows)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.admittedRows = append(c.admittedRows, rows.admittedRows...)
	return nil
}

// encodeRows takes a range of admittedRows.
func (c *listCopy) encodeRows(start, end int) error {
	encoder := c.target.encoders.Get().(*rowEncoder)
	defer c.target.encoders.Put(encoder)
	var verifier replica.RowVerifier
	for start < end {
		slot := c.admittedRows[start].slot
		s := c.shards[slot]
		view, isValid := s.acquireView()
		for ; start < end && c.admittedRows[start].slot == slot; start++ {
			if !isValid {
				continue
			}
			if row, isLive := s.findRow(&view, c.admittedRows[start].position, verifier.VerifyRow); isLive {
				s.shardPostings.encodeStoredRow(encoder, row)
			}
		}
		if isValid {
			view.Release()
		}
	}
	return nil
}

// copiedRows is the postings.RowSource of one batch of lists.
type copiedRows struct {
	shards       []*shardCopy
	views        []replica.View
	verifier     replica.RowVerifier
	admittedRows []slotRow
}

func (r *copiedRows) AddRow(slot postings.Slot, position uint64) {
	r.admittedRows = append(r.admittedRows, slotRow{slot, position})
}

func (r *copiedRows) FindFields(slot postings.Slot, position uint64) (key, attributes []byte, isLive bool) {
	row, isLive := r.shards[slot].findRow(&r.views[slot], position, r.verifier.VerifyFields)
	if !isLive {
		return nil, nil, false
	}
	return row.GetKey(), row.GetAttributes(), true
}
