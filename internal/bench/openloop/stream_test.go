package openloop

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStreamMeasuresQueueingAndCountsUnsentRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latencies []time.Duration
		skippedCount := 0
		s := Stream{Rate: 100, MaxPending: 1, Skip: func(time.Time) { skippedCount++ }}
		s.Send = func(_ context.Context, scheduledAt time.Time, _ *rand.Rand) {
			time.Sleep(20 * time.Millisecond)
			latencies = append(latencies, time.Since(scheduledAt))
		}
		s.Run(t.Context(), time.Now(), 10*time.Second, time.Now().Add(12*time.Second))
		require.Len(t, latencies, 600)
		require.Equal(t, 400, skippedCount)
		require.InDelta(t, 6, slices.Max(latencies).Seconds(), 0.05)
	})
}

func TestStreamDoesNotWaitForResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := make(chan time.Duration, 100)
		s := Stream{Rate: 100, MaxPending: 100, Send: func(_ context.Context, scheduledAt time.Time, _ *rand.Rand) {
			delays <- time.Since(scheduledAt)
			time.Sleep(time.Minute)
		}}
		s.Run(t.Context(), time.Now(), time.Second, time.Now().Add(time.Hour))
		require.Len(t, delays, 100)
		for range 100 {
			require.Zero(t, <-delays)
		}
	})
}
