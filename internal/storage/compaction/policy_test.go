package compaction

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// The model is one shard that grows to 7.8 million rows of 768 dimensions.
const (
	modelRowSize   = 3072 + 16 + 36
	modelShardSize = 7_800_000 * modelRowSize
	peakSealSize   = 1560 * modelRowSize
)

type mergePolicy func([]manifest.Segment) (Window, bool)

func buildEntropyPolicy(targetCount int) mergePolicy {
	return func(segments []manifest.Segment) (Window, bool) {
		if CountExcessSegments(segments, targetCount) <= 0 {
			return Window{}, false
		}
		return SelectMerge(segments, MaxOutputSize)
	}
}

// buildTieredPolicy merges the newest segments once they are fanIn times as large as the oldest of them.
func buildTieredPolicy(fanIn int64) mergePolicy {
	return func(segments []manifest.Segment) (Window, bool) {
		for first := range segments {
			if size := SumSizes(segments[first:]); size <= MaxOutputSize && size >= fanIn*segments[first].Size {
				return Window{first, len(segments)}, true
			}
		}
		return Window{}, false
	}
}

// buildSmallestWindowPolicy merges the width adjacent segments with the fewest bytes when there are more than 24.
func buildSmallestWindowPolicy(width int) mergePolicy {
	return func(segments []manifest.Segment) (Window, bool) {
		best := 0
		for first := 1; first+width <= len(segments); first++ {
			if SumSizes(segments[first:][:width]) < SumSizes(segments[best:][:width]) {
				best = first
			}
		}
		return Window{best, best + width}, len(segments) > 24
	}
}

var sealSizeModels = map[string]func(sealIndex int, random *rand.Rand) float64{
	"constant": func(int, *rand.Rand) float64 { return peakSealSize },
	"daily": func(sealIndex int, random *rand.Rand) float64 {
		return peakSealSize * (0.55 + 0.45*math.Sin(2*math.Pi*float64(sealIndex)/8640)) * (0.9 + 0.2*random.Float64())
	},
	"bursty": func(_ int, random *rand.Rand) float64 {
		return min(64<<20, modelRowSize+peakSealSize/10*math.Exp(2*random.NormFloat64()))
	},
}

type growthResult struct {
	writeAmplification, meanSegmentCount float64
	maxSegmentCount                      int
}

func simulateGrowth(policy mergePolicy, traffic string, shardSize int64) (result growthResult) {
	var segments []manifest.Segment
	var size, mergedSize int64
	var sealCount, segmentCountSum int
	for random := rand.New(rand.NewPCG(1, 2)); size < shardSize; sealCount++ {
		seal := manifest.Segment{Size: int64(sealSizeModels[traffic](sealCount, random))}
		segments, size = append(segments, seal), size+seal.Size
		result.maxSegmentCount = max(result.maxSegmentCount, len(segments))
		for window, found := policy(segments); found; window, found = policy(segments) {
			output := manifest.Segment{Size: SumSizes(segments[window.First:window.Limit])}
			segments, mergedSize = slices.Replace(segments, window.First, window.Limit, output), mergedSize+output.Size
		}
		segmentCountSum += len(segments)
	}
	result.writeAmplification = float64(size+mergedSize) / float64(size)
	result.meanSegmentCount = float64(segmentCountSum) / float64(sealCount)
	return result
}

// With -v this prints the comparison in journal/compaction.md.
func TestEntropyPolicyWritesLeastWithin32Segments(t *testing.T) {
	alternatives := map[string]mergePolicy{
		"tiered 2": buildTieredPolicy(2), "tiered 4": buildTieredPolicy(4), "tiered 8": buildTieredPolicy(8),
		"smallest 2": buildSmallestWindowPolicy(2), "smallest 8": buildSmallestWindowPolicy(8),
	}
	for traffic := range sealSizeModels {
		chosen := simulateGrowth(buildEntropyPolicy(24), traffic, modelShardSize)
		t.Logf("%s, entropy: %+.3v", traffic, chosen)
		require.LessOrEqual(t, chosen.maxSegmentCount, 25)
		require.Less(t, chosen.writeAmplification, 4.5)
		for name, policy := range alternatives {
			result := simulateGrowth(policy, traffic, modelShardSize)
			t.Logf("%s, %s: %+.3v", traffic, name, result)
			require.Greater(t, result.writeAmplification, chosen.writeAmplification)
		}
	}
}

func TestPolicyRemainsEfficientBeyondTheTargetSize(t *testing.T) {
	require.LessOrEqual(t, simulateGrowth(buildEntropyPolicy(24), "constant", 2*modelShardSize).maxSegmentCount, 28)
	require.Less(t, simulateGrowth(buildEntropyPolicy(24), "constant", 10*modelShardSize).writeAmplification, 8.0)
}

func TestTargetCountRisesOnlyForLargeShards(t *testing.T) {
	for _, test := range []struct {
		size                    int64
		minCount, expectedCount int
	}{{0, 26, 26}, {1664 << 20, 26, 26}, {4 << 30, 26, 64}, {1 << 40, 26, 104}, {1 << 20, 1, 1}, {1 << 40, 200, 200}} {
		require.Equal(t, test.expectedCount, GetTargetCount([]manifest.Segment{{Size: test.size}}, test.minCount), "%+v", test)
	}
}

func TestMaxRewriteSizeFitsOneObject(t *testing.T) {
	for size, expectedSize := range map[int64]int64{1 << 20: 64 << 20, 24 << 30: 2 << 30, 1 << 40: MaxOutputSize} {
		require.Equal(t, expectedSize, GetMaxRewriteSize([]manifest.Segment{{Size: size}}))
	}
}

func TestSelectMergeFindsTheHighestEntropy(t *testing.T) {
	computeEntropy := func(segments []manifest.Segment) (entropy float64) {
		for _, entry := range segments {
			share := float64(entry.Size) / float64(SumSizes(segments))
			entropy -= share * math.Log(share)
		}
		return entropy
	}
	rapid.Check(t, func(t *rapid.T) {
		segments := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) manifest.Segment {
			return manifest.Segment{Size: rapid.Int64Range(1000, 1<<30).Draw(t, "size")}
		}), 2, 30).Draw(t, "segments")
		window, found := SelectMerge(segments, MaxOutputSize)
		require.True(t, found)
		for first := range segments {
			for limit := first + 2; limit <= len(segments) && SumSizes(segments[first:limit]) <= MaxOutputSize; limit++ {
				require.Less(t, computeEntropy(segments[first:limit]), computeEntropy(segments[window.First:window.Limit])+1e-9)
			}
		}
	})
}

func TestFindSmallRunSkipsLargeSegments(t *testing.T) {
	for layout, expected := range map[string]Window{"": {}, "ssss": {}, "sssss": {0, 5}, "ssssLssssLs": {}, "LsLssssssLsssss": {3, 9}} {
		var segments []manifest.Segment
		for _, size := range layout {
			segments = append(segments, manifest.Segment{Size: map[rune]int64{'s': smallSegmentSize - 1, 'L': smallSegmentSize}[size]})
		}
		if run, found := FindSmallRun(segments); found || expected != (Window{}) {
			require.Equal(t, expected, run, layout)
			require.True(t, found, layout)
		}
	}
}

func BenchmarkSelectMerge(b *testing.B) {
	segments := make([]manifest.Segment, 79)
	for index := range segments {
		segments[index].Size = peakSealSize + int64(index*7919%1000)
	}
	for b.Loop() {
		SelectMerge(segments, MaxOutputSize)
	}
}
