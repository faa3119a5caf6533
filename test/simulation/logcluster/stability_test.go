//go:build !race

package logcluster

import (
	"flag"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

var (
	stabilitySeedCount = flag.Int("stability-seeds", 1, "number of seeds of each scenario of TestStability; with one, it logs the trace")
	loadScale          = flag.Float64("scale", 0.25, "load of TestStability, as a fraction of the production load")
)

// A run has up to 600 MB of live heap, and the parallel scenarios each start a run for every core.
const maxConcurrentRunCount, stabilityMemoryLimit = 12, 12 << 30

func TestStability(t *testing.T) {
	previousPercent, previousLimit := debug.SetGCPercent(400), debug.SetMemoryLimit(stabilityMemoryLimit)
	t.Cleanup(func() {
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	})
	runSlots := make(chan struct{}, min(maxConcurrentRunCount, runtime.GOMAXPROCS(0)))
	for _, scenario := range StabilityScenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			run := func(seed uint64, trace func(string)) (time.Duration, error) {
				runSlots <- struct{}{}
				defer func() { <-runSlots }()
				if *stabilitySeedCount == 1 {
					trace = func(line string) { t.Log(line) }
				}
				lag, err := scenario.Run(*loadScale, seed, trace)
				if err != nil {
					t.Error(err)
				}
				return lag, nil
			}
			var maxLag time.Duration
			require.NoError(t, harness.RunSeeds(*firstSeed, *stabilitySeedCount, run, func(lag time.Duration) { maxLag = max(maxLag, lag) }))
			t.Logf("the longest findable lag is %s", maxLag)
		})
	}
}

func getStabilityScenario(name string) StabilityScenario {
	return StabilityScenarios[slices.IndexFunc(StabilityScenarios, func(s StabilityScenario) bool { return s.Name == name })]
}

// In seed 3, the fullest node's latency rises first (journal/bugs/resignation-at-overload-start.md).
func TestOverloadEndsWithoutARelapse(t *testing.T) {
	t.Parallel()
	_, err := getStabilityScenario("twofold overload").Run(0.25, 3, nil)
	require.NoError(t, err)
}

// In seed 101, one follower has lost the resigned leader, and the other still receives its appends (journal/bugs/log-resigned-leader-appends.md).
func TestQueuedAppendsOfAResignedLeaderDelayNoElection(t *testing.T) {
	t.Parallel()
	_, err := getStabilityScenario("slow link with lost packets").Run(0.25, 101, nil)
	require.NoError(t, err)
}

// In seed 6, the slow node's commits stay just below the threshold, and its link holds back the peers' reports (journal/bugs/stability-open-cases.md).
func TestSlowNodeResignsAlthoughItsPeersReportsAreLate(t *testing.T) {
	t.Parallel()
	_, err := getStabilityScenario("slow link with lost packets").Run(0.25, 6, nil)
	require.NoError(t, err)
}
