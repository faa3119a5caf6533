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
		time.Sleep(time.Second)
		var err error
		latency, err = s.runJob(ctx, Class{}, 500*time.Microsecond)
		require.NoError(s.t, err)
	})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, latency, 3*minTimeSlice) })
}
