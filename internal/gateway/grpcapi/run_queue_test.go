package grpcapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func admitCalls(ctx context.Context, t *testing.T, limit *runQueueLimit, callCount int) (calls []context.Context) {
	t.Helper()
	for range callCount {
		call, err := limit.admitCall(ctx)
		require.NoError(t, err)
		calls = append(calls, call)
	}
	return calls
}

func TestRunQueueAdmitsABurstAndLimitsAStandingQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newRunQueueLimit(1)
		requireRefusal := func() {
			t.Helper()
			_, err := limit.admitCall(t.Context())
			require.Equal(t, codes.ResourceExhausted, status.Code(err))
		}
		startCalls := func(calls []context.Context) {
			for _, call := range calls {
				markCallStarted(call)
			}
		}
		burst := admitCalls(t.Context(), t, limit, 100*minLongQueueLength)
		time.Sleep(burstDuration)
		requireRefusal()

		startCalls(burst)
		standing := admitCalls(t.Context(), t, limit, minLongQueueLength)
		requireRefusal()

		startCalls(standing)
		time.Sleep(burstDuration)
		admitCalls(t.Context(), t, limit, 100*minLongQueueLength)
	})
}

func TestCallThatEndsLeavesTheRunQueueOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limit := newRunQueueLimit(1)
		ctx, cancel := context.WithCancel(t.Context())
		calls := admitCalls(ctx, t, limit, 3)
		markCallStarted(calls[0])
		require.EqualValues(t, 2, limit.unstartedCount.Load())
		cancel()
		synctest.Wait()
		markCallStarted(calls[1])
		require.Zero(t, limit.unstartedCount.Load())
	})
}
