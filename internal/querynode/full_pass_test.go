package querynode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
)

func TestFullPassIsRefusedOnlyBehindOneThatHasWaitedLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newFullPassLimiter(1, 100)
		busy, other := &collectionIndexSet{fullPassSlot: make(chan struct{}, 1)}, &collectionIndexSet{fullPassSlot: make(chan struct{}, 1)}
		results := make(chan error, 10)
		startRead := func(indexes *collectionIndexSet, isRefusable bool) {
			go func() {
				_, err := limiter.waitForSlot(t.Context(), indexes, nil, false, isRefusable)
				results <- err
			}()
			synctest.Wait()
		}
		startRead(busy, true)
		require.NoError(t, <-results)
		time.Sleep(time.Minute)
		startRead(busy, true)
		startRead(busy, true)
		time.Sleep(scheduler.MaxCostlyWait + time.Millisecond)
		startRead(busy, false)
		require.Empty(t, results)

		startRead(busy, true)
		require.Equal(t, errCostlySearchRefused, <-results)
		startRead(other, true)
		require.NoError(t, <-results)
		for range 3 {
			<-busy.fullPassSlot
			require.NoError(t, <-results)
		}
		require.Zero(t, limiter.waitStartTimes.Len())
	})
}
