package disk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUploadsYieldOnlyToOtherWriters(t *testing.T) {
	var fast, slow uploadPacer
	require.Zero(t, fast.recordStep(300*time.Microsecond))
	require.Zero(t, fast.recordStep(5*time.Millisecond))
	require.Greater(t, fast.recordStep(20*time.Millisecond), 100*time.Millisecond)
	require.Equal(t, maxUploadPause, fast.recordStep(time.Minute))
	require.Zero(t, fast.recordStep(time.Millisecond), "a pause outlasts the congestion")

	// Two processes fill the queue of a device that is slow by itself.
	require.Zero(t, slow.recordStep(20*time.Millisecond))
	require.Zero(t, slow.recordStep(2*writebackDepth*20*time.Millisecond))
}
