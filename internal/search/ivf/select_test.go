package ivf

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var estimateGenerator = rapid.OneOf(rapid.Float32(), rapid.Float32Range(1, 2), rapid.SampledFrom([]float32{float32(math.NaN()), 0, 1, math.MaxFloat32, -math.MaxFloat32}))

func TestAppendIndexesAtMost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(estimateGenerator, rapid.IntRange(0, 200).Draw(t, "minLength"), 200).Draw(t, "values")
		limit := estimateGenerator.Draw(t, "limit")
		expected := []uint32{7}
		for index, value := range values {
			if value <= limit {
				expected = append(expected, uint32(index))
			}
		}
		for _, kernel := range supportedKernels {
			require.Equal(t, expected, kernel.appendIndexesAtMost([]uint32{7}, values, limit), kernel.name)
		}
	})
}

func TestAppendSmallest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := BlockRowCount * rapid.IntRange(0, 8).Draw(t, "blockCount")
		values, count := rapid.SliceOfN(estimateGenerator, length, length).Draw(t, "values"), rapid.IntRange(0, length+2).Draw(t, "count")
		sorted := slices.DeleteFunc(slices.Sorted(slices.Values(values)), func(value float32) bool { return math.IsNaN(float64(value)) })
		for _, kernel := range supportedKernels {
			indexes := kernel.appendSmallest(nil, values, count)
			require.GreaterOrEqual(t, len(indexes), min(count, len(sorted)))
			require.LessOrEqual(t, len(indexes), count+count/8)
			selected := make([]float32, 0)
			for _, index := range slices.Compact(slices.Sorted(slices.Values(indexes))) {
				selected = append(selected, values[index])
			}
			slices.Sort(selected)
			require.True(t, slices.Equal(sorted[:len(indexes)], selected), "%s kernel selected %v", kernel.name, selected)
		}
	})
}
