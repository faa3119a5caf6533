package replica

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReinsertedKeysFreeTheMemoryOfTheirTombstones(t *testing.T) {
	const keyCount, keptCount = 400_000, 1000
	getHeapSize := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	var index tombstoneIndex
	initialSize := getHeapSize()
	for key := range keyCount {
		index.recordWrite([]byte(strconv.Itoa(key)), uint64(key+1), true, 1)
	}
	for key := keptCount; key < keyCount; key++ {
		index.recordWrite([]byte(strconv.Itoa(key)), uint64(keyCount+key), false, 2)
	}
	require.Less(t, getHeapSize()-initialSize, int64(keyCount*tombstoneEntrySize/10))
	require.LessOrEqual(t, index.getByteCount(), int64(2*keptCount*tombstoneEntrySize))
	for key := range keptCount {
		partitionIndex, id := index.locateKey([]byte(strconv.Itoa(key)))
		require.Equal(t, tombstone{uint64(key + 1), 1}, index.partitions[partitionIndex][id])
	}
}
