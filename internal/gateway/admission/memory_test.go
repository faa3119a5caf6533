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

func TestPartsGrowTheirWholeReservation(t *testing.T) {
	pool := &Pool{limit: 1000}
	oversized, whole := pool.NewReservation(), pool.NewReservation()
	require.NoError(t, oversized.GrowTo(2000))
	require.NoError(t, whole.GrowTo(100))
	parts := whole.Split(2)
	require.NoError(t, parts[0].GrowTo(100))
	require.NoError(t, parts[1].GrowTo(150))
	require.NoError(t, parts[0].GrowTo(200))
	require.Error(t, parts[1].GrowTo(300))
	require.EqualValues(t, 2450, pool.GetUsedBytes())
	parts[0].ShrinkPart(50)
	parts[1].ShrinkPart(500)
	require.EqualValues(t, 2300, pool.GetUsedBytes())
	whole.Release()
	require.EqualValues(t, 2000, pool.GetUsedBytes())
}
