//go:build !race

package logcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

func TestSimulationWithFences(t *testing.T) {
	var total Result
	require.NoError(t, harness.RunSeeds(*firstSeed, *scheduleCount/2, RunWithFences, total.Add))
	require.Positive(t, total.FencedCount)
	require.Positive(t, total.AcknowledgedCount)
	t.Logf("%d faults, %d acknowledged writes, %d fenced attempts", total.FaultCount, total.AcknowledgedCount, total.FencedCount)
}
