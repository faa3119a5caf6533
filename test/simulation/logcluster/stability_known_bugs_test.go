//go:build !race

package logcluster

import (
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// TestKnownInstabilities expects each scenario to miss a target in one of 20 seeds. Any change of the log shifts
// the seeds that do, so the search begins at the last known one (journal/bugs/stability-open-cases.md).
func TestKnownInstabilities(t *testing.T) {
	const scale, seedCount = 0.25, 20
	previous := debug.SetGCPercent(400)
	t.Cleanup(func() { debug.SetGCPercent(previous) })
	for _, c := range []struct {
		scenario  StabilityScenario
		firstSeed uint64
	}{
		{getStabilityScenario("zone cut"), 43},
		{StabilityScenario{"zone cut beside a late node", []int{6}, 0.77, false, buildFaultRun((*stabilityRun).cutZoneBesideLateNode, maxFaultLag, 0, 30*time.Second)}, 17},
		{StabilityScenario{"zone cut with frequent seals", []int{6}, 0.77, false, buildFaultRun((*stabilityRun).cutZoneWithFrequentSeals, maxFaultLag, 0, 30*time.Second)}, 1},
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

func (r *stabilityRun) cutZoneBesideLateNode() {
	r.delayNode()
	r.cutZone()
}

// cutZoneWithFrequentSeals adds a seal every 3 s, which lets the returning query nodes skip their backlog before their zone's followers have caught up.
func (r *stabilityRun) cutZoneWithFrequentSeals() {
	for _, c := range r.consumers {
		if c.isQueryNode {
			c.repeatHandler(100*time.Millisecond, c.skipToCheckpoints)
		} else {
			c.repeatHandler(3*time.Second, c.seal)
		}
	}
	r.cutZone()
}

// skipToCheckpoints subscribes again after each checkpoint that is ahead of the consumer, as a query node does that has loaded the segments.
func (c *loadConsumer) skipToCheckpoints() {
	for index := range c.subscriptions {
		if s, checkpoint := &c.subscriptions[index], c.shards[index].manifest.Checkpoint; s.call != nil && s.position < checkpoint {
			c.sendRequest(s.call, &logpb.SubscribeRequest{CanceledSubscriptionIds: []uint64{s.id}})
			s.call, s.position = nil, checkpoint
		}
	}
}
