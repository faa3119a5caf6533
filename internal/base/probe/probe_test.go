package probe

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

func answerAfter(ctx context.Context, latency time.Duration) bool {
	return wait.Sleep(ctx, latency) == nil
}

func TestFindFirstReturnsTheFastestTargetOrNoneAtTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		require.EqualValues(t, 3, FindFirst(t.Context(), 10, []time.Duration{20, 3, 5}, answerAfter))
		require.EqualValues(t, 3, time.Since(startTime))
		require.Zero(t, FindFirst(t.Context(), 10, []time.Duration{20, 30}, answerAfter))
		require.EqualValues(t, 13, time.Since(startTime))
	})
}

func TestMonitorProbesOnDemandAndReportsOnlyChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 1005)
		defer cancel()
		startTime, changes, demand := time.Now(), map[time.Duration]bool{}, wait.NewSignal()
		state := State{ReportChange: func(isUp bool) { changes[time.Since(startTime)] = isUp }}
		// ctx interrupts the last probe.
		latencies := []time.Duration{1, 50, 50, 2, 50}
		for _, delay := range []time.Duration{0, 150, 250, 500, 1000} {
			time.AfterFunc(delay, demand.Notify)
		}
		state.MonitorTarget(ctx, 100, demand, func() bool {
			latency := latencies[0]
			latencies = latencies[1:]
			return Send(ctx, 10, latency, answerAfter)
		})
		require.Empty(t, latencies)
		require.Equal(t, map[time.Duration]bool{211: false, 502: true}, changes)
		require.True(t, state.IsUp())
	})
}
