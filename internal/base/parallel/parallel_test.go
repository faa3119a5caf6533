package parallel

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/panics"
)

func TestBatchesCoverEveryIndexOnce(t *testing.T) {
	for _, workers := range []Workers{{}, {Count: 3}, {Prepare: func() {}}, {Count: 50, Prepare: func() {}}} {
		for _, count := range []int{0, 1, 7, 100} {
			callCounts := make([]int, count)
			require.NoError(t, workers.RunBatches(t.Context(), count, 7, func(start, end int) error {
				for index := start; index < end; index++ {
					callCounts[index]++
				}
				return nil
			}))
			require.Equal(t, slices.Repeat([]int{1}, count), callCounts)
		}
	}
}

func TestEveryWorkerIsPrepared(t *testing.T) {
	var preparedCount, callCount atomic.Int32
	Workers{Count: 4, Prepare: func() { preparedCount.Add(1) }}.Run(func() { callCount.Add(1) })
	require.Equal(t, [2]int32{4, 4}, [2]int32{preparedCount.Load(), callCount.Load()})
}

func TestErrorOrCancellationStopsTheWork(t *testing.T) {
	expected, callCount := errors.New("failure"), 0
	fail := func(int) error {
		callCount++
		return expected
	}
	require.ErrorIs(t, Workers{}.RunEach(t.Context(), 10, fail), expected)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, Workers{}.RunEach(ctx, 10, fail), context.Canceled)
	require.Equal(t, 1, callCount)
}

func TestPanicOfAWorkerContinuesOnTheCaller(t *testing.T) {
	// With Prepare, the caller takes no part in the work.
	caught := panics.Catch(func() { Workers{Count: 3, Prepare: func() {}}.Run(func() { panic("bug") }) })
	require.Equal(t, "bug", caught.Value)
	require.Contains(t, string(caught.Stack), "TestPanicOfAWorkerContinuesOnTheCaller.func1.2")
}
