package lognode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

func (c *testCluster) isConfirmed(versions logclient.HeadVersions) bool {
	return c.client.ConfirmHeads(c.newContext(), []logclient.HeadVersions{versions})[0]
}

// readConfirmedVersions returns versions of shard 0 that have been confirmed once.
func (c *testCluster) readConfirmedVersions(collection *metapb.Collection) (versions logclient.HeadVersions) {
	c.waitUntil("unchanged heads are confirmed", func() bool {
		versions = logclient.HeadVersions{}
		request := logclient.HeadsRequest{Shards: []uint32{0}, Versions: versions, OnHead: func(uint32, uint64) {}}
		require.NoError(c.t, c.client.ReadHeads(c.newContext(), collection, request))
		return c.isConfirmed(versions)
	})
	return versions
}

func TestAcknowledgedWriteOutdatesOnlyItsCollectionsVersion(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	written, idle := c.createCollection(1, 1), c.createCollection(1, 1)
	for range 50 {
		versions := []logclient.HeadVersions{c.readConfirmedVersions(written), c.readConfirmedVersions(idle)}
		c.appendWrite(written, newWrite(0, "a"))
		isConfirmed := c.client.ConfirmHeads(c.newContext(), versions)
		require.False(t, isConfirmed[0])
		// Only an election, which a loaded machine can cause, outdates the other version.
		require.True(t, isConfirmed[1] || !versions[1].Matches(c.readConfirmedVersions(idle)) || c.isConfirmed(versions[1]))
	}
}

func TestIsolatedOrRestartedLeaderConfirmsNoHeads(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(1, 1)
	versions := c.readConfirmedVersions(collection)
	for _, n := range c.nodes {
		if versions[n.name] == nil {
			continue
		}
		c.isolateNode(n)
		require.False(t, c.isConfirmed(versions), "the leader cannot know that it still leads")
		c.killNode(n)
		c.appendWrite(collection, newWrite(0, "a"))
		c.startNode(n)
		c.waitUntil("the preferred leader returns", func() bool { return c.findLeader(collection, 0) == c.nodes[0] })
		require.False(t, c.isConfirmed(versions))
	}
}

func TestIdleGroupsSendFewMessagesAndStillFailOver(t *testing.T) {
	const groupCount = 30
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(groupCount, groupCount)
	c.appendWrite(collection, newWrite(0, "a"))
	// An active group sends a heartbeat on every slow tick.
	messageCount, changeTime := 0.0, time.Now()
	c.waitUntil("the groups skip heartbeats", func() bool {
		if count := c.getMetric(c.nodes[0], "veclog_log_sent_messages_total"); count != messageCount {
			messageCount, changeTime = count, time.Now()
		}
		return time.Since(changeTime) > 2*group.MaintenanceInterval
	})
	c.killNode(c.findLeader(collection, 0))
	for shardIndex := range uint32(groupCount) {
		c.appendWrite(collection, newWrite(shardIndex, "b"))
	}
}
