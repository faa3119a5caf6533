package vector

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
)

// collector selects the best hits of one query, ordered by distance and then by key. All workers
// share it, so that every source is scanned against one threshold.
type collector struct {
	Query
	sources []Source
	// norm is the query's float32 norm in a cosine distance; squaredNorm is exact enough for the bound.
	norm        float32
	squaredNorm float64
	// thresholdBits holds a float32 upper bound on the distance of every final hit. It never increases.
	thresholdBits atomic.Uint32

	mutex sync.Mutex
	// hits is unordered. Appending touches one cache line, whereas a heap would move several between cores.
	hits []Hit
}

func (c *collector) initialize(query Query, sources []Source) {
	c.Query, c.sources, c.squaredNorm = query, sources, computeWideSquaredNorm(query.Vector)
	var squaredNorm float32
	for _, value := range query.Vector {
		squaredNorm += float32(value * value)
	}
	c.norm = computeSqrt(squaredNorm)
	threshold := float32(math.Inf(1))
	if query.MaxDistance != nil {
		threshold = *query.MaxDistance
	}
	c.thresholdBits.Store(math.Float32bits(threshold))
}

func (c *collector) getThreshold() float32 { return math.Float32frombits(c.thresholdBits.Load()) }

func (c *collector) isEligible(source, row int) bool {
	return c.sources[source].Rows.IsVisible(row) && (c.Accept == nil || c.Accept(source, row))
}

func (c *collector) compareHits(left, right Hit) int {
	if left.Distance != right.Distance {
		return cmp.Compare(left.Distance, right.Distance)
	}
	return bytes.Compare(c.sources[left.Source].Rows.GetKey(left.Row), c.sources[right.Source].Rows.GetKey(right.Row))
}

func (c *collector) isWorse(left, right *Hit) bool {
	return left.Distance > right.Distance || left.Distance == right.Distance && c.compareHits(*left, *right) > 0
}

func (c *collector) addHits(hits []Hit) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hits = append(c.hits, hits...); len(c.hits) > c.TopK+c.TopK/4 {
		c.partitionHits(c.TopK - 1)
		c.hits = c.hits[:c.TopK]
		c.thresholdBits.Store(math.Float32bits(c.hits[c.TopK-1].Distance))
	}
}

// partitionHits moves the hit of the given rank to that index, after all better hits (quickselect).
func (c *collector) partitionHits(rank int) {
	hits := c.hits
	for low, high := 0, len(hits)-1; low < high; {
		pivot, left, right := hits[low+rand.IntN(high-low+1)], low, high
		for left <= right {
			for c.isWorse(&pivot, &hits[left]) {
				left++
			}
			for c.isWorse(&hits[right], &pivot) {
				right--
			}
			if left <= right {
				hits[left], hits[right] = hits[right], hits[left]
				left, right = left+1, right-1
			}
		}
		if right < rank {
			low = left
		}
		if rank < left {
			high = right
		}
	}
}

// sortHits returns the result. No hit may be added afterwards.
func (c *collector) sortHits() []Hit {
	slices.SortFunc(c.hits, c.compareHits)
	return c.hits[:min(len(c.hits), c.TopK)]
}
