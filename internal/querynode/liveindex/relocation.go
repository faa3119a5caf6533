package liveindex

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	// A step of a relocation reads settlingStepEntryCount entries, or encodes the rows of encodingStepEntryCount.
	settlingStepEntryCount, encodingStepEntryCount = 200_000, 16_384
	relocationRetryDelay                           = 50 * time.Millisecond
	// After unloadedShardTimeout, a relocation discards the entries of the shards that it waits for. They are rebuilt with their replicas.
	unloadedShardTimeout = 30 * time.Second
	// The newest rows are searched for a new layer's rows in steps of recentStepRowCount, until a step has under
	// minRecentMovedRatio of the mean so far.
	recentStepRowCount  = 2048
	minRecentMovedRatio = 0.25
	// The newest rows stand for a layer if they have minRecentShare of the rows that it had on the leader.
	minRecentShare = 0.2
)

// extensionRequest is the extensions that a list set should have.
type extensionRequest struct {
	loadedCodebook
	// rowCounts has the rows of each extension on the node that trained it.
	rowCounts []uint64
}

// changeExtensions serves the requested extensions after work that is proportional to their rows. It leaves the other rows to finishRelocation.
// It waits for no running search, because those of a new topic can take until their timeout.
func (g *codebookLists) changeExtensions(request *extensionRequest) {
	previous := g.getLayers()
	defer g.collection.changed.Notify()
	defer g.extensionRequest.Store(nil)
	startTime, sharedCount := time.Now(), countSharedIDs(previous.extensionIDs, request.extensionIDs)
	next := g.newLayerSet(request.loadedCodebook, previous.lists.ChangeExtensions(request.codebook, 1+sharedCount))
	next.shared = next.codebook.ListLayers()[sharedCount]
	g.setWrittenLayers(previous, next)

	replacedCount, expectedCount := previous.lists.CountRowsFrom(next.shared.ListCount()), 0
	for _, rowCount := range request.rowCounts[sharedCount:] {
		expectedCount += int(rowCount)
	}
	workers, release := g.collection.acquireExtensionWorkers(g.ctx, max(replacedCount, expectedCount), replacedCount > 0)
	for r := newRelocation(previous, next, next.shared.ListCount()); !r.isComplete() && g.ctx.Err() == nil; {
		r.runStepOrWait(workers, release)
	}
	// hasTopic excludes olderCount rows, which were found in the order of the lists.
	hasTopic := func(olderCount int) bool {
		return float64(next.lists.CountRowsFrom(next.shared.ListCount())-olderCount) >= minRecentShare*float64(expectedCount)
	}
	next.addRecentRows(previous, int(float64(expectedCount)/usualOutlierShare), workers, release, func() bool { return hasTopic(0) })
	release()
	// Unless the topic is still to arrive, it is among the older rows, which searches would miss until the lists are settled.
	for r, olderCount := newRelocation(next, next, 0), 0; !hasTopic(olderCount) && !r.isComplete() && g.ctx.Err() == nil; {
		olderCount += r.runStepOrWait(g.collection.getLargeExtensionWorkers(), release)
	}
	if g.ctx.Err() != nil {
		return
	}
	g.layers.Store(next)
	g.collection.logger.Info("searches use new extensions", "list_count", next.codebook.ListCount(), "duration", time.Since(startTime))
	g.collection.changed.Notify()
	if g.viewLoaders.WaitForReaders(g.ctx) != nil {
		return
	}
	previous.lists.StopLocating()
	g.setWrittenLayers(next)
	previous.lists.FreeLists(next.shared.ListCount())
	g.settling = newRelocation(next, next, 0)
}

// addRecentRows adds those of up to maxRowCount newest rows that move from a shared layer to a new one.
func (l *layerSet) addRecentRows(previous *layerSet, maxRowCount int, workers parallel.Workers, releaseWorkers func(), mayStop func() bool) {
	ends := map[*Shard]uint64{}
	for _, s := range l.collection.listShards() {
		if m := s.findPostings(l.codebookLists); m.isComplete() {
			ends[s] = m.lastCovered.Load()
		}
	}
	for stepCount, movedCount := 1, 0; (stepCount-1)*recentStepRowCount < maxRowCount && len(ends) > 0 && l.ctx.Err() == nil; stepCount++ {
		if !l.collection.isExtensionHighPriority(stepCount*recentStepRowCount, false) {
			releaseWorkers()
			workers = l.collection.getLargeExtensionWorkers()
		}
		sample, stepLength := rowSample{}, uint64(max(1, recentStepRowCount/len(ends)))
		for s, end := range ends {
			for position := end - min(end, stepLength) + 1; position <= end; position++ {
				sample[s] = append(sample[s], position)
			}
			ends[s] = end - min(end, stepLength)
		}
		maps.DeleteFunc(ends, func(_ *Shard, end uint64) bool { return end == 0 })
		var count atomic.Int64
		_ = sample.visitRows(l.ctx, workers, func() func(*Shard, replica.StoredRow) { // It fails only when ctx ends.
			encoder, previousEncoder := newRowEncoder(l.codebook), newRowEncoder(previous.codebook)
			return func(s *Shard, row replica.StoredRow) {
				m := s.findPostings(l.codebookLists)
				isReplaced := previous.codebook != l.shared && int(previousEncoder.encodeVector(l.collection.space.Type, row.GetStoredVector())) >= l.shared.ListCount()
				// An incomplete shard could add the row again once the lists are settled.
				if m.isComplete() && row.GetPosition() <= m.lastCovered.Load() && !isReplaced && l.moveRow(encoder, m.slot, row, l.codebook.GetLayer(uint32(l.shared.ListCount()-1))) {
					l.recentRows.Store(slotRow{m.slot, row.GetPosition()}, m)
					l.recentRowCount.Add(1)
					count.Add(1)
				}
			}
		})
		if movedCount += int(count.Load()); float64(count.Load())*float64(stepCount) <= minRecentMovedRatio*float64(movedCount) && mayStop() {
			break
		}
	}
}

// moveRow adds a row unless it belongs in one of the layers through maxKeptLayer.
func (l *layerSet) moveRow(encoder *rowEncoder, slot postings.Slot, row replica.StoredRow, maxKeptLayer int) (isMoved bool) {
	added := postings.Row{Position: row.GetPosition()}
	added.List, added.Entry = encoder.encodeVector(l.collection.space.Type, row.GetStoredVector()), encoder.entry
	l.collection.metrics.reassignedRows.Inc()
	if isMoved = l.codebook.GetLayer(added.List) > maxKeptLayer; isMoved {
		defer l.rowWriters.BeginRead().EndRead()
		added.Codes = l.getCodedColumns().computeCodes(row.GetKey(), row.GetAttributes())
		l.lists.AddDuplicate(slot, &added)
	}
	return isMoved
}

// relocation is one pass over the lists of source that adds rows to the lists which target gives them. If the two are equal, it
// visits the unsettled rows. Otherwise it visits all rows of the layers that target lacks.
type relocation struct {
	source, target *layerSet
	nextList       int
	// slots holds those that were in use at the start. Any other has only rows that target has placed.
	slots map[postings.Slot]slotOwner
	// postponedRows were not in a view of their shard.
	postponedRows []postings.ListedRow
	// firstRetryTime is when the postponed rows were first visited again, or zero.
	firstRetryTime time.Time
	// movedRows still have their earlier entries. Only finishRelocation uses it.
	movedRows []postings.ListedRow
}

type slotOwner struct {
	shard    *Shard
	postings *shardPostings
}

func newRelocation(source, target *layerSet, firstList int) *relocation {
	r := &relocation{source: source, target: target, nextList: firstList, slots: map[postings.Slot]slotOwner{}}
	for _, s := range source.collection.listShards() {
		if m := s.findPostings(source.codebookLists); m != nil {
			r.slots[m.slot] = slotOwner{s, m}
		}
	}
	return r
}

func (r *relocation) hasVisitedLists() bool { return r.nextList == r.source.codebook.ListCount() }

func (r *relocation) isComplete() bool { return r.hasVisitedLists() && len(r.postponedRows) == 0 }

// runStepOrWait calls releaseWorkers before it waits for a shard.
func (r *relocation) runStepOrWait(workers parallel.Workers, releaseWorkers func()) (movedCount int) {
	wasRetry := r.hasVisitedLists()
	movedCount = len(r.runStep(r.target.ctx, workers))
	if wasRetry && !r.isComplete() {
		releaseWorkers()
		wait.Sleep(r.target.ctx, relocationRetryDelay)
	}
	return movedCount
}

// runStep returns the rows that it has added, with their lists in the source. If ctx ends, it postpones the rows that it has not visited.
func (r *relocation) runStep(ctx context.Context, workers parallel.Workers) (movedRows []postings.ListedRow) {
	rows, lists := []postings.ListedRow{}, r.source.lists
	if r.hasVisitedLists() {
		rows, r.postponedRows, r.firstRetryTime = r.postponedRows, nil, cmp.Or(r.firstRetryTime, time.Now())
	}
	appendRows, entryCount := lists.AppendRows, encodingStepEntryCount
	if r.source == r.target {
		appendRows, entryCount = lists.AppendUnsettledRows, settlingStepEntryCount
	}
	// These calls fail only when ctx ends.
	_ = workers.RunTimeSlice(ctx, func() error {
		for endList := lists.FindStepEnd(r.nextList, entryCount); r.nextList < endList && len(rows) < encodingStepEntryCount; r.nextList++ {
			rows = appendRows(rows, uint32(r.nextList))
		}
		return nil
	})
	slices.SortFunc(rows, func(left, right postings.ListedRow) int {
		return cmp.Or(cmp.Compare(left.Slot, right.Slot), cmp.Compare(left.Position, right.Position))
	})
	const batchSize = timeSliceRowCount / 2
	var mutex sync.Mutex
	isVisited := make([]bool, (len(rows)+batchSize-1)/batchSize)
	_ = workers.RunBatches(ctx, len(rows), batchSize, func(start, end int) error {
		isVisited[start/batchSize] = true
		for start < end {
			first := start
			for start < end && rows[start].Slot == rows[first].Slot {
				start++
			}
			moved, postponed := r.moveRows(rows[first:start])
			mutex.Lock()
			movedRows, r.postponedRows = append(movedRows, moved...), append(r.postponedRows, postponed...)
			mutex.Unlock()
		}
		return nil
	})
	for index := range isVisited {
		if !isVisited[index] {
			r.postponedRows = append(r.postponedRows, rows[index*batchSize:min((index+1)*batchSize, len(rows))]...)
		}
	}
	return movedRows
}

// moveRows takes rows of one slot. It postpones a corrupt one until the shard has discarded its entries.
func (r *relocation) moveRows(rows []postings.ListedRow) (moved, postponed []postings.ListedRow) {
	owner, isKnown := r.slots[rows[0].Slot]
	if !isKnown || owner.shard.findPostings(r.target.codebookLists) != owner.postings {
		return nil, nil
	}
	view, isLoaded := owner.shard.acquireView()
	if !isLoaded {
		// The mutex is held while a rebuilt replica adds its rows, which then ends the wait.
		if !r.firstRetryTime.IsZero() && time.Since(r.firstRetryTime) > unloadedShardTimeout && owner.shard.mutex.TryLock() {
			defer owner.shard.mutex.Unlock()
			owner.shard.removePostingsLocked(func(m *shardPostings) bool { return m == owner.postings })
		}
		return nil, rows
	}
	defer view.Release()
	encoder := r.target.encoders.Get().(*rowEncoder)
	defer r.target.encoders.Put(encoder)
	var verifier replica.RowVerifier
	for _, listed := range rows {
		maxKeptLayer := -1
		if r.source == r.target {
			maxKeptLayer = r.target.codebook.GetLayer(listed.List)
		}
		if m, _ := r.target.recentRows.Load(slotRow{listed.Slot, listed.Position}); m == owner.postings && int(listed.List) < r.target.shared.ListCount() {
			moved = append(moved, listed)
		} else if listed.Position > view.Applied() {
			postponed = append(postponed, listed)
		} else if view.GuardRead(func() (err error) {
			if row, isLive := view.FindLiveRow(listed.Position); isLive {
				if err = verifier.VerifyRow(row); err == nil && r.target.moveRow(encoder, listed.Slot, row, maxKeptLayer) {
					moved = append(moved, listed)
				}
			}
			return err
		}) != nil {
			postponed = append(postponed, listed)
		}
	}
	return moved, postponed
}

// finishRelocation continues to move the rows that changeExtensions has left, for about checkInterval or until ctx ends. It reports whether it can go on at once.
// Until it has finished, a filtered search tests every row of the new lists, so it must not depend on the idle cores which those searches take.
func (g *codebookLists) finishRelocation(ctx context.Context) (hasWork bool) {
	r, workers := g.settling, g.collection.getLargeExtensionWorkers()
	if r == nil {
		return false
	}
	wasRetry := false
	for deadline := time.Now().Add(checkInterval); !wasRetry && !r.isComplete() && time.Now().Before(deadline) && ctx.Err() == nil; {
		wasRetry = r.hasVisitedLists()
		r.movedRows = append(r.movedRows, r.runStep(ctx, workers)...)
	}
	// A removal waits for the slowest running search, so the steps share one.
	if ctx.Err() != nil || r.target.lists.RemoveRows(ctx, r.movedRows, getRoutineWorkers()) != nil {
		return false
	}
	if r.movedRows = nil; !r.isComplete() {
		return !wasRetry
	}
	if r.target.lists.FinishSettling(ctx, getRoutineWorkers()) == nil {
		r.target.recentRows.Clear()
		r.target.recentRowCount.Store(0)
		g.settling = nil
		g.collection.logger.Info("every row is in the list that the extensions give it")
	}
	return false
}
