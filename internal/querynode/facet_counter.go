package querynode

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/facet"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// Verifying and reading the attributes of up to maxStoredReadCount matches takes under a millisecond, which does not repay a column of the term index.
	maxStoredReadCount = 128
	// Intersecting all postings of the lists costs at most as much as reading the lists of one in listPostingRatio rows.
	listPostingRatio = 64
	// The summary of a facet checks its memory after every stepsPerCheck terms.
	stepsPerCheck = 4096
)

// facetCounter counts the facets of the matches of one read.
type facetCounter struct {
	memory *memoryBudget
	lookup *termLookup

	// mutex guards the remaining fields. Its holder may wait for a core, so no other worker holds one while it waits for the mutex.
	mutex  sync.Mutex
	facets []countedFacet
	// tables is charged the memory of facets.
	tables memoryCharge
	rowIDs []termindex.RowID
	// isAnySkipped[i] is set if i is among the skippedIndexes of any facet.
	isAnySkipped []bool
}

type countedFacet struct {
	path []string
	// table has the rows that are counted from their attributes. That is all of them if column is nil.
	table  facet.Table
	column *termindex.ValueCounter
	// skippedIndexes are those of the matches of the current batch that column has not counted. They ascend.
	skippedIndexes []int
}

func getFacetColumnName(name string) string {
	return termquery.GetColumnName(termquery.SplitAttributeName(name))
}

// startFacetCount returns a counter of the attributes with names among the candidates of lookup. The caller must call release.
func (n *queryNode) startFacetCount(ctx context.Context, lookup *termLookup, names []string) *facetCounter {
	counter := &facetCounter{memory: n.memory, lookup: lookup, facets: make([]countedFacet, len(names)), tables: memoryCharge{memory: getReadMemory(ctx)}}
	selectedCount := lookup.estimateCandidateCount() - lookup.uncoveredRowCount
	var listApplied []uint64
	if selectedCount >= lookup.liveRowCount/listPostingRatio {
		listApplied = lookup.applied
	}
	for index, name := range names {
		f := &counter.facets[index]
		if f.path = termquery.SplitAttributeName(name); selectedCount > maxStoredReadCount {
			f.column = lookup.terms.NewValueCounter(getFacetColumnName(name), listApplied)
		}
	}
	return counter
}

func (c *facetCounter) release() {
	c.tables.release()
	for index := range c.facets {
		if column := c.facets[index].column; column != nil {
			column.Release()
		}
	}
}

// addMatches counts matches of batch, in their order. The caller has either their IDs or their rows. It does nothing on a nil counter.
func (c *facetCounter) addMatches(batch *candidateBatch, rowIDs []termindex.RowID, rows []replica.StoredRow) error {
	matchCount := max(len(rowIDs), len(rows))
	if c == nil || matchCount == 0 {
		return nil
	}
	if !c.mutex.TryLock() {
		batch.core.RunBlocking(c.mutex.Lock)
	}
	defer c.mutex.Unlock()
	usesColumns := batch.isSelected && c.facets[0].column != nil
	if usesColumns && rows != nil {
		c.rowIDs = c.lookup.appendRowIDs(c.rowIDs[:0], rows, batch.selected)
		rowIDs = c.rowIDs
	}
	c.isAnySkipped = slices.Grow(c.isAnySkipped[:0], matchCount)[:matchCount]
	clear(c.isAnySkipped)
	hasSkippedRows := false
	for index := range c.facets {
		f := &c.facets[index]
		f.skippedIndexes = f.skippedIndexes[:0]
		if usesColumns {
			f.skippedIndexes = f.column.CountRows(rowIDs, f.skippedIndexes)
			batch.core.Yield()
		} else {
			for rowIndex := range matchCount {
				f.skippedIndexes = append(f.skippedIndexes, rowIndex)
			}
		}
		for _, rowIndex := range f.skippedIndexes {
			c.isAnySkipped[rowIndex], hasSkippedRows = true, true
		}
	}
	if hasSkippedRows {
		if err := c.countSkippedRows(batch, rowIDs, rows); err != nil {
			return err
		}
	}
	return c.chargeMemory()
}

// appendRowIDs appends the IDs of rows, which are a subsequence of the rows of selected.
func (l *termLookup) appendRowIDs(rowIDs []termindex.RowID, rows []replica.StoredRow, selected []termindex.RowID) []termindex.RowID {
	if len(rows) == len(selected) {
		return append(rowIDs, selected...)
	}
	for _, row := range rows {
		for l.views[selected[0].GetShardIndex()] != row.GetView() {
			selected = selected[1:]
		}
		rowIDs = append(rowIDs, termindex.NewRowID(selected[0].GetShardIndex(), row.GetPosition()))
	}
	return rowIDs
}

// countSkippedRows reads the attributes of each match that a facet has skipped. rows may be nil if rowIDs is not.
func (c *facetCounter) countSkippedRows(batch *candidateBatch, rowIDs []termindex.RowID, rows []replica.StoredRow) error {
	var indexes [replica.PrefetchRowCount]int
	var groupIDs [len(indexes)]termindex.RowID
	var groupRows [len(indexes)]replica.StoredRow
	// cursors[i] is the first of the skippedIndexes of facet i that has not been counted.
	cursors := make([]int, len(c.facets))
	for rowIndex := 0; rowIndex < len(c.isAnySkipped); {
		count := 0
		for ; rowIndex < len(c.isAnySkipped) && count < len(indexes); rowIndex++ {
			if !c.isAnySkipped[rowIndex] {
				continue
			} else if indexes[count] = rowIndex; rows != nil {
				groupRows[count] = rows[rowIndex]
			} else {
				groupIDs[count] = rowIDs[rowIndex]
			}
			count++
		}
		if rows == nil && len(c.lookup.appendLiveRows(groupRows[:0], groupIDs[:count])) < count {
			return fmt.Errorf("%w: a live row is no longer stored", replica.ErrCorrupt)
		}
		if err := batch.prepareRows(groupRows[:count]); err != nil {
			return err
		}
		for facetIndex := range c.facets {
			f, cursor := &c.facets[facetIndex], &cursors[facetIndex]
			for index, row := range groupRows[:count] {
				if *cursor < len(f.skippedIndexes) && f.skippedIndexes[*cursor] == indexes[index] {
					if value, exists := attributes.Lookup(row.GetAttributes(), f.path...); exists {
						f.table.AddRow(value)
					}
					*cursor++
				}
			}
		}
	}
	return nil
}

// chargeMemory fails if the counts of all reads exceed the node's limit. A retry can succeed only if those of this read do not.
func (c *facetCounter) chargeMemory() error {
	size := 0
	for index := range c.facets {
		if size += c.facets[index].table.GetMemorySize(); c.facets[index].column != nil {
			size += c.facets[index].column.GetMemorySize()
		}
	}
	if limit := c.memory.responseLimit / 2; int64(size) > limit {
		return status.Errorf(codes.InvalidArgument, "facets: the matching rows have too many distinct values for the %d bytes in which a query node counts them; "+
			"narrow the filter, or request fewer facets", limit)
	}
	if !c.tables.growTo(int64(size)) {
		return errReadMemoryExhausted
	}
	return nil
}

// summarizeFacets ends the count on a core of job. All calls of addMatches must have returned.
func (c *facetCounter) summarizeFacets(ctx context.Context, job *scheduler.Job, request *querypb.CountRequest) (facets []*querypb.FacetCounts, _ error) {
	core, err := job.AcquireCore(ctx)
	if err != nil {
		return nil, err
	}
	defer core.Release()
	stepCount, size := 0, 0
	shouldContinue := func() bool {
		if core.Yield(); stepCount%stepsPerCheck == 0 && err == nil {
			err = cmp.Or(ctx.Err(), c.chargeMemory())
		}
		stepCount++
		return err == nil
	}
	for index := range c.facets {
		var summary facet.Summary
		f := &c.facets[index]
		if f.column == nil {
			summary = f.summarizeSources(nil, request)
		} else if err := f.column.ReadSources(shouldContinue, func(sources []facet.Source) { summary = f.summarizeSources(sources, request) }); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		if err != nil {
			return nil, err
		}
		facets, f.table = append(facets, encodeSummary(summary)), facet.Table{}
		if size += facets[index].SizeVT(); size > limits.MaxMessageSize {
			return nil, status.Errorf(codes.InvalidArgument, "facets: values of %d bytes exceed the response limit; request fewer facets, or a lower facet_limit", size)
		}
	}
	return facets, nil
}

// summarizeSources returns the summary of the rows of f.table and of sources.
func (f *countedFacet) summarizeSources(sources []facet.Source, request *querypb.CountRequest) facet.Summary {
	minValueCount, maxSize := max(int(request.FacetLimit), 1), int(request.FacetSize)
	if !request.CountsRareValues {
		if summary, isFound := f.table.SummarizeFrequentValues(sources, minValueCount, maxSize); isFound {
			return summary
		}
	}
	for _, source := range sources {
		source.VisitTerms(0, f.table.AddTerm)
	}
	return f.table.Summarize(minValueCount, maxSize)
}

func encodeSummary(summary facet.Summary) *querypb.FacetCounts {
	message := &querypb.FacetCounts{
		Terms: make([][]byte, len(summary.Values)), RowCounts: make([]uint64, len(summary.Values)),
		MaxOmittedRowCount: summary.MaxOmittedRowCount, CompleteSize: uint64(summary.CompleteSize),
	}
	var terms []byte
	for index, value := range summary.Values {
		terms = append(terms, value.Term...)
		message.Terms[index], message.RowCounts[index] = terms[len(terms)-len(value.Term):], value.RowCount
	}
	return message
}
