package querynode

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// A compiled filter was measured at 12 to 22 bytes for each byte of its expression, and at 123 if it is interpreted.
// Only lists of values make an expression much longer than maxInterpretedSize.
const compiledSizeRatio, interpretedSizeRatio, maxInterpretedSize = 24, 100, 16 << 10

// rowFilter applies the filter of one search. The scanner's workers call it concurrently.
type rowFilter struct {
	compiled *filter.Filter
	// memory is that of the read, or nil.
	memory *readMemory
	// err is set by the first row that exceeds the filter's cost limit, or by stopEvaluation.
	err atomic.Pointer[error]
}

// compileRowFilter returns nil for an empty expression.
func compileRowFilter(ctx context.Context, expression string) (*rowFilter, error) {
	if expression == "" {
		return nil, nil
	}
	memory := getReadMemory(ctx)
	if !memory.chargeFilter(compiledSizeRatio * len(expression)) {
		return nil, ctx.Err()
	}
	compiled, err := filter.CompileContext(ctx, expression, filter.Options{})
	if err != nil {
		return nil, err
	}
	if compiled.IsExpensive() && !memory.chargeFilter(interpretedSizeRatio*min(len(expression), maxInterpretedSize)) {
		return nil, ctx.Err()
	}
	return &rowFilter{compiled: compiled, memory: memory}, nil
}

// convertRequestError returns the status of a request that is invalid, or whose context ended before its filter was compiled.
func convertRequestError(ctx context.Context, err error) error {
	if errors.Is(err, ctx.Err()) {
		return status.FromContextError(ctx.Err()).Err()
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

// limitedFilter is a rowFilter in an attempt that reads rows in the order of their distances. It is safe for concurrent use.
type limitedFilter struct {
	*rowFilter
	rejectionLimit int64
	rejectionCount atomic.Int64
}

// isOverLimit may be called on a nil filter. After a true result, the attempt's hits are invalid.
func (f *limitedFilter) isOverLimit() bool {
	return f != nil && f.rejectionCount.Load() > f.rejectionLimit
}

func (f *limitedFilter) acceptFields(ctx context.Context, key, attributes []byte) bool {
	isMatch := f.matchFields(ctx, key, attributes)
	if !isMatch && ctx.Err() == nil {
		f.rejectionCount.Add(1)
	}
	return isMatch
}

// attachToScan makes the expression decide about the rows that would enter the top-k. Over the limit, the scan skips all rows.
func (f *limitedFilter) attachToScan(ctx context.Context, query *vector.Query, reader *replica.AttributeReader) {
	query.Accept = func(source, row int) bool {
		if f.isOverLimit() {
			return false
		}
		var key []byte
		if f.compiled.ReadsKey() {
			key = reader.GetKey(source, row)
		}
		return f.acceptFields(ctx, key, reader.GetAttributes(source, row))
	}
	query.Select = func(_, _ int, masks []uint32) {
		if f.isOverLimit() {
			clear(masks)
		}
	}
}

// checkFilterResult returns the error that invalidates the results of filter, which may be nil.
func checkFilterResult(ctx context.Context, filter *rowFilter) error {
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	if err := filter.getError(); err != nil {
		return status.Errorf(codes.InvalidArgument, "filter: %v", err)
	}
	return nil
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
func (f *rowFilter) getSelector() *termquery.Selector {
	if f == nil {
		return nil
	}
	return f.compiled.GetSelector()
}

// getMemory may be called on a nil filter.
func (f *rowFilter) getMemory() *readMemory {
	if f == nil {
		return nil
	}
	return f.memory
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
