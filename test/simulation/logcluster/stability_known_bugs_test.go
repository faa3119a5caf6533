//go:build !race

package logcluster

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
)

// TestKnownInstabilities expects each scenario to miss a target in one of 20 seeds. Any change of the log shifts
// the seeds that do, so the search begins at the last known one (journal/stability-open-cases.md).
func TestKnownInstabilities(t *testing.T) {
	const scale, seedCount = 0.25, 20
	previous := debug.SetGCPercent(400)
	t.Cleanup(func() { debug.SetGCPercent(previous) })
	for _, c := range []struct {
		scenario  StabilityScenario
		firstSeed uint64
	}{
		{getStabilityScenario("zone cut"), 8},
		{getStabilityScenario("slow link with lost packets"), 6},
		{StabilityScenario{"late node on full links", []int{3}, 0.8, false, buildFaultRun((*stabilityRun).delayNode, maxFaultLag, 0, slowDuration)}, 2},
		{StabilityScenario{"overload on slow query links", []int{3}, 0.4, false, (*stabilityRun).runQueryLinkOverload}, 1},
	} {
		t.Run(c.scenario.Name, func(t *testing.T) {
			t.Parallel()
			var err error
			for offset := range uint64(seedCount) {
				if _, err = c.scenario.Run(scale, c.firstSeed+offset, nil); err != nil {
					require.ErrorIs(t, err, errMissedTarget)
					break
				}
			}
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
		})
	}
}

// runQueryLinkOverload offers twice the capacity of the query nodes' links, of which the usual load takes 80%.
func (r *stabilityRun) runQueryLinkOverload() {
	const queryReplicaCount = 2
	r.utilization = 0.8
	bytesPerSecond := float64(len(r.shards)*rowBytes) / r.writer.requestInterval.Seconds()
	for _, c := range r.writer.queryNodes {
		r.bandwidth.ingress[c.endpoint].bytesPerSecond = queryReplicaCount * bytesPerSecond / zoneCount / r.utilization
	}
	buildOverloadRun(2, minGoodputFraction)(r)
}
