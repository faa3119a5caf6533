package querynode

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// newAllRowsFilter returns the filter of a read that has none, but can be answered from column.
func newAllRowsFilter(column termquery.Column) *rowFilter {
	return &rowFilter{compiled: filter.NewAllRowsFilter(column)}
}

// countMatches counts the matching live rows of shards, which must not be empty, and their facets. request has a filter, a text or facets.
func (n *queryNode) countMatches(ctx context.Context, indexes *collectionIndexSet, shards []*servedShard, request *querypb.CountRequest) (*querypb.CountResponse, error) {
	filter, err := compileRowFilter(ctx, request.Filter)
	if err != nil {
		return nil, convertRequestError(ctx, fmt.Errorf("filter: %w", err))
	}
	text, err := parseTextQuery(indexes, request.Text)
	if err != nil {
		return nil, err
	}
	if filter = text.restrictFilter(filter); filter == nil {
		filter = newAllRowsFilter(termquery.Column{Name: getFacetColumnName(request.Facets[0]), Kind: termquery.KindValues})
	}
	read, err := n.beginAdmittedRead(ctx, indexes, shards, filter, false)
	if err != nil {
		return nil, err
	}
	defer read.end()
	read.omitsSelectedRows = read.decidesFilter(filter)
	kind, workerCount := uint8(kindRowRead), n.cores.GetCoreCount()
	var facets *facetCounter
	if len(request.Facets) > 0 {
		facets = n.startFacetCount(ctx, read.termLookup, request.Facets)
		defer facets.release()
		// Further workers would only wait for the tables, unless they have a filter to evaluate.
		if kind |= kindGrouped; read.omitsSelectedRows {
			workerCount = 1
		}
	}
	job := n.cores.StartJob(ctx, getReadClass(shards, kind, filter))
	defer job.Finish()
	var total atomic.Uint64
	err = read.readCandidates(ctx, job, workerCount, func(batch *candidateBatch) error {
		if batch.isSelected && read.omitsSelectedRows {
			total.Add(uint64(len(batch.selected)))
			return facets.addMatches(batch, batch.selected, nil)
		}
		matches, err := batch.selectMatches(ctx, filter, batch.rows)
		if total.Add(uint64(len(matches))); err != nil {
			return err
		}
		return facets.addMatches(batch, nil, matches)
	})
	response := &querypb.CountResponse{Coverage: read.coverage, RowCount: total.Load()}
	if err == nil && facets != nil {
		response.Facets, err = facets.summarizeFacets(ctx, job, request)
	}
	if err := read.checkResult(ctx, filter, err); err != nil {
		return nil, err
	}
	return response, nil
}

// checkResult returns the status of a read of the candidates of filter that has ended with err, or nil if its result is valid.
func (r *filteredRead) checkResult(ctx context.Context, filter *rowFilter, err error) error {
	return cmp.Or(checkFilterResult(ctx, filter), convertCorruption(err), r.checkIndex(), checkCorruption(r.read.views))
}
