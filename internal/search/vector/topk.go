package vector

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// collector selects the best hits of one query, ordered by distance and then by key. All workers
// share it, so that every source is scanned against one threshold.
//
// It keeps fewer than TopK hits while only a sample of the rows is scanned: those that the sample may plausibly
// contribute to the result. That threshold is near its final value from the start. If the sample was
// misleading, the scan ends with too few hits and must be repeated.
type collector struct {
	Query
	sources []Source
	// orderedSquaredNorm is the query's term of a cosine distance. The other two are exact enough for the bounds.
	orderedSquaredNorm    float32
	wideNorm, squaredNorm float64
	sketches              [maxScannedCenters]lazySketch
	sketchBackoff         sketchBackoff
	_                     cpu.CacheLinePad
	// thresholdBits holds a float32 upper bound on the distance of every later hit. It never increases.
	thresholdBits atomic.Uint32
	_             cpu.CacheLinePad

	mutex sync.Mutex
	// hits is a binary heap, with the worst hit first. It holds every added hit that is no worse than limit.
	hits []Hit
	// limit is the worst hit of the last time that hits was full, if hasLimit.
	limit    Hit
	hasLimit bool
	// capacity never decreases.
	capacity int
	_        cpu.CacheLinePad
}

type lazySketch struct {
	once sync.Once
	querySketch
}

// sketchBackoff skips sketches for exponentially many tiles while they discard too few rows.
type sketchBackoff struct {
	resumeIndex, skipCount atomic.Int64
}

func (b *sketchBackoff) recordResult(tileIndex int, isEffective bool) {
	skipCount := b.skipCount.Load()
	if isEffective {
		if skipCount > 0 {
			b.skipCount.Store(0)
		}
	} else if int64(tileIndex) >= b.resumeIndex.Load() {
		// The threshold tightens as the scan proceeds, so an attempt follows after at most half as many tiles again.
		skipCount = min(2*skipCount, int64(tileIndex)/2) + 1
		b.skipCount.Store(skipCount)
		b.resumeIndex.Store(int64(tileIndex) + skipCount)
	}
}

func (c *collector) initialize(query Query, sources []Source) {
	c.Query, c.sources, c.squaredNorm = query, sources, ComputeWideSquaredNorm(query.Vector)
	c.orderedSquaredNorm, c.wideNorm = computeOrderedSquaredNorm(query.Vector), math.Sqrt(c.squaredNorm)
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

func (c *collector) compareKeys(left, right Hit) int {
	return bytes.Compare(c.sources[left.Source].Rows.GetKey(left.Row), c.sources[right.Source].Rows.GetKey(right.Row))
}

func (c *collector) isWorse(left, right Hit) bool {
	if left.Distance != right.Distance {
		return left.Distance > right.Distance
	}
	return c.compareKeys(left, right) > 0
}

// ComputeSampleCapacity returns how many of the topK hits to expect at most in a random share of the rows: four
// standard deviations above the mean, and more for a small mean. Unless it is topK, a share holds that many with
// a probability below 1 in 10,000.
func ComputeSampleCapacity(topK int, share float64) int {
	return computeCapacity(topK, share, 6)
}

// ComputeTightSampleCapacity is the least such bound for a small mean. Query nodes infer the effort of a search from
// ComputeSampleCapacity, so this one suits only a search that follows a plan.
func ComputeTightSampleCapacity(topK int, share float64) int { return computeCapacity(topK, share, 3) }

func computeCapacity(topK int, share float64, margin int) int {
	mean := float64(topK) * share
	return min(topK, int(mean+4*math.Sqrt(mean*(1-share)))+margin)
}

// addHits adds hits from the first scannedShare of the tiles.
func (c *collector) addHits(hits []Hit, scannedShare float64) {
	if c.Collect != nil {
		maxDistance := c.Collect(hits)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if maxDistance < c.getThreshold() {
			c.thresholdBits.Store(math.Float32bits(maxDistance))
		}
		return
	}
	capacity := ComputeSampleCapacity(c.TopK, scannedShare)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.capacity = max(c.capacity, capacity)
	for _, hit := range hits {
		if len(c.hits) < c.capacity {
			if !c.hasLimit || c.isWorse(c.limit, hit) {
				c.pushHit(hit)
			}
		} else if c.isWorse(c.hits[0], hit) {
			c.replaceWorstHit(hit)
		}
	}
	if len(c.hits) == c.capacity && (!c.hasLimit || c.limit != c.hits[0]) {
		c.limit, c.hasLimit = c.hits[0], true
		c.thresholdBits.Store(math.Float32bits(c.limit.Distance))
	}
}

// isComplete reports whether hits is the exact result, once all rows are scanned.
func (c *collector) isComplete() bool { return !c.hasLimit || len(c.hits) == c.TopK }

func (c *collector) pushHit(hit Hit) {
	index := len(c.hits)
	for c.hits = append(c.hits, hit); index > 0 && c.isWorse(hit, c.hits[(index-1)/2]); index = (index - 1) / 2 {
		c.hits[index] = c.hits[(index-1)/2]
	}
	c.hits[index] = hit
}

func (c *collector) replaceWorstHit(hit Hit) {
	index := 0
	for child := 1; child < len(c.hits); index, child = child, 2*child+1 {
		if child+1 < len(c.hits) && c.isWorse(c.hits[child+1], c.hits[child]) {
			child++
		}
		if !c.isWorse(c.hits[child], hit) {
			break
		}
		c.hits[index] = c.hits[child]
	}
	c.hits[index] = hit
}

// sortHits returns the result. It sorts integers, which is several times faster than calling a comparison.
func (c *collector) sortHits() []Hit {
	order := make([]int64, len(c.hits))
	for index, hit := range c.hits {
		// Inverting the magnitude of a negative float makes its bits order like a signed integer.
		bits := int32(math.Float32bits(hit.Distance))
		order[index] = int64(bits^bits>>31&math.MaxInt32)<<32 | int64(index)
	}
	slices.Sort(order)
	sorted := make([]Hit, len(order))
	for index, entry := range order {
		sorted[index] = c.hits[uint32(entry)]
	}
	for start, end := 0, 1; end <= len(sorted); end++ {
		if end == len(sorted) || sorted[end].Distance != sorted[start].Distance {
			if end-start > 1 {
				slices.SortFunc(sorted[start:end], c.compareKeys)
			}
			start = end
		}
	}
	return sorted
}
