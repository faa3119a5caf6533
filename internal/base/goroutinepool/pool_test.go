package goroutinepool

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// synctest.Test fails if a goroutine outlives the context.
func TestPoolRunsAllTasksAtOnceAndKeepsFewGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(t.Context())
		for _, taskCount := range []int{3, 3, 10 * defaultMaxIdleCount} {
			var started sync.WaitGroup
			started.Add(taskCount)
			for range taskCount {
				pool.Go(func() {
					started.Done()
					started.Wait()
				})
			}
			synctest.Wait()
			require.EqualValues(t, min(taskCount, defaultMaxIdleCount), pool.idleCount.Load())
		}
	})
}
