package lognode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

// placeGroup replaces the nodes of the collection's only group.
func (c *testCluster) placeGroup(collection *metapb.Collection, nodes ...*testNode) {
	state, err := c.meta.Catalog.Sync(c.newContext())
	require.NoError(c.t, err)
	placement := state.Placements[collection.Id].CloneVT()
	placement.Groups[0].Nodes = nil
	for _, n := range nodes {
		placement.Groups[0].Nodes = append(placement.Groups[0].Nodes, n.name)
	}
	c.meta.PutPlacement(c.t, collection.Id, placement)
	connection, err := c.clientRuntime.Connections.Get(c.clientRuntime.GetIdentity(nodes[0].name), c.getAddress(nodes[0]))
	require.NoError(c.t, err)
	c.waitUntil("the preferred leader reports the new voters", func() bool {
		report, err := metapb.NewReplicaReporterClient(connection).GetReplicaReport(c.t.Context(), &metapb.GetReplicaReportRequest{CollectionId: collection.Id})
		require.NoError(c.t, err)
		return len(report.Groups) == 1 && len(report.Groups[0].Learners) == 0 &&
			slices.Equal(slices.Sorted(slices.Values(report.Groups[0].Voters)), slices.Sorted(slices.Values(placement.Groups[0].Nodes)))
	})
}

func TestGroupMovesUnderLoadAndBack(t *testing.T) {
	c := startTestCluster(t, 5, nil)
	collection := c.createCollection(2, 1)
	load := c.startWorkload(collection)
	initialVoter, absent := c.nodes[0], c.nodes[1]
	c.killNode(absent)
	c.placeGroup(collection, c.nodes[3], c.nodes[4], c.nodes[2])
	c.startNode(absent)
	c.waitUntilReady(absent)
	for _, removed := range []*testNode{initialVoter, absent} {
		c.waitUntil(removed.name+" deletes its replica", func() bool { return c.getMetric(removed, "veclog_log_replicas") == 0 })
	}

	c.stopNode(initialVoter)
	c.startNode(initialVoter)
	c.waitUntilReady(initialVoter)
	require.Zero(t, c.getMetric(initialVoter, "veclog_log_replicas"), "a removed initial voter must not create the group again")
	c.placeGroup(collection, initialVoter, c.nodes[4], c.nodes[2])
	load.verifyHistory()
}

// extendShutdownTimeouts keeps the probe interval. A false suspicion of the followers, like the end of
// shutdownTransferTimeout, would let the leader exit.
func extendShutdownTimeouts(config *Config) {
	config.probesPerTimeout *= int(testTimeout / config.FailureTimeout)
	config.FailureTimeout, config.shutdownTransferTimeout = testTimeout, testTimeout
}

// startShutdownCluster keeps the WALs in memory, so that no other program's disk writes delay a transfer.
func startShutdownCluster(t *testing.T) *testCluster {
	c := startTestCluster(t, 0, extendShutdownTimeouts)
	c.startNodesOnFileSystems(crashfs.New(), crashfs.New(), crashfs.New())
	return c
}

// requirePromptExit requires that n, whose shutdown has begun, transfers its group within the default shutdownTransferTimeout,
// and then exits. It counts ticks, so that a pause of the whole process adds little.
func (c *testCluster) requirePromptExit(n *testNode) {
	ticker := time.NewTicker(group.TickInterval)
	defer ticker.Stop()
	requireWithin := func(timeout time.Duration, description string, condition func() bool) {
		for tickCount := timeout / group.TickInterval; !condition(); tickCount-- {
			require.Positive(c.t, tickCount, "timed out after %s waiting until %s", timeout, description)
			<-ticker.C
		}
	}
	requireWithin(DefaultConfig().shutdownTransferTimeout, "the node leads no group", func() bool { return c.getMetric(n, "veclog_log_led_groups") == 0 })
	requireWithin(2*metadataWriteTimeout, "the node has exited", func() bool { return len(n.result) > 0 })
}

func TestStoppingNodeTransfersLeadership(t *testing.T) {
	c := startShutdownCluster(t)
	collection := c.createCollection(1, 1)
	load := c.startWorkload(collection)
	c.placeGroup(collection, c.nodes[1], c.nodes[2], c.nodes[0])
	leader := c.nodes[1]
	leader.cancel()
	c.requirePromptExit(leader)
	load.verifyHistory()
}

func TestStoppingNodeWaitsForASuccessor(t *testing.T) {
	c := startShutdownCluster(t)
	collection := c.createCollection(1, 1)
	load := c.startWorkload(collection)
	leader, followers := c.nodes[0], c.nodes[1:]
	c.placeGroup(collection, c.nodes...)
	for _, follower := range followers {
		follower.runtime.Faults.SetRules(faults.Rule{Point: wal.FaultPointSync, Action: faults.Hang})
	}
	// The followers fall behind and stop accepting leadership, until some time into the leadership transfers.
	time.Sleep(5*group.TickInterval + testFailureTimeout/2)
	leader.cancel()
	time.Sleep(group.TickInterval)
	for _, follower := range followers {
		follower.runtime.Faults.SetRules()
	}
	c.requirePromptExit(leader)
	load.verifyHistory()
}

// With the configuration from before the removal, the two survivors would be only half of four voters.
func TestMovedGroupElectsAfterRestartWithoutItsLeader(t *testing.T) {
	c := startTestCluster(t, 4, func(config *Config) { config.RetentionTime = time.Hour })
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "a"))
	leader, removed, survivors := c.nodes[0], c.nodes[2], []*testNode{c.nodes[1], c.nodes[3]}
	c.placeGroup(collection, leader, survivors[0], survivors[1])
	c.waitUntil("the removed replica is deleted", func() bool { return c.getMetric(removed, "veclog_log_replicas") == 0 })
	for _, n := range append(slices.Clone(survivors), leader) {
		c.killNode(n)
	}
	for _, n := range survivors {
		c.startNode(n)
	}
	require.EqualValues(t, 2, c.appendWrite(collection, newWrite(0, "b")))
}
