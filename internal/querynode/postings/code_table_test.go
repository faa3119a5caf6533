package postings

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCodeTableAgreesWithASetForEachEntry(t *testing.T) {
	// The entries with several codes exceed the overflow pages that a mark can name.
	const pageCount = 40
	random, expected := rand.New(rand.NewPCG(1, 1)), make([][]uint8, pageCount*pageRowCount)
	var table *codeTable
	for step := range 4 * len(expected) {
		index, codes := random.IntN(1+step/4), removeRepeatedCodes([]uint8{uint8(1 + random.IntN(CodeCount)), uint8(random.IntN(CodeCount) * (step % 5 / 4))})
		union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(expected[index], codes))))
		var isChanged bool
		table, isChanged = table.addCodes(index, step/4/pageRowCount+1, codes)
		require.Equal(t, len(union) > len(expected[index]), isChanged)
		expected[index] = union
	}
	require.Greater(t, len(table.getOverflowPages()), overflowMarkCount)
	for index := range expected {
		require.Equal(t, expected[index], table.appendCodes(nil, index))
	}
	for range 300 {
		var accepted acceptedCodes
		var codes []uint8
		for code, count, stride := 1+random.IntN(CodeCount), 1+random.IntN(1+random.IntN(CodeCount)), 1+random.IntN(2); code <= CodeCount && len(codes) < count; code += stride {
			codes = append(codes, uint8(code))
		}
		accepted.assignCodes(codes)
		selected, expectedSelected := make([]uint64, pageCount), make([]uint64, pageCount)
		for index := range expected {
			if slices.ContainsFunc(expected[index], func(code uint8) bool { return slices.Contains(codes, code) }) {
				expectedSelected[index/pageRowCount] |= 1 << (index % pageRowCount)
			}
		}
		table.selectEntries(&accepted, selected)
		require.Equal(t, expectedSelected, selected, "codes %v", codes)
	}
}
