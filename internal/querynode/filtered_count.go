package querynode

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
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
	kind, workerCount := uint8(kindRowRead), n.cores.GetCoreCount()
	var facets *facetCount
	if len(request.Facets) > 0 {
		facets = n.startFacetCount(read.termLookup, request.Facets)
		defer facets.release()
		kind, workerCount = kindRowRead|kindGrouped, len(facets.counters)
	}
	job := n.cores.StartJob(ctx, getReadClass(shards, kind, filter))
	defer job.Finish()
	var total atomic.Uint64
	isDecided := read.decidesFilter(filter)
	err = read.readCandidates(ctx, job, workerCount, func(batch *candidateBatch) error {
		matches, err := batch.findMatches(ctx, filter, isDecided)
		if total.Add(uint64(len(matches))); err != nil || facets == nil {
			return err
		}
		return facets.addMatches(batch, matches)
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

// findMatches returns the rows of the batch that pass filter, in their order. isDecided is termLookup.decidesFilter.
func (b *candidateBatch) findMatches(ctx context.Context, filter *rowFilter, isDecided bool) ([]replica.StoredRow, error) {
	if b.isSelected && isDecided {
		return b.rows, nil
	}
	return b.selectMatches(ctx, filter, b.rows)
}

// prepareRows yields the core, and then verifies the fields of up to replica.PrefetchRowCount rows of the batch for immediate use.
func (b *candidateBatch) prepareRows(rows []replica.StoredRow) error {
	if b.core.Yield(); b.isSelected {
		return new(replica.RowVerifier).VerifyRowFields(rows)
	}
	for _, row := range rows {
		if err := b.verifier.verifyFields(row); err != nil {
			return err
		}
	}
	return nil
}

// checkResult returns the status of a read of the candidates of filter that has ended with err, or nil if its result is valid.
func (r *filteredRead) checkResult(ctx context.Context, filter *rowFilter, err error) error {
	return cmp.Or(checkFilterResult(ctx, filter), convertCorruption(err), r.checkIndex(), checkCorruption(r.read.views))
}
