package vector

import (
	"slices"
)

// ComputeDistances sets distances[i] to the distance from query to the stored vector rows[i], with the same bits as a search.
// It overlaps the cache misses of up to 32 rows, so one call for many rows is much faster than a call for each.
func (s Space) ComputeDistances(query []float32, rows [][]byte, distances []float32) {
	var querySquaredNorm float32
	if s.Metric == Cosine {
		querySquaredNorm = computeOrderedSquaredNorm(query)
	}
	list := acquirePairList(s, query[:s.Dimension])
	defer list.release()
	for chunk := range slices.Chunk(rows, maxCandidateCount) {
		PrefetchSlices(chunk)
		list.count = len(chunk)
		for index, stored := range chunk {
			list.pairs[index] = candidate{0, index}
			list.loadRow(index, stored)
		}
		activeKernel.computeSums(list)
		for index := range chunk {
			distances[index] = s.computeDistance(querySquaredNorm, list.sums[index], list.squaredNorms[index])
		}
		distances = distances[len(chunk):]
	}
}

// computeOrderedSquaredNorm gives the bits that kernel.computeSums gives for the same vector as a row.
func computeOrderedSquaredNorm(vector []float32) (squaredNorm float32) {
	for _, value := range vector {
		squaredNorm += float32(value * value)
	}
	return squaredNorm
}
