package querynode

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	// Each worker of a count has its own tables, which are merged at the end. A further one pays off for facetRowsPerWorker rows.
	facetRowsPerWorker = 1 << 18
)

// facetCounter counts the facets of the matches that one worker reads.
type facetCounter struct {
	facets []countedFacet
	// chargedSize is the part of memoryBudget.facetBytes that belongs to this counter.
	chargedSize int
	rowIDs      []termindex.RowID
	// isAnySkipped[i] is set if i is among the skippedIndexes of any facet.
	isAnySkipped []bool
}

type countedFacet struct {
	path  []string
	table facet.Table
	// column is nil if all rows are counted from their attributes.
	column *termindex.ValueCounter
	// skippedIndexes are those of the matches of the current batch that column has not counted. They ascend.
	skippedIndexes []int
}

// facetCount holds the counters of one read.
type facetCount struct {
	memory *memoryBudget
	lookup *termLookup
	// idle has those of counters that no worker uses.
	counters []*facetCounter
	idle     chan *facetCounter
}

func getFacetColumnName(name string) string {
	return termquery.GetColumnName(termquery.SplitAttributeName(name))
}

// startFacetCount returns a count of the attributes with names among the candidates of lookup. The caller must call release.
func (n *queryNode) startFacetCount(lookup *termLookup, names []string) *facetCount {
	candidateCount := lookup.estimateCandidateCount()
	workerCount := min(n.fullPasses.coreCount, 1+int(candidateCount/facetRowsPerWorker))
	count := &facetCount{memory: n.memory, lookup: lookup, idle: make(chan *facetCounter, workerCount)}
	for range workerCount {
		counter := &facetCounter{facets: make([]countedFacet, len(names))}
		for index, name := range names {
			f := &counter.facets[index]
			if f.path = termquery.SplitAttributeName(name); candidateCount-lookup.uncoveredRowCount > maxStoredReadCount {
				f.column = lookup.terms.NewValueCounter(getFacetColumnName(name), f.table.AddTerm)
			}
		}
		count.counters = append(count.counters, counter)
		count.idle <- counter
	}
	return count
}

func (c *facetCount) release() {
	for _, counter := range c.counters {
		c.memory.facetBytes.Add(-int64(counter.chargedSize))
		for _, f := range counter.facets {
			if f.column != nil {
				f.column.Release()
			}
		}
	}
}

// addMatches counts matches of batch, in their order. The caller has either their IDs or their rows. It does nothing on a nil count.
// At most len(c.counters) calls may run at a time.
func (c *facetCount) addMatches(batch *candidateBatch, rowIDs []termindex.RowID, rows []replica.StoredRow) error {
	matchCount := max(len(rowIDs), len(rows))
	if c == nil || matchCount == 0 {
		return nil
	}
	counter := <-c.idle
	defer func() { c.idle <- counter }()
	usesColumns := batch.isSelected && counter.facets[0].column != nil
	if usesColumns && rows != nil {
		counter.rowIDs = c.lookup.appendRowIDs(counter.rowIDs[:0], rows, batch.selected)
		rowIDs = counter.rowIDs
	}
	counter.isAnySkipped = slices.Grow(counter.isAnySkipped[:0], matchCount)[:matchCount]
	clear(counter.isAnySkipped)
	hasSkippedRows := false
	for index := range counter.facets {
		f := &counter.facets[index]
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
			counter.isAnySkipped[rowIndex], hasSkippedRows = true, true
		}
	}
	if hasSkippedRows {
		if err := counter.countSkippedRows(batch, c.lookup, rowIDs, rows); err != nil {
			return err
		}
	}
	return c.chargeMemory(counter)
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
func (c *facetCounter) countSkippedRows(batch *candidateBatch, lookup *termLookup, rowIDs []termindex.RowID, rows []replica.StoredRow) error {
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
		if rows == nil && len(lookup.appendLiveRows(groupRows[:0], groupIDs[:count])) < count {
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
func (c *facetCount) chargeMemory(counter *facetCounter) error {
	size := 0
	for index := range counter.facets {
		if size += counter.facets[index].table.GetMemorySize(); counter.facets[index].column != nil {
			size += counter.facets[index].column.GetMemorySize()
		}
	}
	total, limit := c.memory.facetBytes.Add(int64(size-counter.chargedSize)), c.memory.responseLimit/2
	switch counter.chargedSize = size; {
	case total <= limit:
		return nil
	case int64(size*len(c.counters)) > limit*3/4:
		return status.Errorf(codes.InvalidArgument, "facets: the matching rows have too many distinct values for the %d bytes in which a query node counts them; "+
			"narrow the filter, or request fewer facets", limit)
	default:
		return status.Errorf(codes.ResourceExhausted, "the facets of concurrent counts exceed %d bytes", limit)
	}
}

// summarizeFacets ends the count on a core of job. All calls of addMatches must have returned.
func (c *facetCount) summarizeFacets(ctx context.Context, job *scheduler.Job, request *querypb.CountRequest) (facets []*querypb.FacetCounts, _ error) {
	core, err := job.AcquireCore(ctx)
	if err != nil {
		return nil, err
	}
	defer core.Release()
	size := 0
	for index := range request.Facets {
		total := &c.counters[0].facets[index].table
		for _, counter := range c.counters {
			f := &counter.facets[index]
			if f.column != nil {
				if err := f.column.Finish(core.Yield); err != nil {
					return nil, status.Error(codes.Unavailable, err.Error())
				}
			}
			if counter != c.counters[0] {
				total.AddValues(f.table.ListValues())
			}
			if err := c.chargeMemory(counter); err != nil || ctx.Err() != nil {
				return nil, err
			}
		}
		facets = append(facets, encodeSummary(total.Summarize(max(int(request.FacetLimit), 1), int(request.FacetSize))))
		size += facets[index].SizeVT()
	}
	if size > getResponseLimit(nil) {
		return nil, status.Errorf(codes.InvalidArgument, "facets: values of %d bytes exceed the response limit; request fewer facets, or a lower facet_limit", size)
	}
	return facets, nil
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
