package sensor

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
)

func TestWindowDropsOldOutcomes(t *testing.T) {
	var window Window
	window.RecordFailure(processStart, "invalid \xff")
	window.RecordSuccess(processStart.Add(time.Second))
	outcomes := window.GetOutcomes(processStart.Add(health.OutcomeWindow-time.Millisecond), "")
	require.Equal(t, []any{uint64(1), uint64(1), "invalid ?"}, []any{outcomes.SuccessCount, outcomes.FailureCount, outcomes.LastError})

	window.RecordSuccess(processStart.Add(health.OutcomeWindow))
	outcomes = window.GetOutcomes(processStart.Add(health.OutcomeWindow), "")
	require.Equal(t, []any{uint64(2), uint64(0), ""}, []any{outcomes.SuccessCount, outcomes.FailureCount, outcomes.LastError})
	require.Zero(t, window.GetOutcomes(processStart.Add(2*health.OutcomeWindow), "").SuccessCount)
}

func TestProbeRunsOnceAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error)
		probe := &Probe{Run: func() error { return <-results }}
		measure := func() (time.Duration, string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			result := probe.Measure(ctx, time.Minute)
			return time.Duration(result.DurationNs), result.Error
		}
		measure()
		time.Sleep(time.Hour)
		duration, _ := measure()
		require.Equal(t, time.Hour+2*time.Second, duration)

		results <- nil
		synctest.Wait()
		go func() { results <- errors.New("failure") }()
		for range 2 {
			duration, message := measure()
			require.Zero(t, duration)
			require.Equal(t, "failure", message)
		}
	})
}
