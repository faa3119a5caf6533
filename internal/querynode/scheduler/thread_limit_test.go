package scheduler

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheapJobRunsBesideManyCostlyJobsOfItsClass(t *testing.T) {
	var latency time.Duration
	runSimulation(t, 2, func(s *simulation) {
		ctx, cancel := context.WithCancel(s.t.Context())
		defer cancel()
		s.startJobs(ctx, 2*maxPreemptedJobCount, Class{}, 200*time.Millisecond)
		time.Sleep(300 * time.Millisecond)
		time.AfterFunc(50*time.Millisecond, cancel)
		// A canceled job has waited too long.
		latency, _ = s.runJob(ctx, Class{}, 500*time.Microsecond)
	})
	require.LessOrEqual(t, latency, 3*minTimeSlice)
}

func TestAbortedJobsCompleteAndRepeatLittleWork(t *testing.T) {
	const coreCount, jobCount = 2, 2 * maxPreemptedJobCount
	for _, cost := range []time.Duration{2 * minTimeSlice, 20 * minTimeSlice} {
		runSimulation(t, coreCount, func(s *simulation) {
			start := time.Now()
			s.startJobs(s.t.Context(), jobCount, Class{}, cost)
			s.jobs.Wait()
			require.EqualValues(t, jobCount, s.completedCount.Load())
			require.Less(t, time.Since(start), jobCount*cost/coreCount*107/100, "cost is %s", cost)
		})
	}
}
