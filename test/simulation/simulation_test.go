// A run is single-threaded, so the race detector would only slow it down.
//go:build !race

package simulation

import (
	"flag"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "first seed of TestSimulation, and the seed of TestReplay")
	handoffCount = flag.Int64("handoffs", 20_000, "handoffs after which TestSimulation stops")
)

// Seeds run in parallel batches, so that the set of seeds does not depend on scheduling.
const seedBatchSize = 128

// The seeds are fixed, because a random range can miss a rare branch.
func TestSimulation(t *testing.T) { runSeedsFrom(t, *firstSeed).BranchCounts.CheckAllReached(t) }

func TestRandomSeeds(t *testing.T) { runSeedsFrom(t, harness.DrawFirstSeed()) }

func runSeedsFrom(t *testing.T, first uint64) Result {
	// The live heap is a few megabytes, so the default would collect continuously.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var total Result
	seed := first
	for ; total.HandoffCount < *handoffCount; seed += seedBatchSize {
		require.NoError(t, harness.RunSeeds(seed, seedBatchSize, Run, total.Add), "to see the trace: go test ./test/simulation -v -run TestReplay -seed SEED")
	}
	t.Logf("seeds %d to %d: %d handoffs, %d commits, %d view checks, %d indexed searches", first, seed-1, total.HandoffCount, total.CommitCount, total.ViewCount, total.SearchCount)
	return total
}

func TestPinnedSeeds(t *testing.T) { harness.CheckPinnedSeeds(t, Run) }

func TestReplay(t *testing.T) { harness.CheckReplay(t, *firstSeed, Run) }
