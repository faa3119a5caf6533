package postings

import (
	"math"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// selectionStepSize is the number of estimates between two chances to lower the threshold.
const selectionStepSize = 2048

var (
	infinity   = float32(math.Inf(1))
	noEstimate = float32(math.NaN())
)

// candidate is an estimate and its index, packed so that candidates sort as integers.
type candidate uint64

func newCandidate(estimate float32, index uint32) candidate {
	return candidate(ivf.GetSortKey(estimate))<<32 | candidate(index)
}

func (c candidate) getEstimate() float32 { return ivf.GetSortKeyValue(uint32(c >> 32)) }
func (c candidate) getIndex() int        { return int(uint32(c)) }

// candidateSelector takes the rows with the lowest estimates.
type candidateSelector struct {
	candidates []candidate
	// values[i] is the estimate at indexes[i].
	indexes []uint32
	values  []float32
}

// takeCandidates returns all estimates of lists of at most threshold, and replaces them with noEstimate.
// threshold is limit, or lower if at least count rows remain. The result is valid until the next call.
func (c *candidateSelector) takeCandidates(estimates []float32, lists []scannedList, count int, limit float32) (taken []candidate, threshold float32) {
	threshold, c.indexes, c.values = limit, c.indexes[:0], c.values[:0]
	capacity := 2 * count
	for _, list := range lists {
		for start, end := list.start*ivf.BlockRowCount, list.end*ivf.BlockRowCount; start < end && list.minEstimate <= threshold; start += selectionStepSize {
			step, previousCount := estimates[start:min(start+selectionStepSize, end)], len(c.indexes)
			if threshold == infinity {
				threshold = ivf.FindThreshold(step, count, threshold)
			}
			c.indexes = ivf.AppendIndexesAtMost(c.indexes, step, threshold)
			for index := previousCount; index < len(c.indexes); index++ {
				c.indexes[index] += uint32(start)
				c.values = append(c.values, estimates[c.indexes[index]])
			}
			if len(c.values) >= capacity {
				threshold, capacity = c.lowerThreshold(count, threshold), 2*len(c.values)
			}
		}
	}
	threshold, taken = c.lowerThreshold(count, threshold), c.candidates[:0]
	minRemaining := math.Nextafter32(threshold, infinity)
	for index := range lists {
		if lists[index].minEstimate < minRemaining {
			lists[index].minEstimate = minRemaining
		}
	}
	for position, index := range c.indexes {
		if c.values[position] <= threshold {
			taken, estimates[index] = append(taken, newCandidate(c.values[position], index)), noEstimate
		}
	}
	c.candidates = taken
	return taken, threshold
}

// lowerThreshold returns a threshold that about count of the collected values do not exceed.
func (c *candidateSelector) lowerThreshold(count int, limit float32) float32 {
	if len(c.values) <= count {
		return limit
	}
	return ivf.FindThreshold(padEstimates(c.values), count, limit)
}

// padEstimates appends noEstimate up to a multiple of ivf.BlockRowCount.
func padEstimates(estimates []float32) []float32 {
	for len(estimates)%ivf.BlockRowCount != 0 {
		estimates = append(estimates, noEstimate)
	}
	return estimates
}
