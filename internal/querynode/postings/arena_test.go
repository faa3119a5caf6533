package postings

import (
	"bytes"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestArenaReleasesLongFreeRangesAndKeepsOtherPages(t *testing.T) {
	a := arena{pageSize: 6208}
	defer a.close()
	getData := func(p page) []byte { return unsafe.Slice((*byte)(p.start), a.pageSize) }
	pattern := bytes.Repeat([]byte{7}, a.pageSize)
	var used, freed []page
	for index := range 1000 {
		allocated := a.allocatePage()
		if copy(getData(allocated), pattern); index%100 == 0 || index < 500 && index%2 == 0 {
			used = append(used, allocated)
		} else {
			freed = append(freed, allocated)
		}
	}
	a.freeAll(freed)
	a.releaseFreePages()
	require.Less(t, a.touchedBytes.Load(), int64(650*a.pageSize))
	require.GreaterOrEqual(t, a.touchedBytes.Load(), int64(500*a.pageSize))
	require.False(t, slices.ContainsFunc(used, func(p page) bool { return !bytes.Equal(getData(p), pattern) }))

	reused := make([]page, len(freed))
	for index := range reused {
		reused[index] = a.allocatePage()
	}
	require.ElementsMatch(t, freed, reused)
	require.EqualValues(t, 1000*a.pageSize, a.touchedBytes.Load())
}

func TestSizeClassesFitAndWasteLittle(t *testing.T) {
	var a sizedArena
	a.initialize(nil)
	for size := 1; size <= minSlabSize; size += 1 + size/100 {
		allocatedSize := a.classes[getSizeClass(size)].pageSize
		require.GreaterOrEqual(t, allocatedSize, size)
		require.Less(t, allocatedSize, size+max(size/4, minAllocationSize)+1)
		require.Equal(t, getSizeClass(size), getSizeClass(allocatedSize))
	}
}
