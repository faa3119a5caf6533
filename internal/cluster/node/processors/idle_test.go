package processors

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkersTakeOnlyIdleCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const machineCoreCount, turnTime = 10, 10 * time.Millisecond
		var workerTime, otherTime atomic.Int64
		start := time.Now()
		limiter := newIdleLimiter(machineCoreCount, func() coreUsage {
			busyTime := time.Duration(workerTime.Load() + otherTime.Load())
			return coreUsage{time.Now(), time.Duration(workerTime.Load()), machineCoreCount*time.Since(start) - busyTime, machineCoreCount}
		})
		ctx, cancel := context.WithCancel(t.Context())
		var workers sync.WaitGroup
		for range 2 * machineCoreCount {
			workers.Go(func() {
				for release, err := limiter.acquireCore(ctx); err == nil; release, err = limiter.acquireCore(ctx) {
					time.Sleep(turnTime)
					workerTime.Add(int64(turnTime))
					release()
				}
			})
		}
		measureWorkerCores := func(otherCores int) float64 {
			before := workerTime.Load()
			for range 2 * time.Second / turnTime {
				time.Sleep(turnTime)
				otherTime.Add(int64(otherCores) * int64(turnTime))
			}
			return float64(workerTime.Load()-before) / float64(2*time.Second)
		}
		for _, step := range []struct {
			otherCores    int
			expectedCores float64
		}{{0, 9}, {3, 4.5}, {9, 0.5}, {1, 7.5}} {
			measureWorkerCores(step.otherCores)
			measureWorkerCores(step.otherCores)
			require.InDelta(t, step.expectedCores, measureWorkerCores(step.otherCores), 0.25, "beside %d busy cores", step.otherCores)
		}
		cancel()
		workers.Wait()
	})
}
