package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryDoublesItsDelayUntilProgressOrTheMaximum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backoff, startTime := Backoff{Initial: time.Second, Max: 5 * time.Second}, time.Now()
		outcomes := []Outcome{Failed, Failed, Failed, Failed, FailedWithProgress, Failed, Done}
		var attemptSeconds []float64
		require.NoError(t, backoff.Retry(t.Context(), func(int) Outcome {
			attemptSeconds = append(attemptSeconds, time.Since(startTime).Seconds())
			return outcomes[len(attemptSeconds)-1]
		}))
		require.Equal(t, []float64{0, 1, 3, 7, 12, 13, 15}, attemptSeconds)

		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.ErrorIs(t, backoff.Retry(ctx, func(int) Outcome { return Failed }), context.DeadlineExceeded)
		require.Equal(t, backoff.Max, backoff.GetDelay(1000))
	})
}
