package liveindex

import (
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

const (
	// The codes of fillStepRowCount rows take a few milliseconds. urgentWorkerCount workers run such steps while searches lack the codes.
	fillStepRowCount, urgentWorkerCount = 50_000, 2
	// A record is applied within about recordRetryDelay of its addition to the lists.
	recordRetryDelay = 5 * time.Millisecond
)

// codeFill is one pass over the lists that gives codes to the rows of some shards.
type codeFill struct {
	column *codedColumn
	// shardIndexes is postings.CodeFiller.ShardIndexes.
	shardIndexes []int
	reader       *termindex.BucketReader
	// shards is indexed by shard, and is zero for one that the pass omits. mutex guards minApplied and hasFailed.
	shards []filledShard
	mutex  sync.Mutex
}

type filledShard struct {
	shardCoverage
	hasFailed bool
}

// fillColumn covers the loaded shards whose rows lack codes. A later call tries again for a shard that it cannot read.
//
// A row that moves meanwhile gets its code from moveRow, so the pass may ignore changes of the extensions that begin after it.
func (g *codebookLists) fillColumn(column *codedColumn, maxWorkerCount int) {
	fill := g.startFill(column)
	if len(fill.shardIndexes) == 0 {
		return
	}
	workers := g.collection.getSearchCoreWorkers()
	workers.Count = min(workers.Count, maxWorkerCount)
	if maxWorkerCount < urgentWorkerCount {
		workers.Acquire = g.collection.AcquireSpareCore
	}
	for index, set := range *g.writtenLayers.Load() {
		bounds := []int{0}
		if index > 0 {
			bounds[0] = set.shared.ListCount()
		}
		for last := bounds[0]; last < set.codebook.ListCount(); last = bounds[len(bounds)-1] {
			bounds = append(bounds, set.lists.FindStepEnd(last, fillStepRowCount))
		}
		if workers.RunEach(g.ctx, len(bounds)-1, func(step int) error {
			fill.runStep(set.lists, bounds[step], bounds[step+1])
			return nil
		}) != nil {
			return
		}
	}
	filled, columns := new(*column), slices.Clone(g.getCodedColumns())
	filled.coverage = slices.Clone(column.coverage)
	for shardIndex, shard := range fill.shards {
		if shard.shard != nil && !shard.hasFailed {
			filled.coverage[shardIndex] = shard.shardCoverage
		}
	}
	columns[slices.Index(columns, column)] = filled
	g.codedColumns.Store(&columns)
}

func (g *codebookLists) startFill(column *codedColumn) *codeFill {
	fill := &codeFill{column: column, reader: g.collection.terms.Load().NewBucketReader(column.buckets), shards: make([]filledShard, len(column.coverage))}
	deadline := time.Now().Add(checkInterval)
	for _, s := range g.collection.listShards() {
		// A shard is listed twice while its previous load is being closed.
		m := s.findPostings(g)
		if !m.isComplete() || column.coverage[s.id.Index].isCurrent(g) || fill.shards[s.id.Index].shard != nil {
			continue
		}
		if end := m.lastCovered.Load(); g.waitUntilApplied(s, end, deadline) {
			fill.shards[s.id.Index].shardCoverage = shardCoverage{shard: s, postings: m, end: end}
			fill.shardIndexes = append(fill.shardIndexes, slices.Repeat([]int{-1}, max(int(m.slot)+1-len(fill.shardIndexes), 0))...)
			fill.shardIndexes[m.slot] = int(s.id.Index)
		}
	}
	return fill
}

// waitUntilApplied reports whether s has a replica that reaches position by deadline.
func (g *codebookLists) waitUntilApplied(s *Shard, position uint64, deadline time.Time) bool {
	for {
		view, isLoaded := s.acquireView()
		if !isLoaded {
			return false
		}
		applied := view.Applied()
		if view.Release(); applied >= position || time.Now().After(deadline) || wait.Sleep(g.ctx, recordRetryDelay) != nil {
			return applied >= position
		}
	}
}

// runStep fills the lists in [firstList, endList).
func (f *codeFill) runStep(lists *postings.Lists, firstList, endList int) {
	defer lists.BeginSearch().EndRead()
	views := make([]*replica.View, len(f.shards))
	for index := range f.shards {
		if shard := &f.shards[index]; shard.shard != nil {
			if view, isLoaded := shard.shard.acquireView(); isLoaded {
				views[index] = &view
			}
		}
	}
	defer f.releaseViews(views)
	filler := postings.CodeFiller{ShardIndexes: f.shardIndexes, ReadCodes: func(rows []termindex.RowID, codes []uint8) {
		f.reader.ReadBuckets(rows, codes)
		for index, row := range rows {
			if shardIndex := row.GetShardIndex(); codes[index] == 0 && views[shardIndex] != nil && row.GetPosition() <= f.shards[shardIndex].end {
				codes[index] = f.readStoredCode(views[shardIndex], row)
			}
		}
	}}
	for list := firstList; list < endList; list++ {
		lists.FillCodes(f.column.codes, uint32(list), &filler)
	}
}

// readStoredCode returns 0 for a dead or corrupt row.
func (f *codeFill) readStoredCode(view *replica.View, row termindex.RowID) (code uint8) {
	if view.GuardRead(func() (err error) {
		if stored, isLive := view.FindLiveRow(row.GetPosition()); isLive {
			if err = new(replica.RowVerifier).VerifyFields(stored); err == nil {
				code = f.column.buckets.FindRowBucket(stored.GetKey(), stored.GetAttributes())
			}
		}
		return err
	}) != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.shards[row.GetShardIndex()].hasFailed = true
	}
	return code
}

// releaseViews takes those of one step, by shard. The step may have missed rows of a shard whose view is absent, behind or corrupt.
func (f *codeFill) releaseViews(views []*replica.View) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, view := range views {
		shard := &f.shards[index]
		if shard.hasFailed = shard.hasFailed || view == nil || view.Applied() < shard.end || view.GetCorruption() != nil; view != nil {
			shard.minApplied = max(shard.minApplied, view.Applied())
			view.Release()
		}
	}
}
