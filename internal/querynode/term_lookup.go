package querynode

import (
	"iter"
	"math/bits"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// termLookup is what the term index knows about a selector in the views of one read. The candidates are the rows that it
// selects and the rows that it does not cover. They include every live row that the selector selects.
type termLookup struct {
	terms    *termindex.Collection
	selector *termquery.Selector
	// matches is nil without a selector. No row is then covered.
	matches *termindex.Matches
	// views and applied are indexed by shard. They are nil and 0 for a shard that the read omits.
	views   []*replica.View
	applied []uint64

	uncovered                       []termindex.Range
	liveRowCount, uncoveredRowCount int64
	// omitsSelectedRows makes a candidateReader pass only the IDs of the selected rows, which costs a third as much.
	omitsSelectedRows bool
	// refinements are the results of lookUpRefinement.
	refinements []*termLookup
	// memory has been charged chargedBytes for matches and its masks.
	memory       *readMemory
	chargedBytes atomic.Int64
	// isRefused is set if matches does not fit memory, which has then canceled the read.
	isRefused bool
}

// lookUpTerms takes the views of coverage.Shards. filter may be nil. The caller must release the result.
func lookUpTerms(terms *termindex.Collection, filter *rowFilter, coverage *querypb.Coverage, views []*replica.View) *termLookup {
	l := &termLookup{terms: terms, selector: filter.getSelector(), memory: filter.getMemory()}
	if len(views) > 0 {
		shardCount := slices.Max(coverage.Shards) + 1
		l.views, l.applied = make([]*replica.View, shardCount), make([]uint64, shardCount)
	}
	for index, view := range views {
		shardIndex := coverage.Shards[index]
		l.views[shardIndex], l.applied[shardIndex], l.liveRowCount = view, view.Applied(), l.liveRowCount+view.LiveRowCount()
	}
	l.findMatches()
	return l
}

func (l *termLookup) findMatches() {
	if l.selector == nil {
		l.uncoverAllRows()
		return
	}
	l.matches = l.terms.Lookup(l.selector, l.applied)
	l.matches.ChargeMask = l.chargeMemory
	l.isRefused = !l.chargeMemory(l.matches.GetMaxByteCount())
	l.uncovered = l.matches.GetUncoveredRanges()
	for _, positions := range l.uncovered {
		l.uncoveredRowCount += min(int64(positions.End-positions.Start), l.views[positions.ShardIndex].LiveRowCount())
	}
}

func (l *termLookup) chargeMemory(byteCount int64) (isAdmitted bool) {
	isAdmitted = l.memory.charge(byteCount)
	if isAdmitted {
		l.chargedBytes.Add(byteCount)
	}
	return isAdmitted
}

// uncoverAllRows makes every row a candidate. It must precede all reads of matches.
func (l *termLookup) uncoverAllRows() {
	l.release()
	l.matches, l.uncovered, l.uncoveredRowCount = nil, nil, l.liveRowCount
	for shardIndex, applied := range l.applied {
		if applied > 0 {
			l.uncovered = append(l.uncovered, termindex.Range{ShardIndex: uint32(shardIndex), End: applied})
		}
	}
}

func (l *termLookup) release() {
	if l.matches != nil {
		l.matches.Release()
	}
	l.memory.release(l.chargedBytes.Swap(0))
	for _, refinement := range l.refinements {
		refinement.release()
	}
}

// lookUpRefinement returns the lookup of the rows that both l and selector select. l releases it, and reports its errors.
func (l *termLookup) lookUpRefinement(selector *termquery.Selector) *termLookup {
	refinement := &termLookup{
		terms: l.terms, selector: termquery.Intersect(l.selector, selector), views: l.views, applied: l.applied, liveRowCount: l.liveRowCount,
		memory: l.memory,
	}
	refinement.findMatches()
	l.refinements = append(l.refinements, refinement)
	return refinement
}

// getError returns termindex.ErrCorrupt if the candidates may have been wrong. A new lookup is then valid.
func (l *termLookup) getError() error {
	for _, refinement := range l.refinements {
		if err := refinement.getError(); err != nil {
			return err
		}
	}
	if l.matches == nil {
		return nil
	}
	return l.matches.GetError()
}

// checkIndex is getError as a status with which the gateway repeats the read.
func (l *termLookup) checkIndex() error {
	if err := l.getError(); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

func (l *termLookup) estimateCandidateCount() int64 {
	if l.matches == nil {
		return l.uncoveredRowCount
	}
	return l.uncoveredRowCount + l.matches.EstimateCount()
}

// decidesFilter reports whether every live row that the index selects passes filter, whose selector l must have.
func (l *termLookup) decidesFilter(filter *rowFilter) bool {
	return l.matches != nil && filter.compiled.IsSelectorExact() && l.matches.IsExact()
}

func (l *termLookup) coversShard(shardIndex uint32) bool {
	return l.matches != nil && int(shardIndex) < len(l.views) && l.views[shardIndex] != nil &&
		!slices.ContainsFunc(l.uncovered, func(positions termindex.Range) bool { return positions.ShardIndex == shardIndex })
}

func (l *termLookup) iterateViews() iter.Seq[*replica.View] {
	return func(yield func(*replica.View) bool) {
		for _, view := range l.views {
			if view != nil && !yield(view) {
				return
			}
		}
	}
}

// appendLiveRows appends those of selected that are live. It does not verify their fields.
func (l *termLookup) appendLiveRows(rows []replica.StoredRow, selected []termindex.RowID) []replica.StoredRow {
	var lookups [replica.PrefetchRowCount]replica.RowLookup
	for group := range slices.Chunk(selected, len(lookups)) {
		for index, row := range group {
			lookups[index] = replica.RowLookup{View: l.views[row.GetShardIndex()], Position: row.GetPosition()}
		}
		rows = replica.AppendLiveLookups(rows, lookups[:len(group)])
	}
	return rows
}

// removeDeadRows keeps the live rows of selected, which ascend.
func (l *termLookup) removeDeadRows(selected []termindex.RowID) []termindex.RowID {
	live := selected[:0]
	for len(selected) > 0 {
		shardIndex := selected[0].GetShardIndex()
		// As a variable of the loop, tester would be copied in each iteration.
		tester := l.views[shardIndex].NewLivenessTester()
		for ; len(selected) > 0 && selected[0].GetShardIndex() == shardIndex; selected = selected[1:] {
			if tester.IsLive(selected[0].GetPosition()) {
				live = append(live, selected[0])
			}
		}
	}
	return live
}

// selectsLiveRows reports whether count of the first selected rows are live. It may be false although later ones are.
func (l *termLookup) selectsLiveRows(count int) bool {
	batchSize, liveCount := count+count/8, 0
	buffer := make([]termindex.RowID, 0, batchSize)
	// The second batch is needed only if many rows are dead.
	for after, batchIndex := termindex.RowID(0), 0; liveCount < count && batchIndex < 2; batchIndex++ {
		selected := l.matches.AppendRows(buffer, after, termindex.MaxRowID, batchSize)
		if len(selected) < batchSize {
			return liveCount+len(l.removeDeadRows(selected)) >= count
		}
		after = selected[batchSize-1]
		liveCount += len(l.removeDeadRows(selected))
	}
	return liveCount >= count
}

// attachToScan makes the scan of input exclude the rows that are not candidates.
func (l *termLookup) attachToScan(query *vector.Query, input *scanInput) {
	if l.matches == nil {
		return
	}
	mask := l.matches.NewMask(int(l.liveRowCount))
	selectRows := query.Select
	query.Select = func(source, firstRow int, masks []uint32) {
		if selectRows != nil {
			selectRows(source, firstRow, masks)
		}
		rows := &input.sources.Rows[source]
		shardIndex := input.coverage.Shards[rows.GetViewIndex()]
		var positions [vector.PanelRowCount]uint64
		var tested [vector.PanelRowCount]termindex.RowID
		for panel, remaining := range masks {
			if remaining == 0 || rows.ReadPanelPositions(firstRow+panel*vector.PanelRowCount, &positions) != nil {
				continue
			}
			count := 0
			for ; remaining != 0; remaining, count = remaining&(remaining-1), count+1 {
				tested[count] = termindex.NewRowID(shardIndex, positions[bits.TrailingZeros32(remaining)])
			}
			selected := mask.TestRows(tested[:count])
			for remaining = masks[panel]; remaining != 0; remaining, selected = remaining&(remaining-1), selected>>1 {
				masks[panel] &^= uint32(^selected&1) << bits.TrailingZeros32(remaining)
			}
		}
	}
}

// filteredRead is one retained view of each readable shard of a read, with the lookup of its filter.
type filteredRead struct {
	*termLookup
	read     *viewRead
	coverage *querypb.Coverage
}

// beginFilteredRead takes shards of one collection, and at least one. The caller must call end.
func beginFilteredRead(indexes *collectionIndexSet, shards []*servedShard, filter *rowFilter) *filteredRead {
	read := beginViewRead(shards[0].readers)
	var lookup *termLookup
	defer func() {
		if lookup == nil { // The lookup has panicked.
			read.end()
		}
	}()
	coverage := loadViews(read.epoch, shards, func(_ *servedShard, view *replica.View) { read.views = append(read.views, view) })
	read.leaveEpoch()
	lookup = lookUpTerms(indexes.terms, filter, coverage, read.views)
	return &filteredRead{lookup, read, coverage}
}

func (r *filteredRead) end() {
	r.release()
	r.read.end()
}
