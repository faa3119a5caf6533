package scheduler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// jobStream is an open-loop load of equal jobs, and its outcome.
type jobStream struct {
	interval, cost time.Duration

	mutex                     sync.Mutex
	latencies                 []time.Duration
	refusedCount, failedCount int
}

// offerJobs runs streams in one class for duration, with a timeout of 5 s, and waits for their jobs.
func (s *simulation) offerJobs(duration time.Duration, streams ...*jobStream) {
	s.step = time.Millisecond
	for _, stream := range streams {
		s.jobs.Go(func() {
			for range duration / stream.interval {
				time.Sleep(stream.interval)
				s.jobs.Go(func() {
					ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
					defer cancel()
					latency, err := s.runJob(ctx, Class{}, stream.cost)
					stream.mutex.Lock()
					defer stream.mutex.Unlock()
					switch {
					case errors.Is(err, ErrOverloaded):
						stream.refusedCount++
					case err != nil || ctx.Err() != nil:
						stream.failedCount++
					default:
						stream.latencies = append(stream.latencies, latency)
					}
				})
			}
		})
	}
	s.jobs.Wait()
}

func TestExcessOfCostlyJobsIsRefusedAndTheOthersFinish(t *testing.T) {
	runSimulation(t, 2, func(s *simulation) {
		s.areJobsRefusable = true
		// The cheap and medium jobs take 0.7 cores, and the costly ones would take 4.
		cheap := &jobStream{interval: 2 * time.Millisecond, cost: time.Millisecond}
		medium := &jobStream{interval: 50 * time.Millisecond, cost: 10 * time.Millisecond}
		costly := &jobStream{interval: 100 * time.Millisecond, cost: 400 * time.Millisecond}
		s.offerJobs(6*time.Second, cheap, medium, costly)
		require.Zero(t, cheap.refusedCount+cheap.failedCount+medium.refusedCount+medium.failedCount)
		require.Less(t, slices.Max(cheap.latencies), 20*time.Millisecond)
		require.Less(t, slices.Max(medium.latencies), 100*time.Millisecond)
		require.Zero(t, costly.failedCount)
		require.Greater(t, len(costly.latencies), 15)
		require.Less(t, slices.Max(costly.latencies), 3*time.Second)
	})
}

func TestCostlyJobsAreNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		areJobsRefusable bool
		cheapJobInterval time.Duration
		costlyInterval   time.Duration
	}{
		"without IsRefusable":    {false, 5 * time.Millisecond, 50 * time.Millisecond},
		"while cores suffice":    {true, 5 * time.Millisecond, 150 * time.Millisecond},
		"if they are a majority": {true, 100 * time.Millisecond, 50 * time.Millisecond},
	} {
		runSimulation(t, 2, func(s *simulation) {
			s.areJobsRefusable = test.areJobsRefusable
			costly := &jobStream{interval: test.costlyInterval, cost: 200 * time.Millisecond}
			s.offerJobs(2*time.Second, costly, &jobStream{interval: test.cheapJobInterval, cost: time.Millisecond})
			require.Len(t, costly.latencies, int(2*time.Second/test.costlyInterval), name)
		})
	}
}

func TestBurstOfCostlyJobsIsRefusedOnlyBeyondTheThreadLimit(t *testing.T) {
	for jobCount, expectedCount := range map[int]int64{20: 20, 2 * maxPreemptedJobCount: maxPreemptedJobCount} {
		runSimulation(t, 2, func(s *simulation) {
			s.areJobsRefusable, s.cheapShare, s.step = true, 100, minTimeSlice/yieldCheckInterval
			s.startJobs(s.t.Context(), jobCount, Class{}, 50*time.Millisecond)
			s.jobs.Wait()
			require.LessOrEqual(t, expectedCount, s.completedCount.Load())
			require.LessOrEqual(t, s.completedCount.Load(), expectedCount+2)
		})
	}
}

func TestDeclaredJobYieldsToCheapOnesFromItsStart(t *testing.T) {
	runSimulation(t, 1, func(s *simulation) {
		s.startJobs(s.t.Context(), 200, Class{}, time.Millisecond)
		job := s.StartJob(s.t.Context(), Class{Kind: 1})
		job.DeclareCostly()
		require.NoError(t, job.Run(func(core *Core) { s.compute(s.t.Context(), core, firstLevelRunTime) }))
		require.GreaterOrEqual(t, job.Finish().WaitTime, costlyLevelCost*(firstLevelRunTime-minTimeSlice))
	})
}
