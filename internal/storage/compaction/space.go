package compaction

import (
	"cmp"
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// While an estimate L holds, the live rows have at least (1 - expiryShare) * L bytes and the segments
// at most estimateRatio * L, which is twice that.
const (
	expiryShare   = 0.2
	estimateRatio = 1.6
	// Above rewriteRatio times the live size, segments are rewritten until they reach targetRatio.
	rewriteRatio = 1.5
	targetRatio  = 1.3
	// Adjacent segments that each retain at most garbageUtilization of their size are rewritten at any ratio.
	garbageUtilization = 0.25
	// ignoredSize is the space that a shard may waste. It covers the fixed size of its files.
	ignoredSize = 64 << 10
)

// SpaceEstimate describes how much of a manifest's segments is in use.
type SpaceEstimate struct {
	// LiveSize and Expiry are the values of manifest.Statistics.
	LiveSize int64
	Expiry   uint64
	// Rewrites are the ranges, in ascending order, that need an exhaustive job.
	Rewrites []Range
}

// NeedsSpaceEstimate reports whether the segments of m may be larger than twice its live rows.
func NeedsSpaceEstimate(m manifest.Manifest, statistics manifest.Statistics) bool {
	size := SumSizes(m.Segments) - ignoredSize
	return size > 0 && (m.Checkpoint > statistics.LiveSizeExpiry || float64(size) > estimateRatio*float64(statistics.LiveSize))
}

// EstimateSpace reads the keys of m once. If they exceed memoryLimit, it extrapolates from a sample of keys.
// Retained tombstones count as live rows.
func EstimateSpace(ctx context.Context, store Store, m manifest.Manifest, retained RetainedTombstones, memoryLimit int64) (SpaceEstimate, error) {
	table := newKeyTable(memoryLimit, m.Segments)
	table.advancePartition()
	if err := table.loadPartition(ctx, store, (*segment.KeyReader).VisitRowSizes); err != nil {
		return SpaceEstimate{}, err
	}
	scale := hashSpaceSize / float64(table.partitionEnd)
	retainedSizes := make([]float64, len(m.Segments))
	liveRowSizes := make([]int32, 0, len(table.entries))
	var liveSize float64
	for _, entry := range table.entries {
		size := scale * float64(entry.rowSize)
		if retained.keepsEntry(entry) {
			liveSize, liveRowSizes = liveSize+size, append(liveRowSizes, entry.rowSize)
		}
		if retained.keepsEntry(entry) || entry.firstInput < entry.lastInput {
			retainedSizes[entry.lastInput] += size
		}
	}
	return SpaceEstimate{
		LiveSize: int64(liveSize),
		// Each write supersedes at most one row.
		Expiry:   m.Checkpoint + uint64(scale*float64(countLargestRows(liveRowSizes, expiryShare*liveSize/scale))),
		Rewrites: PlanRewrites(m.Segments, retainedSizes, liveSize),
	}, nil
}

// countLargestRows returns how many of the largest rows fit in totalSize bytes.
func countLargestRows(rowSizes []int32, totalSize float64) (rowCount int) {
	slices.Sort(rowSizes)
	for _, size := range slices.Backward(rowSizes) {
		if totalSize -= float64(size); totalSize < 0 {
			break
		}
		rowCount++
	}
	return rowCount
}

// PlanRewrites selects the segments that free the most bytes per byte written.
func PlanRewrites(segments []manifest.Segment, retainedSizes []float64, liveSize float64) (rewrites []Range) {
	size := float64(SumSizes(segments))
	if size-ignoredSize <= rewriteRatio*liveSize {
		return findGarbageRuns(segments, retainedSizes)
	}
	indexes := make([]int, len(segments))
	for index := range indexes {
		indexes[index] = index
	}
	getUtilization := func(index int) float64 { return retainedSizes[index] / float64(segments[index].Size) }
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(getUtilization(left), getUtilization(right)) })
	count := 0
	// A nearly full segment is skipped. Its tombstones become removable once earlier segments are rewritten.
	for ; count < len(indexes) && size > targetRatio*liveSize && getUtilization(indexes[count]) < 0.9; count++ {
		size -= float64(segments[indexes[count]].Size) - retainedSizes[indexes[count]]
	}
	slices.Sort(indexes[:count])
	for _, index := range indexes[:count] {
		if last := len(rewrites) - 1; last >= 0 && rewrites[last].End == segments[index].Start {
			rewrites[last].End = segments[index].End
		} else {
			rewrites = append(rewrites, Range{segments[index].Start, segments[index].End})
		}
	}
	return rewrites
}

// findGarbageRuns returns the runs of at least two segments that are mostly garbage. Rewriting one lowers the segment
// count for fewer written bytes than any merge of live rows.
func findGarbageRuns(segments []manifest.Segment, retainedSizes []float64) (runs []Range) {
	for first, limit := 0, 0; first < len(segments); first = limit + 1 {
		limit = first
		for limit < len(segments) && retainedSizes[limit] <= garbageUtilization*float64(segments[limit].Size) {
			limit++
		}
		if limit-first >= 2 && SumSizes(segments[first:limit]) > ignoredSize {
			runs = append(runs, Range{segments[first].Start, segments[limit-1].End})
		}
	}
	return runs
}
