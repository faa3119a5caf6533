package vector

import (
	"slices"
	"sync"
)

// pairLists holds the operands of ComputeDistances, which a call through a kernel would move to the heap.
var pairLists = sync.Pool{New: func() any { return new(pairList) }}

// ComputeDistances sets distances[i] to the distance from query to rows[i], with the same bits as a search. It overlaps
// the cache misses of up to 32 rows, so one call for many rows is much faster than a call for each.
func (s Space) ComputeDistances(query []float32, rows [][]float32, distances []float32) {
	var querySquaredNorm float32
	if s.Metric == Cosine {
		querySquaredNorm = computeOrderedSquaredNorm(query)
	}
	list := pairLists.Get().(*pairList)
	list.space, list.queries = s, query[:s.Dimension]
	for chunk := range slices.Chunk(rows, maxCandidateCount) {
		list.scatteredRows, list.count = chunk, len(chunk)
		for index := range chunk {
			list.pairs[index] = candidate{0, index}
		}
		TouchSlices(chunk)
		activeKernel.computeSums(list)
		for index := range chunk {
			distances[index] = s.computeDistance(querySquaredNorm, list.sums[index], list.squaredNorms[index])
		}
		distances = distances[len(chunk):]
	}
	list.space, list.queries, list.scatteredRows = Space{}, nil, nil
	pairLists.Put(list)
}

// computeOrderedSquaredNorm gives the bits that kernel.computeSums gives for the same vector as a row.
func computeOrderedSquaredNorm(vector []float32) (squaredNorm float32) {
	for _, value := range vector {
		squaredNorm += float32(value * value)
	}
	return squaredNorm
}
