package querynode

import (
	"container/heap"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// maxTiedCount hits beyond topK are kept before their keys are compared.
const maxTiedCount = 512

// bestHits is groupedTopK without groups, for one goroutine and for distances that are often equal, as BM25 scores are. It finds its
// bound from the distances alone, and reads the keys only of the hits that remain.
type bestHits struct {
	topK int
	// distances has the topK lowest. hits has at least the best topK, in no order.
	distances distanceHeap
	hits      []replica.Hit
}

// distanceHeap has its highest element first.
type distanceHeap []float32

func (h distanceHeap) Len() int                  { return len(h) }
func (h distanceHeap) Less(left, right int) bool { return h[left] > h[right] }
func (h distanceHeap) Swap(left, right int)      { h[left], h[right] = h[right], h[left] }
func (h *distanceHeap) Push(distance any)        { *h = append(*h, distance.(float32)) }

func (h *distanceHeap) Pop() (last any) {
	*h, last = (*h)[:len(*h)-1], (*h)[len(*h)-1]
	return last
}

// collectHits returns the distance above which no hit can be among the best. A hit at that distance may be passed again.
func (b *bestHits) collectHits(hits []replica.Hit) (maxDistance float32) {
	for _, hit := range hits {
		if len(b.distances) < b.topK {
			if b.distances = append(b.distances, hit.Distance); len(b.distances) == b.topK {
				heap.Init(&b.distances)
			}
		} else if hit.Distance < b.distances[0] {
			b.distances[0] = hit.Distance
			heap.Fix(&b.distances, 0)
		}
	}
	if b.hits = append(b.hits, hits...); len(b.hits) > 2*(b.topK+maxTiedCount) {
		b.removeHits(b.topK + maxTiedCount)
	}
	return b.getMaxDistance()
}

func (b *bestHits) getMaxDistance() float32 {
	if len(b.distances) < b.topK {
		return infinity
	}
	return b.distances[0]
}

// countTiedHits returns how many of the best hits have the distance of the last.
func (b *bestHits) countTiedHits() (count int) {
	for _, distance := range b.distances {
		if distance == b.distances[0] {
			count++
		}
	}
	return count
}

// removeHits removes those above the bound. If more than maxCount remain, it leaves the best topK in order.
func (b *bestHits) removeHits(maxCount int) {
	maxDistance := b.getMaxDistance()
	if b.hits = slices.DeleteFunc(b.hits, func(hit replica.Hit) bool { return hit.Distance > maxDistance }); len(b.hits) > maxCount {
		// Corruption could make a row lose a tie. View.GetCorruption returns the error.
		_ = new(replica.RowVerifier).VerifyKeys(b.hits)
		slices.SortFunc(b.hits, compareHits)
		b.hits = slices.Compact(b.hits)
		b.hits = b.hits[:min(len(b.hits), b.topK)]
	}
}

func (b *bestHits) appendResult(output []replica.Hit) []replica.Hit {
	b.removeHits(0)
	return append(output, b.hits...)
}
