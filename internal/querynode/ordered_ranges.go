package querynode

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// The first range is expected to hold rangeMargin times the rows of the page, and each further one rangeGrowth times the previous one's.
	rangeMargin, rangeGrowth = 1.25, 4
	// Rows with one value are read together unless they exceed maxTieCount, plus tiesPerPageRow for each row of the page.
	// Only then does the order need the column of the keys, which is large.
	maxTieCount, tiesPerPageRow = 2048, 8
)

// errRangesTooCostly means that the term index lacks a column, or that it leaves too many rows to the filter.
var errRangesTooCostly = errors.New("the ranges of the order have too many candidates")

// rangeReader reads the candidates of an orderedScan in consecutive ranges of its order, until those have filled the page.
// Rows with one value are divided by ranges of their keys if they are many. A page therefore costs about its own rows.
//
// Invariant: the ranges are disjoint and leave no gap, and each is read completely. Their bounds are only estimates from the
// term index, which affect the cost and never the result.
type rangeReader struct {
	*orderedScan
	job    *scheduler.Job
	lookup *termLookup
	// remainingCount bounds the candidates of all further ranges.
	remainingCount int64
}

// readRanges returns false if it has abandoned the page, because that needs a read of all candidates of lookup.
func (s *orderedScan) readRanges(ctx context.Context, job *scheduler.Job, lookup *termLookup) (isComplete bool, err error) {
	r := rangeReader{s, job, lookup, minFullPassRowCount + rejectionsPerHit*int64(s.first.Count)}
	if lookup.estimateCandidateCount() <= int64(maxStoredReadCount+2*s.first.Count) {
		err = r.readRange(ctx, lookup, nil)
	} else {
		err = r.readAllValues(ctx)
	}
	if errors.Is(err, errRangesTooCostly) {
		return false, nil
	}
	return err == nil, err
}

func (r *rangeReader) hasFewTies(lookup *termLookup) bool {
	return lookup.estimateCandidateCount() <= int64(maxTieCount+tiesPerPageRow*r.first.Count)
}

// getFirstRowCount returns how many rows of a column the first range needs, if the candidates of lookup do not depend on the column.
func (r *rangeReader) getFirstRowCount(lookup *termLookup) int {
	return int(rangeMargin * float64(r.first.Count) * max(float64(lookup.liveRowCount)/float64(max(lookup.estimateCandidateCount(), 1)), 1))
}

func (r *rangeReader) readAllValues(ctx context.Context) error {
	column, remaining := r.order.Column, termquery.AllScalars
	if len(r.start.Key) > 0 && len(r.start.Value) == 0 {
		return r.readEqualValues(ctx, termquery.SelectNonScalars(column), string(r.start.Key))
	} else if len(r.start.Key) > 0 {
		_, later := remaining.SplitAt(string(r.start.Value), r.order.IsDescending)
		remaining = later.Join(termquery.NewSingleValueRange(string(r.start.Value)))
	}
	for rowCount, hasBound := r.getFirstRowCount(r.lookup), true; hasBound && !r.first.IsFull(); rowCount *= rangeGrowth {
		var bound string
		var err error
		if bound, hasBound = r.lookup.terms.FindBound(column, remaining, r.order.IsDescending, rowCount); hasBound {
			var earlier termquery.ValueRange
			earlier, remaining = remaining.SplitAt(bound, r.order.IsDescending)
			err = r.readValuesThrough(ctx, earlier, bound)
		} else {
			err = r.readSelected(ctx, remaining.SelectScalars(column))
		}
		if err != nil {
			return err
		}
	}
	if r.first.IsFull() {
		return nil
	}
	return r.readEqualValues(ctx, termquery.SelectNonScalars(column), "")
}

// readValuesThrough reads the rows with a value in earlier, and then those with the value bound, which may be very many.
func (r *rangeReader) readValuesThrough(ctx context.Context, earlier termquery.ValueRange, bound string) error {
	last := termquery.NewSingleValueRange(bound)
	selector := earlier.Join(last).SelectScalars(r.order.Column)
	if lookup := r.lookup.lookUpRefinement(selector); r.hasFewTies(lookup) {
		return r.readRange(ctx, lookup, selector)
	}
	if err := r.readSelected(ctx, earlier.SelectScalars(r.order.Column)); err != nil || r.first.IsFull() {
		return err
	}
	var startKey string
	if bound == string(r.start.Value) {
		startKey = string(r.start.Key)
	}
	return r.readEqualValues(ctx, last.SelectScalars(r.order.Column), startKey)
}

// readEqualValues reads the rows of equal, which only their keys order, after startKey.
func (r *rangeReader) readEqualValues(ctx context.Context, equal *termquery.Selector, startKey string) error {
	lookup := r.lookup.lookUpRefinement(equal)
	if r.hasFewTies(lookup) || lookup.uncoveredRowCount > 0 {
		return r.readRange(ctx, lookup, equal)
	}
	// The terms of the keys that are times follow those of the others, so each kind has its own ranges.
	for _, remaining := range termquery.ListStringRangesAfter(startKey) {
		ranges, earlierCount := newKeyRanges(r.lookup.terms, remaining, r.getFirstRowCount(lookup)), r.matchCount
		for ranges.hasMore && r.matchCount-earlierCount < r.first.Count {
			if err := r.readSelected(ctx, termquery.Intersect(equal, ranges.selectNext())); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *rangeReader) readSelected(ctx context.Context, selector *termquery.Selector) error {
	return r.readRange(ctx, r.lookup.lookUpRefinement(selector), selector)
}

// readRange reads the candidates of lookup, which is the refinement of r.lookup by selector, or is r.lookup if that is nil.
func (r *rangeReader) readRange(ctx context.Context, lookup *termLookup, selector *termquery.Selector) error {
	isExact, isDecided := lookup.matches != nil && lookup.matches.IsExact(), lookup.decidesFilter(r.filter)
	if r.remainingCount -= lookup.uncoveredRowCount; r.remainingCount < 0 {
		return errRangesTooCostly
	}
	return newCandidateReader(lookup, func(batch *candidateBatch) error {
		switch {
		case !batch.isSelected:
			return r.addBatch(ctx, batch, isDecided, selector)
		case !isDecided:
			if r.remainingCount -= int64(len(batch.rows)); r.remainingCount < 0 {
				return errRangesTooCostly
			}
		}
		if isExact {
			return r.addBatch(ctx, batch, isDecided, nil)
		}
		return r.addBatch(ctx, batch, isDecided, selector)
	}).readInParallel(ctx, r.job, 1, nil)
}
