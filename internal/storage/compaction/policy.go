package compaction

import (
	"math"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

const (
	// MaxOutputSize keeps an output below the 5 GB limit of one S3 PUT.
	MaxOutputSize = 4 << 30
	maxInputCount = 64
	// maxMeanSizeMultiple limits a merge to about a third of a shard at the default target count.
	maxMeanSizeMultiple = 9
	// An idle shard keeps at most maxSmallRunLength adjacent segments below smallSegmentSize.
	smallSegmentSize  = 1 << 20
	maxSmallRunLength = 4
	// A large shard keeps one segment per bytesPerSegment, and at most maxTargetCount. Every commit stores and broadcasts
	// the whole manifest, and more segments than that save few writes (journal/segments-of-large-shards.md).
	bytesPerSegment = 64 << 20
	maxTargetCount  = 104
	// rewriteSizeDivisor is the ratio of a large shard's size to that of one rewrite.
	rewriteSizeDivisor = 12
	// minRewriteSizeLimit is the limit of a rewrite in a small shard.
	minRewriteSizeLimit = 64 << 20
)

// GetTargetCount returns the segment count above which a shard needs a merge. It is minCount for a small shard, and rises with the size of segments.
func GetTargetCount(segments []manifest.Segment, minCount int) int {
	return max(minCount, int(min(SumSizes(segments)/bytesPerSegment, maxTargetCount)))
}

// CountExcessSegments returns by how many segments exceed targetCount. Segments too large to merge
// with one another take at most two thirds of the target, so that a shard of any size keeps room
// for efficient merges.
func CountExcessSegments(segments []manifest.Segment, targetCount int) int {
	fullCount := 0
	for _, entry := range segments {
		if entry.Size > MaxOutputSize/2 {
			fullCount++
		}
	}
	return len(segments) - max(targetCount, fullCount+targetCount/3)
}

// GetMaxMergeSize limits a merge to a multiple of the mean size that segments have at targetCount. Without the limit,
// a small shard is rewritten whole, in one burst, into a segment that overwrites can only free by rewriting it again.
func GetMaxMergeSize(segments []manifest.Segment, targetCount int) int64 {
	return min(SumSizes(segments)*maxMeanSizeMultiple/int64(targetCount), MaxOutputSize)
}

// SelectMerge returns the window of at least two segments and at most maxSize bytes whose sizes
// have the highest entropy.
//
// A byte that moves from a segment of size s into one of size S has come log(S/s) closer to its
// final segment. The entropy is the mean of that gain over the bytes written, so maximizing it
// minimizes the number of times that a byte is rewritten. It favors many segments of equal size.
func SelectMerge(segments []manifest.Segment, maxSize int64) (best Window, found bool) {
	sizeLogSizes := make([]float64, len(segments))
	for index, entry := range segments {
		sizeLogSizes[index] = float64(entry.Size) * math.Log(float64(entry.Size))
	}
	var bestEntropy float64
	// The entropy of n sizes is at most log(n), so only windows of at least minCount segments can be better.
	minCount := 0
	for first := range segments {
		size, sizeLogSize := segments[first].Size, sizeLogSizes[first]
		for last := first + 1; last < min(len(segments), first+maxInputCount); last++ {
			if size += segments[last].Size; size > maxSize {
				break
			}
			if sizeLogSize += sizeLogSizes[last]; last+1-first < minCount {
				continue
			}
			if entropy := math.Log(float64(size)) - sizeLogSize/float64(size); !found || entropy > bestEntropy {
				best, bestEntropy, minCount, found = Window{first, last + 1}, entropy, int(math.Exp(entropy))+1, true
			}
		}
	}
	return best, found
}

// FindSmallRun returns the first run of small segments that an idle shard should shorten. Larger segments
// stay as they are, so the end of a bulk load does not rewrite its rows.
func FindSmallRun(segments []manifest.Segment) (run Window, found bool) {
	for index, entry := range segments {
		if entry.Size < smallSegmentSize {
			run.Limit = index + 1
		} else if run.Limit-run.First > maxSmallRunLength {
			break
		} else {
			run = Window{index + 1, index + 1}
		}
	}
	return run, run.Limit-run.First > maxSmallRunLength
}

// Range is the log range (Start, End].
type Range struct{ Start, End uint64 }

// GetMaxRewriteSize limits the inputs of one rewrite. Joining adjacent segments that need a rewrite anyway lowers the segment count
// without further writes, and saves a scan of the shard's keys for each. A larger limit would rewrite more bytes to purge a single row.
func GetMaxRewriteSize(segments []manifest.Segment) int64 {
	return min(max(SumSizes(segments)/rewriteSizeDivisor, minRewriteSizeLimit), MaxOutputSize)
}

// SelectRewrite returns the first segments that overlap a nonempty range at or below the checkpoint:
// at least one, and as many as fit in maxSize bytes.
func SelectRewrite(segments []manifest.Segment, pending Range, maxSize int64) Window {
	first := 0
	for segments[first].End <= pending.Start {
		first++
	}
	limit := first + 1
	for limit < len(segments) && segments[limit].Start < pending.End && SumSizes(segments[first:limit+1]) <= maxSize {
		limit++
	}
	return Window{first, limit}
}
