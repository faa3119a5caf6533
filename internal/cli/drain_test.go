package cli

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestDrainPrintsTheProblemsOnlyWhileItMakesNoProgress(t *testing.T) {
	getStatus := func(context.Context) (*veclogv1.GetStatusResponse, error) {
		return &veclogv1.GetStatusResponse{Problems: []string{"there is no log leader"}}, nil
	}
	for moveDuration, expectedCount := range map[time.Duration]int{drainStallDuration / 2: 0, 3 * drainStallDuration / 2: 4} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			startTime := time.Now()
			drainNode := func(context.Context, string) (int, error) { return 4 - int(time.Since(startTime)/moveDuration), nil }
			require.NoError(t, waitUntilDrained(t.Context(), drainNode, getStatus, "log-0", &output))
			require.Equal(t, expectedCount, strings.Count(output.String(), "Problem: there is no log leader"), output.String())
		})
	}
}
