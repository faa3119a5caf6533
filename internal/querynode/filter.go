package querynode

import (
	"context"
	"errors"
	"math/bits"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// rowFilter applies the filter of one search. The scanner's workers call it concurrently.
type rowFilter struct {
	compiled *filter.Filter
	// err is set by the first row that exceeds the filter's cost limit, or by stopEvaluation.
	err atomic.Pointer[error]
}

// compileRowFilter returns nil for an empty expression.
func compileRowFilter(ctx context.Context, expression string) (*rowFilter, error) {
	if expression == "" {
		return nil, nil
	}
	compiled, err := filter.CompileContext(ctx, expression, filter.Options{})
	if err != nil {
		return nil, err
	}
	return &rowFilter{compiled: compiled}, nil
}

// convertRequestError returns the status of a request that is invalid, or whose context ended before its filter was compiled.
func convertRequestError(ctx context.Context, err error) error {
	if errors.Is(err, ctx.Err()) {
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

// attachToQuery makes the attribute indexes exclude rows in bulk. The expression itself decides about the
// remaining rows that would enter the top-k.
func (f *rowFilter) attachToQuery(ctx context.Context, query *vector.Query, reader *replica.AttributeReader, cache *attributeindex.Cache) {
	query.Accept = func(source, row int) bool {
		var key []byte
		if f.compiled.ReadsKey() {
			key = reader.GetKey(source, row)
		}
		return f.matchFields(ctx, key, reader.GetAttributes(source, row))
	}
	if selector := f.compiled.GetSelector(); selector != nil {
		query.Select = func(source, firstRow int, masks []uint32) {
			reader.FilterMasks(cache, selector, source, firstRow, masks)
		}
	}
}

// selectAcceptedRows makes the Select of query exclude every row that its Accept rejects. That saves the reading of their
// vectors, which have no codes while the lists serve (journal/page-token.md).
func selectAcceptedRows(query *vector.Query) {
	selectCandidates, accept := query.Select, query.Accept
	query.Select = func(source, firstRow int, masks []uint32) {
		if selectCandidates != nil {
			selectCandidates(source, firstRow, masks)
		}
		for panel, mask := range masks {
			for ; mask != 0; mask &= mask - 1 {
				if bit := bits.TrailingZeros32(mask); !accept(source, firstRow+panel*vector.PanelRowCount+bit) {
					masks[panel] &^= 1 << bit
				}
			}
		}
	}
}

// attachToListQuery is attachToQuery for a search of the inverted lists.
func (f *rowFilter) attachToListQuery(ctx context.Context, query *postings.Query) {
	yield := query.Yield
	query.Accept = func(row replica.StoredRow) bool {
		yield()
		return f.matchFields(ctx, row.GetKey(), row.GetAttributes())
	}
}

// matchFields evaluates nothing once the search has failed or is canceled.
func (f *rowFilter) matchFields(ctx context.Context, key, attributes []byte) bool {
	if f.err.Load() != nil || ctx.Err() != nil {
		return false
	}
	isMatch, err := f.compiled.Match(key, attributes)
	if err != nil {
		f.err.Store(new(err))
	}
	return isMatch
}

// stopEvaluation stops evaluating the filter of a canceled call, so that it does not delay its batch. It may be called on a nil filter.
func (f *rowFilter) stopEvaluation() {
	if f != nil {
		f.err.Store(&context.Canceled)
	}
}

// getSelector may be called on a nil filter.
func (f *rowFilter) getSelector() *attributeindex.Selector {
	if f == nil {
		return nil
	}
	return f.compiled.GetSelector()
}

// isExpensive may be called on a nil filter.
func (f *rowFilter) isExpensive() bool { return f != nil && f.compiled.IsExpensive() }

// getError may be called on a nil filter.
func (f *rowFilter) getError() error {
	if f == nil || f.err.Load() == nil {
		return nil
	}
	return *f.err.Load()
}
