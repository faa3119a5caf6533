package completeness

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeAdvancesOnlyOnceEveryShardCoversASample(t *testing.T) {
	tracker := NewTracker(2)
	advanceTime := func(nowMillis int64, heads ...uint64) int64 {
		require.NoError(t, tracker.AdvanceTime(time.UnixMilli(nowMillis), func() ([]uint64, error) { return heads, nil }))
		_, millis := tracker.GetProgress()
		return millis
	}
	require.Zero(t, advanceTime(10, 5, 5))
	require.True(t, tracker.RaiseCheckpoint(0, 7))
	require.False(t, tracker.RaiseCheckpoint(0, 6))
	require.Zero(t, advanceTime(20, 9, 9))
	tracker.RaiseCheckpoint(1, 5)
	require.EqualValues(t, 10, advanceTime(30, 12, 12))

	tracker.RaiseCheckpoint(0, 12)
	tracker.RaiseCheckpoint(1, 12)
	require.Error(t, tracker.AdvanceTime(time.UnixMilli(40), func() ([]uint64, error) { return []uint64{0, 0}, errors.New("no leader") }))
	checkpoints, millis := tracker.GetProgress()
	require.Equal(t, []uint64{12, 12}, checkpoints)
	require.EqualValues(t, 30, millis)
	require.EqualValues(t, 50, advanceTime(50, 12, 12))
}
