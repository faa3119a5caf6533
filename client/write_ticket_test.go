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
)

func TestTicketIsRefreshed(t *testing.T) {
	var sent atomic.Pointer[veclogv1.DeleteRequest]
	c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
		sent.Store(request.(*veclogv1.DeleteRequest))
		return &veclogv1.WriteResponse{}, nil
	})
	var now clock.Instant
	c.readClocks = func() clock.Instant { return now }
	sendAfter := func(delay time.Duration) *veclogv1.DeleteRequest {
		now.Monotonic += delay
		_, err := c.Delete(t.Context(), "photos", []string{"a"})
		require.NoError(t, err)
		return sent.Load()
	}
	require.True(t, sendAfter(0).Producer.HasNoAbandonedWrites)
	now.Wall += 30 * time.Second
	require.EqualValues(t, 2000, sendAfter(2*time.Second).WriteTicket.HeldMs, "a step of the wall clock must not extend the ticket")
	require.Zero(t, sendAfter(ticketRefreshAge).WriteTicket.HeldMs)
}

func TestDeleteByFilterDoesNotDenyAnEarlierAttempt(t *testing.T) {
	for lastCode, expectedCode := range map[codes.Code]codes.Code{codes.InvalidArgument: codes.FailedPrecondition, codes.ResourceExhausted: codes.Unavailable} {
		var attemptCount atomic.Int64
		c := connectToFakeGateway(t, func(context.Context, any) (any, error) {
			if attemptCount.Add(1) == 1 {
				return nil, status.Error(codes.Unavailable, "reply lost")
			}
			return nil, newRetryableError(lastCode, time.Hour, &veclogv1.ErrorDetail{})
		})
		for _, expected := range []codes.Code{expectedCode, lastCode} {
			_, err := c.DeleteByFilter(t.Context(), "photos", "true", WithExpectedID(cachedCollectionID))
			require.Equal(t, expected, status.Code(err))
		}
	}
}

func TestMissedFenceFailsNoWriteAndIsRepeated(t *testing.T) {
	var failure atomic.Pointer[veclogv1.ErrorDetail]
	var hasFence atomic.Bool
	c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
		hasFence.Store(!request.(*veclogv1.DeleteRequest).Producer.HasNoAbandonedWrites)
		if detail := failure.Swap(nil); detail != nil {
			return nil, newRetryableError(codes.Unavailable, 0, detail)
		}
		return &veclogv1.WriteResponse{}, nil
	})
	sendsFence := func(detail *veclogv1.ErrorDetail) bool {
		failure.Store(detail)
		result, err := c.Delete(t.Context(), "photos", []string{"a"}, WithoutRetries())
		require.Equal(t, len(detail.GetUnknownRows()) > 0, err != nil, "%v", err)
		require.Equal(t, detail.GetPosition(), result.Position)
		return hasFence.Load()
	}
	require.False(t, sendsFence(&veclogv1.ErrorDetail{UnknownRows: []uint32{0}}))
	require.True(t, sendsFence(&veclogv1.ErrorDetail{IsFenceMissing: true, Position: encodeToken(1, 5)}))
	require.False(t, sendsFence(nil), "every write would wait for the unavailable log group")
	c.producer.addTarget("photos", cachedCollectionID).fenceRetryTime.Store(new(time.Now()))
	require.True(t, sendsFence(nil))
	require.False(t, sendsFence(nil))
}

func TestWriteWithRequestIDContinuesOnAnOlderGateway(t *testing.T) {
	for _, hasFilter := range []bool{false, true} {
		var isFenced atomic.Bool
		c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
			switch request := request.(*veclogv1.DeleteRequest); {
			case request.Producer.GetSequence() == 1 && request.RequestId == "":
				return nil, status.Error(codes.Internal, "reply lost")
			case request.RequestId == "":
				isFenced.Store(request.Producer.LowestPendingSequence > 1)
			case request.Producer != nil:
				return nil, status.Error(codes.InvalidArgument, `request_id: value is "1", expected none because producer is set`)
			}
			return &veclogv1.WriteResponse{}, nil
		})
		c.acceptsProducerWithRequestID.Store(true)
		_, err := c.Delete(t.Context(), "photos", []string{"a"})
		require.Error(t, err)
		if hasFilter {
			_, err = c.DeleteByFilter(t.Context(), "photos", "true", WithRequestID("1"), WithExpectedID(cachedCollectionID))
		} else {
			_, err = c.Delete(t.Context(), "photos", []string{"a"}, WithRequestID("1"))
		}
		require.NoError(t, err)
		require.True(t, isFenced.Load(), "a write without a producer must follow a fence of the abandoned write")
		require.False(t, c.maySendProducer("2"))
	}
}
