package disk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadsYieldOnlyToOtherWriters(t *testing.T) {
	var fast, slow uploadPacer
	now := time.Now()
	require.Zero(t, fast.recordStep(now, 300*time.Microsecond, 1))
	require.Zero(t, fast.recordStep(now, 2*time.Millisecond, 1))
	require.Greater(t, fast.recordStep(now, 20*time.Millisecond, 1), 100*time.Millisecond)
	require.Equal(t, maxUploadPause, fast.recordStep(now, time.Minute, 1))
	require.Zero(t, fast.recordStep(now, time.Millisecond, 1), "a pause outlasts the congestion")

	// Two processes fill the queue of a device that is slow by itself.
	require.Zero(t, slow.recordStep(now, 20*time.Millisecond, 1))
	require.Zero(t, slow.recordStep(now, 2*writebackDepth*20*time.Millisecond, 1))
}

func TestUploadsResumeOnADiskThatStaysSlow(t *testing.T) {
	const stepTime = 40 * time.Millisecond
	var pacer uploadPacer
	now := time.Now()
	pacer.recordStep(now, 300*time.Microsecond, 1)
	// measureUtilization returns the share of duration in which the slots write.
	measureUtilization := func(duration time.Duration) (utilization float64) {
		for endTime := now.Add(duration); now.Before(endTime); utilization += stepTime.Seconds() / duration.Seconds() / writebackDepth {
			now = now.Add((stepTime + pacer.recordStep(now, stepTime, 1)) / writebackDepth)
		}
		return utilization
	}
	require.Less(t, measureUtilization(maxPauseSurplus), 0.1)
	require.InDelta(t, 0.5, measureUtilization(10*time.Minute), 0.02)
	require.EqualValues(t, 1, pacer.getRequestCount(now))
	now = now.Add(maxPauseSurplus)
	require.Less(t, measureUtilization(maxPauseSurplus), 0.1)
}

func TestStepsAreSplitOnlyDuringCongestion(t *testing.T) {
	// Each request of the second device takes one round trip, whatever its size.
	for _, idleTime := range []time.Duration{300 * time.Microsecond, 5 * time.Millisecond} {
		var pacer uploadPacer
		now := time.Now()
		pacer.recordStep(now, idleTime, 1)
		require.EqualValues(t, 1, pacer.getRequestCount(now))
		require.Positive(t, pacer.recordStep(now, 15*idleTime, 1))
		for endTime := now.Add(splitDuration); now.Before(endTime); now = now.Add(splitDuration / 10) {
			require.EqualValues(t, splitRequestCount, pacer.getRequestCount(now))
			require.Zero(t, pacer.recordStep(now, (splitRequestCount+1)*idleTime, splitRequestCount))
		}
		require.EqualValues(t, 1, pacer.getRequestCount(now))
	}
}
