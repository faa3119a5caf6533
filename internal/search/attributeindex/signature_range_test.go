package attributeindex

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestRangeKernelsAgreeWithComparisons(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.OneOf(rapid.Uint64(), rapid.SampledFrom([]uint64{0, 1, 1<<63 - 1, 1 << 63, 1<<64 - 1}))
		signatures, left, right := rapid.SliceOfN(values, 0, 64).Draw(t, "signatures"), values.Draw(t, "left"), values.Draw(t, "right")
		first, last := min(left, right), max(left, right)
		expected := ^uint64(0)
		for row, signature := range signatures {
			if signature != 0 && (signature < first || signature > last) {
				expected &^= 1 << row
			}
		}
		require.Equal(t, expected, testRange(signatures, first, last))
		require.Equal(t, expected, testRangePortable(signatures, first, last))
	})
}

func TestHashSetSelectsExactlyItsMembersAndUnknownSignatures(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hashCount := rapid.IntRange(1, 200).Draw(t, "hashCount")
		hashes := rapid.SliceOfN(rapid.Uint64(), hashCount, hashCount).Draw(t, "hashes")
		signatures := rapid.SliceOfN(rapid.OneOf(rapid.Uint64(), rapid.SampledFrom(hashes)), 0, 64).Draw(t, "signatures")
		var expected uint64
		for row, signature := range signatures {
			if signature == 0 || slices.Contains(hashes, signature) {
				expected |= 1 << row
			}
		}
		set := newHashSet(hashes)
		require.Equal(t, expected, set.testSignatures(signatures))
		require.Equal(t, testBitmapPortable(signatures, set.bitmap), testBitmap(signatures, set.bitmap))
	})
}
