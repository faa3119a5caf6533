package postings

import (
	"cmp"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/ivf"
)

// selectionStepSize is the number of estimates between two chances to lower the threshold.
const selectionStepSize = 512

var infinity = float32(math.Inf(1))

// candidate is an index into the estimates of a listScanner.
type candidate struct {
	estimate float32
	index    uint32
}

// candidateSelector takes the rows with the lowest estimates from a listScanner.
type candidateSelector struct {
	candidates []candidate
	indexes    []uint32
}

// takeCandidates returns, in ascending order, all pending rows with an estimate of at most threshold, and clears them.
// threshold is limit, or lower if at least count rows remain. The result is valid until the next call.
func (c *candidateSelector) takeCandidates(scanner *listScanner, count int, limit float32) (taken []candidate, threshold float32) {
	taken, threshold = c.candidates[:0], limit
	capacity := 2 * count
	for start := 0; start < len(scanner.estimates); start += selectionStepSize {
		estimates := scanner.estimates[start:min(start+selectionStepSize, len(scanner.estimates))]
		c.indexes = ivf.AppendIndexesInRange(c.indexes[:0], estimates, -infinity, threshold)
		for _, offset := range c.indexes {
			if index := uint32(start) + offset; scanner.blocks[index/ivf.BlockRowCount].pendingRows>>(index%ivf.BlockRowCount)&1 != 0 {
				taken = append(taken, candidate{estimates[offset], index})
			}
		}
		if len(taken) >= capacity {
			taken, threshold = keepLowest(taken, count)
			capacity = 2 * len(taken)
		}
	}
	if len(taken) > count {
		taken, threshold = keepLowest(taken, count)
	}
	for _, row := range taken {
		scanner.blocks[row.index/ivf.BlockRowCount].pendingRows &^= 1 << (row.index % ivf.BlockRowCount)
	}
	slices.SortFunc(taken, func(left, right candidate) int { return cmp.Compare(left.estimate, right.estimate) })
	c.candidates = taken
	return taken, threshold
}

// keepLowest keeps the count lowest estimates, and all that equal the highest of them, which it also returns.
func keepLowest(candidates []candidate, count int) (_ []candidate, threshold float32) {
	partitionAt(candidates, count-1)
	threshold = candidates[count-1].estimate
	ties := slices.DeleteFunc(candidates[count:], func(row candidate) bool { return row.estimate > threshold })
	return candidates[:count+len(ties)], threshold
}

// partitionAt is quickselect: it puts the candidate at index where a sort would, with no higher one before it.
func partitionAt(candidates []candidate, index int) {
	for start, last := 0, len(candidates)-1; start < last; {
		pivot, up, down := candidates[index].estimate, start, last
		for up <= down {
			for candidates[up].estimate < pivot {
				up++
			}
			for pivot < candidates[down].estimate {
				down--
			}
			if up <= down {
				candidates[up], candidates[down] = candidates[down], candidates[up]
				up, down = up+1, down-1
			}
		}
		if down < index {
			start = up
		}
		if index < up {
			last = down
		}
	}
}
