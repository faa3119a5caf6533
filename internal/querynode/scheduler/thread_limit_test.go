package scheduler

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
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
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, latency, 3*minTimeSlice) })
}
