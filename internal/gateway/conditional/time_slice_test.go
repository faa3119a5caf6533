package conditional

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestOnlyACostlyRequestWaitsForAPermit(t *testing.T) {
	x := &execution{Executor: &Executor{permits: semaphore.NewWeighted(1)}, request: &Request{Rows: []record.Row{{Key: []byte("a")}}}}
	computeRow := func(ctx context.Context) error {
		slice := timeSlice{execution: x}
		defer slice.end()
		_, err := x.request.computeWrite(ctx, []int{0}, nil, &slice)
		return err
	}
	require.True(t, x.permits.TryAcquire(1))
	require.NoError(t, computeRow(t.Context()))

	x.computeTime.Store(int64(maxUnqueuedTime))
	ctx, cancel := context.WithTimeout(t.Context(), 10*sliceDuration)
	defer cancel()
	require.ErrorIs(t, computeRow(ctx), context.DeadlineExceeded)

	x.permits.Release(1)
	require.NoError(t, computeRow(t.Context()))
	require.True(t, x.permits.TryAcquire(1), "the slice has kept its permit")
}
