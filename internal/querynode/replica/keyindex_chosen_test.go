package replica

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
)

// A scan returns keys in the order of their hashes, so a writer can keep the first thousandth of many without knowing the secret.
func TestKeysAdjacentInScanOrderHaveShortProbeSequences(t *testing.T) {
	const keyCount = 2000
	var index keyIndex
	for random := rand.NewPCG(1, 1); index.keyCount < keyCount; {
		if hash := random.Uint64(); index.getPartition(hash) == &index.partitions[0] && uint32(hash) < math.MaxUint32/64 {
			index.put(hash, nil, uint64(index.keyCount+1), distinctKeys{})
		}
	}
	partition, maxDistance := &index.partitions[0], 0
	for slot, entry := range partition.entries {
		if entry.getPosition() != 0 {
			maxDistance = max(maxDistance, partition.getProbeDistance(partition.getHomeSlot(entry.hash), slot))
		}
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, maxDistance, keyCount/2) })
}
