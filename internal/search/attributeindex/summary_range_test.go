package attributeindex

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRangeKernelsAgreeWithComparisons(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{0, 1, 1<<63 - 1, 1 << 63, 1<<64 - 1}))
		summaries, left, right := rapid.SliceOfN(values, 0, 64).Draw(t, "summaries"), values.Draw(t, "left"), values.Draw(t, "right")
		first, last := min(left, right), max(left, right)
		expected := ^uint64(0)
		for row, summary := range summaries {
			if summary != 0 && (summary < first || summary > last) {
				expected &^= 1 << row
			}
		}
		require.Equal(t, expected, testRange(summaries, first, last))
		require.Equal(t, expected, testRangePortable(summaries, first, last))
	})
}
