package querynode

import (
	"context"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/filter"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/vector"
)

// rowFilter applies the filter of one search. The scanner's workers call it concurrently.
type rowFilter struct {
	compiled *filter.Filter
	// err is set by the first row that exceeds the filter's cost limit, or by stopEvaluation.
	err atomic.Pointer[error]
}

// compileRowFilter returns nil for an empty expression.
func compileRowFilter(expression string) (*rowFilter, error) {
	if expression == "" {
		return nil, nil
	}
	compiled, err := filter.Compile(expression)
	if err != nil {
		return nil, err
	}
	return &rowFilter{compiled: compiled}, nil
}

// attachToQuery makes the attribute indexes exclude rows in bulk. The expression itself decides about the
// remaining rows that would enter the top-k.
func (f *rowFilter) attachToQuery(ctx context.Context, query *vector.Query, reader *replica.AttributeReader, cache *attributeindex.Cache) {
	query.Accept = func(source, row int) bool { return f.matchRow(ctx, reader, source, row) }
	if selector := f.compiled.GetSelector(); selector != nil {
		query.Select = func(source, firstRow int, masks []uint32) {
			reader.FilterMasks(cache, selector, source, firstRow, masks)
		}
	}
}

// matchRow evaluates nothing once the search has failed or the scan is canceled.
func (f *rowFilter) matchRow(ctx context.Context, reader *replica.AttributeReader, source, row int) bool {
	if f.err.Load() != nil || ctx.Err() != nil {
		return false
	}
	var key []byte
	if f.compiled.ReadsKey() {
		key = reader.GetKey(source, row)
	}
	isMatch, err := f.compiled.Match(key, reader.GetAttributes(source, row))
	if err != nil {
		f.err.Store(new(err))
	}
	return isMatch
}

// stopEvaluation spares the rest of a batch the filter of a caller that has left. It may be called on a nil filter.
func (f *rowFilter) stopEvaluation() {
	if f != nil {
		f.err.Store(&context.Canceled)
	}
}

// needsInterpreter may be called on a nil filter.
func (f *rowFilter) needsInterpreter() bool { return f != nil && f.compiled.IsExpensive() }

// getError may be called on a nil filter.
func (f *rowFilter) getError() error {
	if f == nil || f.err.Load() == nil {
		return nil
	}
	return *f.err.Load()
}
