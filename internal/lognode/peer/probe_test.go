package peer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

func TestFailureTimeoutGrowsWithThousandsOfReplicas(t *testing.T) {
	for replicaCount, expectedTimeout := range map[int]time.Duration{0: time.Second, 3999: time.Second, 4000: 2 * time.Second, 100_000: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{FailureTimeout: time.Second, ProbesPerTimeout: 4, GetReplicaCount: func() int { return replicaCount }}
			stream, startTime := &probeStream{link: &Link{config: config, probeDue: wait.NewSignal()}}, time.Now()
			require.ErrorContains(t, stream.scheduleProbes(t.Context()), "no probe response")
			require.Equal(t, expectedTimeout, time.Since(startTime))
		})
	}
}
