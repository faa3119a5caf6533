package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

func TestWriteMovesToSuccessorOnlyIfNothingWasWritten(t *testing.T) {
	const successorID = "0000000000000002"
	for name, test := range map[string]struct {
		firstFailure       error
		options            []WriteOption
		expectedWriteCount int64
	}{
		"outdated ID": {status.Error(codes.NotFound, "dropped"), nil, 1},
		"lost reply":  {status.Error(codes.Unavailable, "connection reset"), nil, 0},
		"explicit ID": {status.Error(codes.NotFound, "dropped"), []WriteOption{WithExpectedID(cachedCollectionID)}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var isReplaced atomic.Bool
			var successorWriteCount atomic.Int64
			c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
				switch write, isWrite := request.(*veclogv1.DeleteRequest); {
				case !isWrite:
					return &veclogv1.Collection{Id: successorID}, nil
				case !isReplaced.Swap(true):
					return nil, test.firstFailure
				case write.ExpectedId == cachedCollectionID:
					return nil, status.Error(codes.NotFound, "dropped")
				}
				successorWriteCount.Add(1)
				return &veclogv1.WriteResponse{}, nil
			})
			_, err := c.Delete(t.Context(), "photos", []string{"a"}, test.options...)
			require.Equal(t, test.expectedWriteCount, successorWriteCount.Load())
			if test.expectedWriteCount == 0 {
				require.ErrorIs(t, err, ErrNotFound)
				_, err = c.Delete(t.Context(), "photos", []string{"a"})
			}
			require.NoError(t, err)
		})
	}
}

func TestRetryAgeIncludesSuspension(t *testing.T) {
	var attemptCount, retryAgeMillis atomic.Int64
	c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
		if attemptCount.Add(1) == 1 {
			return nil, status.Error(codes.Unavailable, "connection reset")
		}
		retryAgeMillis.Store(int64(request.(*veclogv1.DeleteRequest).Producer.RetryAgeMs))
		return &veclogv1.WriteResponse{}, nil
	})
	c.readClocks = func() clock.Instant { return clock.Instant{Wall: time.Duration(attemptCount.Load()) * time.Hour} }
	_, err := c.Delete(t.Context(), "photos", []string{"a"})
	require.NoError(t, err)
	require.Equal(t, limits.MaxRetryAge.Milliseconds(), retryAgeMillis.Load())
}
