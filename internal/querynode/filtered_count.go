package querynode

import (
	"context"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// rangeRowCount is the unit of work of a count.
const rangeRowCount = 4 * vector.MaxTileRowCount

// rowRange is the rows [start, end) of one source, within one aligned block of rangeRowCount rows.
type rowRange struct{ source, start, end int }

func (s *scanInput) iterateRanges() iter.Seq[rowRange] {
	return func(yield func(rowRange) bool) {
		for index, source := range s.sources.Sources {
			for start := source.Start; start < source.End; {
				end := min(start-start%rangeRowCount+rangeRowCount, source.End)
				if !yield(rowRange{index, start, end}) {
					return
				}
				start = end
			}
		}
	}
}

// rowSelection is a set of rows of one source. Bit i of masks[m] stands for row firstRow + 32*m + i.
type rowSelection struct {
	source, firstRow int
	masks            []uint32
}

// selectCandidates returns the rows of rows that the attribute indexes do not exclude, superseded ones included.
func (s *scanInput) selectCandidates(rows rowRange, selector *attributeindex.Selector, cache *attributeindex.Cache) rowSelection {
	const maskSize = vector.PanelRowCount
	firstRow := rows.start - rows.start%maskSize
	masks := slices.Repeat([]uint32{math.MaxUint32}, (rows.end-firstRow+maskSize-1)/maskSize)
	masks[0] &= math.MaxUint32 << (rows.start - firstRow)
	masks[len(masks)-1] &= math.MaxUint32 >> (firstRow + len(masks)*maskSize - rows.end)
	if selector != nil {
		s.attributes.FilterMasks(cache, selector, rows.source, firstRow, masks)
	}
	return rowSelection{rows.source, firstRow, masks}
}

func (s rowSelection) countRows() (count int) {
	for _, mask := range s.masks {
		count += bits.OnesCount32(mask)
	}
	return count
}

func (s rowSelection) iterateRows(yield func(int) bool) {
	for index, mask := range s.masks {
		for ; mask != 0; mask &= mask - 1 {
			if !yield(s.firstRow + index*vector.PanelRowCount + bits.TrailingZeros32(mask)) {
				return
			}
		}
	}
}

// isLiveMatch reads the attributes first, which verifies the stored position on which visibility depends.
func (s *scanInput) isLiveMatch(ctx context.Context, filter *rowFilter, source, row int) bool {
	attributes := s.attributes.GetAttributes(source, row)
	return s.sources.Rows[source].IsVisible(row) && filter.matchFields(ctx, s.attributes.GetKey(source, row), attributes)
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

// countMatches counts the live rows that match expression in shards, which must not be empty.
func (n *queryNode) countMatches(ctx context.Context, shards []*servedShard, expression string) (*querypb.CountResponse, error) {
	filter, err := compileRowFilter(ctx, expression)
	if err != nil {
		return nil, convertRequestError(ctx, fmt.Errorf("filter: %w", err))
	}
	input, coverage := acquireScanInput(shards)
	defer n.releaseInBackground(input)
	job := n.cores.StartJob(ctx, getReadClass(shards, kindRowRead, filter))
	defer job.Finish()
	var total atomic.Uint64
	ranges := slices.Collect(input.iterateRanges())
	countRange := func(index int) {
		core, err := job.AcquireCore(ctx)
		if err != nil {
			// checkFilterResult returns this error of ctx.
			return
		}
		defer core.Release()
		var count uint64
		for row := range input.selectCandidates(ranges[index], filter.getSelector(), n.memory.attributeIndexes).iterateRows {
			if core.Yield(); input.isLiveMatch(ctx, filter, ranges[index].source, row) {
				count++
			}
		}
		total.Add(count)
	}
	_ = replica.GuardReads(input.iterateViews, func() error { // checkCorruption returns the error.
		parallel.Workers{Count: n.cores.GetCoreCount()}.ForEach(len(ranges), countRange)
		return nil
	})
	if err := checkFilterResult(ctx, filter); err != nil {
		return nil, err
	}
	return &querypb.CountResponse{Coverage: coverage, RowCount: total.Load()}, checkCorruption(input.views)
}
