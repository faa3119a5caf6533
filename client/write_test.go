package client

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func TestRetryRepeatsSequenceAfterServerDelay(t *testing.T) {
	const retryDelay = 100 * time.Millisecond
	producers := make(chan *veclogv1.Producer, 3)
	c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
		if producers <- request.(*veclogv1.DeleteRequest).Producer; len(producers) == 1 {
			return nil, newRetryableError(codes.ResourceExhausted, retryDelay, &veclogv1.ErrorDetail{RefusedRows: []uint32{0}})
		}
		return &veclogv1.WriteResponse{}, nil
	})
	for range 2 {
		_, err := c.Delete(t.Context(), "photos", []string{"a"})
		require.NoError(t, err)
	}
	first, retry, next := <-producers, <-producers, <-producers
	require.Equal(t, first.Id, next.Id)
	require.Equal(t, []uint64{1, 1, 2}, []uint64{first.Sequence, retry.Sequence, next.Sequence})
	require.Equal(t, []uint64{1, 1, 2}, []uint64{first.LowestPendingSequence, retry.LowestPendingSequence, next.LowestPendingSequence})
	require.GreaterOrEqual(t, int64(retry.RetryAgeMs), retryDelay.Milliseconds())
}

func TestRowOutcomesCoverAllAttempts(t *testing.T) {
	position := encodeToken(1, 7)
	newFailure := func(refusedRows, unknownRows []uint32, position string) error {
		return newRetryableError(codes.Unavailable, 0, &veclogv1.ErrorDetail{RefusedRows: refusedRows, UnknownRows: unknownRows, Position: position})
	}
	allRefused := newFailure([]uint32{0, 1, 2}, nil, "")
	mixed := newFailure([]uint32{0}, []uint32{1}, position)
	connectionLost := status.Error(codes.Unavailable, "connection reset")
	for name, test := range map[string]struct {
		attempts []error
		expected Error
	}{
		"refusals only":                    {[]error{allRefused, allRefused}, Error{RefusedRows: []int{0, 1, 2}}},
		"refusal after a lost reply":       {[]error{connectionLost, allRefused}, Error{UnknownRows: []int{0, 1, 2}}},
		"refusal after a partial write":    {[]error{mixed, allRefused}, Error{RefusedRows: []int{0}, UnknownRows: []int{1}, Position: position}},
		"lost reply after a partial write": {[]error{mixed, connectionLost}, Error{UnknownRows: []int{0, 1}, Position: position}},
		"unlisted rows without a position": {[]error{newFailure([]uint32{0}, nil, "")}, Error{RefusedRows: []int{0}, UnknownRows: []int{1, 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := deleteWithFailures(t, append(test.attempts, status.Error(codes.PermissionDenied, "key revoked"))...)
			test.expected.Code, test.expected.Message = codes.PermissionDenied, "key revoked"
			require.Equal(t, &test.expected, requireClientError(t, err))
			require.ErrorIs(t, err, ErrAccessDenied)
		})
	}
	t.Run("partial writes that cover all rows succeed", func(t *testing.T) {
		result, err := deleteWithFailures(t, mixed, newFailure(nil, []uint32{2}, encodeToken(1, 0, 9)))
		require.NoError(t, err)
		require.Equal(t, encodeToken(1, 7, 9), result.Position)
		require.Len(t, result.ShardPositions, 2)
	})
}

func deleteWithFailures(t *testing.T, failures ...error) (WriteResult, error) {
	var attemptCount atomic.Int64
	c := connectToFakeGateway(t, func(context.Context, any) (any, error) { return nil, failures[attemptCount.Add(1)-1] })
	return c.Delete(t.Context(), "photos", []string{"a", "b", "c"})
}

func TestWriteThatWasNeverSentIsRefused(t *testing.T) {
	// The listener never completes the HTTP/2 handshake, so no stream is opened.
	c := newTestClient(t, Config{Addresses: []string{listenOnLoopback(t).Addr().String()}, Timeout: 100 * time.Millisecond})
	_, err := c.Delete(t.Context(), "photos", []string{"a"})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Equal(t, []int{0}, requireClientError(t, err).RefusedRows)
	require.ErrorIs(t, c.Ping(t.Context()), ErrUnavailable)
}

func TestCanceledWriteIsUnknown(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	c := connectToFakeGateway(t, func(ctx context.Context, _ any) (any, error) {
		cancel()
		<-ctx.Done()
		return nil, ctx.Err()
	})
	_, err := c.Delete(ctx, "photos", []string{"a"})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, []int{0}, requireClientError(t, err).UnknownRows)
}

func TestRefusalIsReturnedWhenRetryIsImpossible(t *testing.T) {
	for retryDelay, options := range map[time.Duration][]WriteOption{time.Millisecond: {WithoutRetries()}, time.Hour: nil} {
		var attemptCount atomic.Int64
		c := connectToFakeGateway(t, func(context.Context, any) (any, error) {
			attemptCount.Add(1)
			return nil, newRetryableError(codes.ResourceExhausted, retryDelay, &veclogv1.ErrorDetail{RefusedRows: []uint32{0}})
		})
		_, err := c.Delete(t.Context(), "photos", []string{"a"}, options...)
		expected := &Error{Code: codes.ResourceExhausted, Message: "injected", Retryable: true, RetryDelay: retryDelay, RefusedRows: []int{0}}
		require.Equal(t, expected, requireClientError(t, err))
		require.EqualValues(t, 1, attemptCount.Load())
	}
}

func TestVectorsOfUnequalLengthAreNotPacked(t *testing.T) {
	// Packed, these would pass as two valid vectors of dimension 2.
	request, failure := new(insertEncoder).encodeRequest("photos", []Row{{Key: "a", Vector: []float32{1}}, {Key: "b", Vector: []float32{2, 3, 4}}})
	require.Nil(t, failure)
	require.Nil(t, request.PackedVectors)
	require.Equal(t, []float32{2, 3, 4}, request.Rows[1].Vector)
}

func TestAttributeEncoding(t *testing.T) {
	encoded, err := attributes.FromMap(map[string]any{"tags": []string{"a"}, "width": 1 << 53, "ratio": json.Number("1e300"), "safe": true})
	require.NoError(t, err)
	require.Equal(t, map[string]any{"tags": []string{"a"}, "width": float64(1 << 53), "ratio": 1e300, "safe": true}, attributes.ToMap(encoded))
	for _, value := range []any{json.Number("-9223372036854775809"), json.Number("123456789012345678901234567890")} {
		_, failure := new(insertEncoder).encodeRequest("photos", []Row{{}, {Attributes: map[string]any{"id": value}}})
		require.ErrorContains(t, failure, `rows[1].attributes["id"]: integer`)
	}
}
