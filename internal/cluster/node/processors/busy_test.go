package processors

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMachineIsBusyWhileItHasLittleIdleTime(t *testing.T) {
	usage := coreUsage{readTime: time.Now(), machineCoreCount: 30}
	detector := busyDetector{readUsage: func() coreUsage { return usage }}
	checkAfter := func(elapsed time.Duration, idleCoreCount time.Duration) bool {
		usage.readTime, usage.machineIdleTime = usage.readTime.Add(elapsed), usage.machineIdleTime+idleCoreCount*elapsed
		return detector.checkBusy(usage.readTime)
	}
	require.False(t, checkAfter(0, 0), "the first reading has no interval")
	require.True(t, checkAfter(idleSampleInterval, 9))
	require.True(t, checkAfter(idleSampleInterval/2, 11), "half an interval is not judged")
	require.False(t, checkAfter(idleSampleInterval/2, 11))
	usage.machineCoreCount = 0
	require.False(t, checkAfter(idleSampleInterval, 0), "the system has no measurements")
}
