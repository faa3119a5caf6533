package ivf

import (
	"context"
	"math"
	"math/bits"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
)

const (
	// Rows are compared within partitions of about partitionRowCount rows, which few runs of near-duplicates can dominate.
	partitionRowCount = 8192
	// A row is a near-duplicate if its squared distance from the nearest distinct row is at most maxCentroidRatio times that from its
	// partition's centroid, and at most maxSecondRatio times that from the second nearest. The latter spares dense regions.
	maxCentroidRatio = 0.3
	maxSecondRatio   = 0.5
	// A run of near-duplicates with the rows of more than maxRunListCount lists is a dense cluster, and stays in the sample.
	maxRunListCount = 32
	// A sample with more than maxDistinctShare of distinct rows stays whole, because its few near-duplicates distort nothing.
	maxDistinctShare = 0.95
	// The distinct rows with the nearest signCandidateCount sign codes get exact distances.
	signCandidateCount = 3
)

// signCode holds the signs of the first components of a row's residual from its partition's centroid.
type signCode [2]uint64

// removeNearDuplicates returns rows without those that nearly equal an earlier one, because the lists give them one entry (journal/index-groups.md).
// It returns all rows if fewer than MinProjectedRowCount would remain: those are a few clusters, each of which needs lists of its own.
// rows are members of the root in random order, and so is the result.
func (t *Trainer) removeNearDuplicates(ctx context.Context, workers parallel.Workers, rows []member, sampleCount int) ([]member, error) {
	if t.space.Dimension < MinGroupedDimension || len(rows) <= MinProjectedRowCount {
		return rows, nil
	}
	partitionCount := max(1, len(rows)/partitionRowCount)
	partitions, err := trainClusters(ctx, workers, make([]float32, len(rows[0].values)), rows[:min(len(rows), partitionCount*rowsPerGroup)], partitionCount)
	if err == nil {
		err = partitions.assignRows(ctx, rows)
	}
	if err != nil {
		return nil, err
	}
	err = workers.RunEach(ctx, len(partitions.clusters), func(index int) error {
		partition := &partitions.clusters[index]
		// An unbalanced partition is cut, because the time is quadratic in the number of rows.
		for members := range slices.Chunk(partition.members, 2*partitionRowCount) {
			markNearDuplicates(members, partition.getCentroid(partitions.parent), min(maxRunListCount*sampleCount/t.listCount, sampleCount/maxRunListCount))
		}
		return nil
	})
	distinct := slices.DeleteFunc(slices.Clone(rows), func(row member) bool { return row.isNearDuplicate })
	if len(distinct) >= MinProjectedRowCount && float64(len(distinct)) <= maxDistinctShare*float64(len(rows)) {
		rows = distinct
	}
	return rows, err
}

// markNearDuplicates takes members with their squared distances from centroid.
func markNearDuplicates(members []member, centroid []float32, maxRunLength int) {
	var distinctRows []*sampleRow
	runs := map[int][]*sampleRow{}
	var codes []signCode
	residual, difference := make([]float32, len(centroid)), make([]float32, len(centroid))
	for _, row := range members {
		activeKernel.combine(residual, centroid, centroid, -1, 0)
		row.addTo(residual, 1)
		var code signCode
		for index, value := range residual[:min(len(residual), 64*len(code))] {
			code[index/64] |= uint64(math.Float32bits(value)>>31) << (index % 64)
		}
		nearest, second, nearestIndex := math.Inf(1), math.Inf(1), 0
		for _, candidate := range findNearestCodes(codes, code) {
			if candidate.index < len(distinctRows) {
				activeKernel.combine(difference, residual, centroid, 1, 1)
				distinctRows[candidate.index].addTo(difference, -1)
				squaredDistance := float64(activeKernel.computeDot(difference, difference))
				if squaredDistance < nearest {
					nearestIndex = candidate.index
				}
				nearest, second = min(nearest, squaredDistance), min(second, max(nearest, squaredDistance))
			}
		}
		if row.isNearDuplicate = nearest <= min(maxCentroidRatio*row.squaredDistance, maxSecondRatio*second); !row.isNearDuplicate {
			distinctRows, codes = append(distinctRows, row.sampleRow), append(codes, code)
		} else {
			runs[nearestIndex] = append(runs[nearestIndex], row.sampleRow)
		}
	}
	for _, run := range runs {
		for _, row := range run {
			row.isNearDuplicate = len(run) <= maxRunLength
		}
	}
}

type signCandidate struct{ index, hammingDistance int }

// findNearestCodes returns candidates with an index of len(codes) if there are too few codes.
func findNearestCodes(codes []signCode, code signCode) (nearest [signCandidateCount]signCandidate) {
	for rank := range nearest {
		nearest[rank] = signCandidate{len(codes), math.MaxInt}
	}
	for index, other := range codes {
		distance := bits.OnesCount64(code[0]^other[0]) + bits.OnesCount64(code[1]^other[1])
		rank := len(nearest)
		for ; rank > 0 && distance < nearest[rank-1].hammingDistance; rank-- {
		}
		if rank < len(nearest) {
			copy(nearest[rank+1:], nearest[rank:])
			nearest[rank] = signCandidate{index, distance}
		}
	}
	return nearest
}
