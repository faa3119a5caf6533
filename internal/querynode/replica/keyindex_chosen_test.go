package replica

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// hashKeys holds the key of each position, which is 8 bytes of a number.
type hashKeys map[uint64]uint64

func (h hashKeys) hasKey(position uint64, key []byte) bool {
	return h[position] == binary.LittleEndian.Uint64(key)
}

func getMaxProbeDistance(partition *indexPartition) (maxDistance int) {
	for slot, entry := range partition.entries {
		if entry.getPosition() != 0 {
			maxDistance = max(maxDistance, partition.getProbeDistance(partition.getHomeSlot(entry.hash), slot))
		}
	}
	return maxDistance
}

// A scan returns keys in the order of their hashes, so a writer can keep the first thousandth of many without knowing the secret.
func TestKeysAdjacentInScanOrderHaveShortProbeSequences(t *testing.T) {
	const keyCount = 10_000
	// The writer inserts only the selected keys, or deletes the others.
	for _, insertsAllKeys := range []bool{false, true} {
		var index keyIndex
		keys, random := hashKeys{}, rand.NewPCG(1, 1)
		isSelected := func(hash uint64) bool { return hash < math.MaxUint32/16 }
		for selectedCount := 0; selectedCount < keyCount; {
			hash := random.Uint64() >> 32
			if isSelected(hash) {
				selectedCount++
			} else if !insertsAllKeys {
				continue
			}
			position := uint64(len(keys) + 1)
			keys[position] = hash
			index.put(hash, binary.LittleEndian.AppendUint64(nil, hash), position, keys)
		}
		for _, hash := range keys {
			if !isSelected(hash) {
				index.remove(hash, binary.LittleEndian.AppendUint64(nil, hash), keys)
			}
		}
		index.shrink()
		require.Less(t, getMaxProbeDistance(&index.partitions[0]), keyCount/2)
		require.Less(t, index.getByteCount(), int64(40*keyCount))
	}
}

func TestIndexOfClusteredHashesEqualsAMap(t *testing.T) {
	var r Replica
	random, keys, expected := rand.New(rand.NewPCG(1, 1)), hashKeys{}, map[uint64]uint64{}
	// Three keys share each hash. The clusters are at both ends of two partitions.
	getHash := func(number uint64) uint64 { return number/3%2<<60 | uint64(uint32(number/3*7)-20_000) }
	var sortedCount int
	for _, removalPercent := range []int{10, 50, 100, 100, 100, 0, 90} {
		for range 60_000 {
			number := random.Uint64N(20_000)
			key := binary.LittleEndian.AppendUint64(nil, number)
			require.Equal(t, expected[number], r.index.get(getHash(number), key, keys))
			if random.IntN(100) < removalPercent {
				require.Equal(t, expected[number], r.index.remove(getHash(number), key, keys))
				delete(expected, number)
				continue
			}
			position := uint64(len(keys) + 1)
			require.Equal(t, expected[number], r.index.put(getHash(number), key, position, keys))
			keys[position], expected[number] = number, position
		}
		if r.index.shrink(); r.index.partitions[0].sorted != nil {
			sortedCount++
		}
		scanned, slotCount := map[uint64]uint64{}, 0
		for start := uint64(0); start < EndScanOrder; {
			entries, end := r.AppendScanRange(nil, start, 1+random.IntN(400))
			require.Greater(t, end, start)
			for _, entry := range entries {
				require.True(t, entry.Order >= start && entry.Order < end && entry.Order == GetScanOrder(getHash(keys[entry.Position])))
				scanned[keys[entry.Position]] += entry.Position
			}
			start = end
		}
		require.Equal(t, expected, scanned)
		for index := range r.index.partitions {
			slotCount += r.index.partitions[index].getSlotCount()
		}
		require.Equal(t, slotCount, r.index.slotCount)
		require.EqualValues(t, len(expected), r.index.keyCount)
	}
	require.InDelta(t, 3.5, sortedCount, 2.5, "both forms occur")
}
