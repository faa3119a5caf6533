package vector

import (
	"bytes"
	"cmp"
	"math"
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
	// hits becomes a binary heap, with the worst hit first, when it reaches TopK elements.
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
	for _, hit := range hits {
		if len(c.hits) < c.TopK {
			if c.hits = append(c.hits, hit); len(c.hits) == c.TopK {
				for index := c.TopK/2 - 1; index >= 0; index-- {
					c.siftDown(index, c.hits[index])
				}
			}
		} else if c.isWorse(&c.hits[0], &hit) {
			c.siftDown(0, hit)
		}
	}
	if len(c.hits) == c.TopK {
		c.thresholdBits.Store(math.Float32bits(c.hits[0].Distance))
	}
}

// siftDown replaces the heap element at index with hit.
func (c *collector) siftDown(index int, hit Hit) {
	for child := 2*index + 1; child < len(c.hits); index, child = child, 2*child+1 {
		if child+1 < len(c.hits) && c.isWorse(&c.hits[child+1], &c.hits[child]) {
			child++
		}
		if !c.isWorse(&c.hits[child], &hit) {
			break
		}
		c.hits[index] = c.hits[child]
	}
	c.hits[index] = hit
}

// sortHits returns the result. No hit may be added afterwards.
func (c *collector) sortHits() []Hit {
	slices.SortFunc(c.hits, c.compareHits)
	return c.hits
}
