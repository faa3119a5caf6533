// A run is single-threaded, so the race detector would only slow it down.
//go:build !race

package logcluster

import (
	"flag"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "first seed of TestSimulation, and the seed of TestReplay")
	scheduleCount = flag.Int("schedules", 2000, "number of seeds that TestSimulation runs")
)

// The seeds are fixed, because a random range can miss a rare branch.
func TestSimulation(t *testing.T) { runSeedsFrom(t, *firstSeed).BranchCounts.CheckAllReached(t) }

func TestRandomSeeds(t *testing.T) { runSeedsFrom(t, harness.DrawFirstSeed()) }

func runSeedsFrom(t *testing.T, first uint64) Result {
	// The live heap is a few megabytes, so the default would collect continuously.
	defer debug.SetGCPercent(debug.SetGCPercent(2000))
	var total Result
	require.NoError(t, harness.RunSeeds(first, *scheduleCount, Run, total.Add), "to see the trace: go test ./test/simulation/logcluster -v -run TestReplay -seed SEED")
	t.Logf("%d seeds from %d: %d faults, %d acknowledgements, %d confirmed heads; convergence took at most %s",
		*scheduleCount, first, total.FaultCount, total.AcknowledgedCount, total.HeadCount, total.MaxConvergenceTime)
	return total
}

func TestPinnedSeeds(t *testing.T) { harness.CheckPinnedSeeds(t, Run) }

func TestReplay(t *testing.T) { harness.CheckReplay(t, *firstSeed, Run) }
