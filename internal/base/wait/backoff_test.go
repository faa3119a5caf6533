package wait

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryDoublesItsDelayUntilProgressOrTheMaximum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attemptSeconds []float64
		policy, startTime := RetryPolicy{Backoff: Backoff{Initial: time.Second, Max: 5 * time.Second}}, time.Now()
		policy.HasProgressed = func() bool { return len(attemptSeconds) == 5 }
		require.NoError(t, policy.Run(t.Context(), func(context.Context) error {
			if attemptSeconds = append(attemptSeconds, time.Since(startTime).Seconds()); len(attemptSeconds) < 7 {
				return io.EOF
			}
			return nil
		}))
		require.Equal(t, []float64{0, 1, 3, 7, 12, 13, 15}, attemptSeconds)

		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		err := policy.Run(ctx, func(context.Context) error { return io.EOF })
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NotErrorIs(t, err, io.EOF)
		require.ErrorContains(t, err, io.EOF.Error())
		require.Equal(t, policy.Backoff.Max, policy.Backoff.GetDelay(1000))
	})
}

func TestRetryEndsAtItsTimeoutOrAPermanentFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy, startTime := RetryPolicy{
			Backoff: Backoff{Initial: time.Second, Max: time.Second}, AttemptTimeout: time.Second, RetryTimeout: 10 * time.Second,
			IsPermanent: func(err error) bool { return errors.Is(err, io.EOF) },
		}, time.Now()
		require.ErrorIs(t, policy.Run(t.Context(), func(context.Context) error { return io.EOF }), io.EOF)
		require.Zero(t, time.Since(startTime))

		var failureSeconds []float64
		require.ErrorIs(t, policy.Run(t.Context(), func(ctx context.Context) error {
			<-ctx.Done()
			failureSeconds = append(failureSeconds, time.Since(startTime).Seconds())
			return io.ErrNoProgress
		}), io.ErrNoProgress)
		require.Equal(t, []float64{1, 4, 9, 18}, failureSeconds)
	})
}

func TestRetryWaitsForTheRequestedDelayAndLimitsItsTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timeouts, delays []time.Duration
		errRefused := errors.New("refused")
		err := RetryPolicy{
			Backoff: Backoff{Initial: 2, Max: 100}, AttemptTimeout: 10, MaxAttemptTimeout: 25,
			GetMinDelay: func(error) time.Duration { return 5 },
			Sleep: func(_ context.Context, delay time.Duration) error {
				if delays = append(delays, delay); len(delays) == 3 {
					return context.DeadlineExceeded
				}
				return nil
			},
		}.Run(t.Context(), func(ctx context.Context) error {
			startTime := time.Now()
			<-ctx.Done()
			timeouts = append(timeouts, time.Since(startTime))
			return errRefused
		})
		require.Equal(t, errRefused, err)
		require.Equal(t, []time.Duration{10, 20, 25}, timeouts)
		require.Equal(t, []time.Duration{5, 5, 8}, delays)
	})
}
