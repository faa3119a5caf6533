package querynode

import (
	"context"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/filter"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// rowFilter applies the filter of one search. The scanner's workers call it concurrently.
type rowFilter struct {
	compiled *filter.Filter
	// err is set by the first row that exceeds the filter's cost limit.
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

// matchRow evaluates nothing once the search has failed or the scan is canceled.
func (f *rowFilter) matchRow(ctx context.Context, rows *replica.SourceRows, row int) bool {
	if f.err.Load() != nil || ctx.Err() != nil {
		return false
	}
	isMatch, err := f.compiled.Match(rows.GetAttributes(row))
	if err != nil {
		f.err.Store(new(err))
	}
	return isMatch
}

// getError may be called on a nil filter.
func (f *rowFilter) getError() error {
	if f == nil || f.err.Load() == nil {
		return nil
	}
	return *f.err.Load()
}
