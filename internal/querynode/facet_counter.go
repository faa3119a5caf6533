package querynode

import (
	"context"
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
	// Reading the attributes of up to maxStoredReadCount matches takes about a millisecond, which does not repay a column of the term index.
	maxStoredReadCount = 2048
	// Each worker of a count has its own tables, which are merged at the end. A further one pays off for facetRowsPerWorker rows.
	facetRowsPerWorker = 1 << 18
)

// facetCounter counts the facets of the matches that one worker reads.
type facetCounter struct {
	facets []countedFacet
	// chargedSize is the part of memoryBudget.facetBytes that belongs to this counter.
	chargedSize int
	rowIDs      []termindex.RowID
	storedRows  []replica.StoredRow
	// storedIndexes[i] is the index of storedRows[i] in its batch.
	storedIndexes []int
}

type countedFacet struct {
	path  []string
	table facet.Table
	// column is nil if all rows are counted from their attributes. isSkipped is that of its latest CountRows.
	column    *termindex.ValueCounter
	isSkipped []bool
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

// addMatches counts matches, which are rows of batch in their order. At most len(c.counters) calls may run at a time.
func (c *facetCount) addMatches(batch *candidateBatch, matches []replica.StoredRow) error {
	counter := <-c.idle
	defer func() { c.idle <- counter }()
	usesColumns := batch.isSelected && counter.facets[0].column != nil
	if usesColumns {
		counter.rowIDs = c.lookup.appendRowIDs(counter.rowIDs[:0], matches, batch.selected)
	}
	for index := range counter.facets {
		f := &counter.facets[index]
		if f.isSkipped = slices.Grow(f.isSkipped[:0], len(matches))[:len(matches)]; usesColumns {
			f.column.CountRows(counter.rowIDs, f.isSkipped)
			batch.core.Yield()
		} else {
			for rowIndex := range f.isSkipped {
				f.isSkipped[rowIndex] = true
			}
		}
	}
	if err := counter.countSkippedRows(batch, matches); err != nil {
		return err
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

// countSkippedRows reads the attributes of each of matches that a facet has skipped.
func (c *facetCounter) countSkippedRows(batch *candidateBatch, matches []replica.StoredRow) error {
	c.storedIndexes = c.storedIndexes[:0]
	for index := range c.facets {
		if isSkipped := c.facets[index].isSkipped; slices.Contains(isSkipped, true) {
			for rowIndex := range isSkipped {
				if isSkipped[rowIndex] {
					c.storedIndexes = append(c.storedIndexes, rowIndex)
				}
			}
		}
	}
	slices.Sort(c.storedIndexes)
	for rowIndexes := range slices.Chunk(slices.Compact(c.storedIndexes), replica.PrefetchRowCount) {
		c.storedRows = c.storedRows[:0]
		for _, rowIndex := range rowIndexes {
			c.storedRows = append(c.storedRows, matches[rowIndex])
		}
		if err := batch.prepareRows(c.storedRows); err != nil {
			return err
		}
		for index := range c.facets {
			f := &c.facets[index]
			for _, rowIndex := range rowIndexes {
				if !f.isSkipped[rowIndex] {
					continue
				} else if value, exists := attributes.Lookup(matches[rowIndex].GetAttributes(), f.path...); exists {
					f.table.AddRow(value)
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
				total.AddTable(&f.table)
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
