package disk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadsYieldOnlyToOtherWriters(t *testing.T) {
	var fast, slow uploadPacer
	now := time.Now()
	require.Zero(t, fast.recordStep(now, 300*time.Microsecond))
	require.Zero(t, fast.recordStep(now, 5*time.Millisecond))
	require.Greater(t, fast.recordStep(now, 20*time.Millisecond), 100*time.Millisecond)
	require.Equal(t, maxUploadPause, fast.recordStep(now, time.Minute))
	require.Zero(t, fast.recordStep(now, time.Millisecond), "a pause outlasts the congestion")

	// Two processes fill the queue of a device that is slow by itself.
	require.Zero(t, slow.recordStep(now, 20*time.Millisecond))
	require.Zero(t, slow.recordStep(now, 2*writebackDepth*20*time.Millisecond))
}

func TestUploadsResumeOnADiskThatStaysSlow(t *testing.T) {
	const stepTime = 40 * time.Millisecond
	var pacer uploadPacer
	now := time.Now()
	pacer.recordStep(now, 300*time.Microsecond)
	// measureUtilization returns the share of duration in which the slots write.
	measureUtilization := func(duration time.Duration) (utilization float64) {
		for endTime := now.Add(duration); now.Before(endTime); utilization += stepTime.Seconds() / duration.Seconds() / writebackDepth {
			now = now.Add((stepTime + pacer.recordStep(now, stepTime)) / writebackDepth)
		}
		return utilization
	}
	require.Less(t, measureUtilization(maxPauseSurplus), 0.1)
	require.InDelta(t, 0.5, measureUtilization(10*time.Minute), 0.02)
	now = now.Add(maxPauseSurplus)
	require.Less(t, measureUtilization(maxPauseSurplus), 0.1)
}
