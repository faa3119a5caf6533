package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestPoolBoundsAndReleasesItsBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const limit = 1 << 20
		pool, reservations := &Pool{limit: limit}, make([]Reservation, 8)
		for index := range reservations {
			reservations[index].pool = pool
		}
		for range 100 {
			chosen := &reservations[rapid.IntRange(0, len(reservations)-1).Draw(t, "index")]
			size := rapid.IntRange(0, 2*limit).Draw(t, "size")
			canFit := pool.oversizedBytes.Load() == 0 || chosen.isOversized || 2*int64(size) <= limit-pool.sharedBytes.Load()
			if err := chosen.GrowTo(size); err != nil || rapid.Bool().Draw(t, "isFinished") {
				require.False(t, canFit && err != nil)
				chosen.Release()
			}
			var totalSize, maxSize int64
			for _, other := range reservations {
				totalSize, maxSize = totalSize+other.size, max(maxSize, other.size)
			}
			require.Equal(t, totalSize, pool.GetUsedBytes())
			require.LessOrEqual(t, totalSize, limit+maxSize)
		}
	})
}
