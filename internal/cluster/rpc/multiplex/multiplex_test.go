package multiplex

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type testResult uint64

func (r testResult) GetId() uint64 { return uint64(r) }

func TestEachCallEndsWithItsResultAnErrorOrUnsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := New[string, testResult](5)
		startCall := func(ctx context.Context) *Call[string, testResult] {
			call := &Call[string, testResult]{}
			go calls.RunCall(ctx, call)
			synctest.Wait()
			return call
		}
		ctx, cancel := context.WithCancel(t.Context())
		answered, abandoned, failed := startCall(t.Context()), startCall(ctx), startCall(t.Context())
		abandonedUnsent, closedUnsent, overLimit := startCall(ctx), startCall(t.Context()), startCall(t.Context())
		require.True(t, calls.WaitForWork())
		require.Equal(t, []*Call[string, testResult]{answered, abandoned, failed}, calls.TakeBatch(3).Calls)
		cancel()
		synctest.Wait()
		batch := calls.TakeBatch(0)
		require.Equal(t, []uint64{abandoned.ID}, batch.AbandonedIDs)
		require.Equal(t, 2, batch.InFlightCount)

		calls.Close()
		require.False(t, calls.WaitForWork())
		calls.DeliverResults([]testResult{testResult(abandoned.ID), testResult(answered.ID), 99})
		calls.Fail(io.EOF)
		late := startCall(t.Context())
		require.Equal(t, testResult(answered.ID), answered.Result)
		require.NoError(t, answered.Err)
		require.Zero(t, abandoned.Result)
		require.Equal(t, codes.Canceled, status.Code(abandoned.Err))
		require.ErrorIs(t, failed.Err, io.EOF)
		for _, call := range []*Call[string, testResult]{abandonedUnsent, closedUnsent, overLimit, late} {
			require.False(t, call.IsSent)
		}
	})
}
