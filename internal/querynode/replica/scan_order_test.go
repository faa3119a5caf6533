package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanRangesPartitionTheIndex(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		// The masks make hashes collide, and probe sequences wrap around the end of a partition.
		mask := []uint64{0, 0xffff_ff00, 0xf000_0000_f000_0000, 0x0fff_ffff_0fff_ffff}[seed%4]
		var r Replica
		expected := map[ScanEntry]bool{}
		for position := range random.Uint64N(600) {
			hash := random.Uint64() | mask
			r.index.put(hash, nil, position+1, distinctKeys{})
			expected[ScanEntry{GetScanOrder(hash), position + 1}] = true
		}
		for start := uint64(0); start < EndScanOrder; {
			entries, end := r.AppendScanRange(nil, start, 1+random.IntN(40))
			require.Greater(t, end, start)
			for _, entry := range entries {
				require.True(t, expected[entry] && entry.Order >= start && entry.Order < end, "seed %d: %v in [%d, %d)", seed, entry, start, end)
				delete(expected, entry)
			}
			start = end
			partitionIndex := int(start>>32) % len(r.index.partitions)
			r.index.resizePartition(partitionIndex, r.index.partitions[partitionIndex].keyCount+random.IntN(20))
		}
		require.Empty(t, expected, "seed %d", seed)
	}
}
