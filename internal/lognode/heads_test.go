package lognode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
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
	// A single node has no election, which would outdate both versions.
	c := startTestCluster(t, 1, nil)
	written, idle := c.createCollection(1, 1), c.createCollection(1, 1)
	for range 50 {
		versions := []logclient.HeadVersions{c.readConfirmedVersions(written), c.readConfirmedVersions(idle)}
		c.appendWrite(written, newWrite(0, "a"))
		require.Equal(t, []bool{false, true}, c.client.ConfirmHeads(c.newContext(), versions))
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
