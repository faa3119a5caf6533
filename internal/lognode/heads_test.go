package lognode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// isConfirmed counts an error as no confirmation.
func (c *testCluster) isConfirmed(nodeName string, version *logpb.HeadVersion) bool {
	isConfirmed, err := c.client.ConfirmHeads(c.newContext(), nodeName, []*logpb.HeadVersion{version})
	return err == nil && isConfirmed[0]
}

// readConfirmedVersion returns the leader of shard 0, and a version that it has confirmed once.
func (c *testCluster) readConfirmedVersion(collection *metapb.Collection) (leader *testNode, version *logpb.HeadVersion) {
	c.waitUntil("unchanged heads are confirmed", func() bool {
		leader, version = c.findLeader(collection, 0), &logpb.HeadVersion{CollectionId: collection.Id, Groups: []uint32{0}}
		request := &logpb.ReadHeadsRequest{CollectionId: collection.Id, Shards: []uint32{0}}
		err := c.client.ReadNodeHeads(c.newContext(), leader.name, request, func(response *logpb.ReadHeadsResponse) { version.Version = response.Version })
		return err == nil && c.isConfirmed(leader.name, version)
	})
	return leader, version
}

func TestAcknowledgedWriteOutdatesOnlyItsCollectionsVersion(t *testing.T) {
	// A single node has no election, which would outdate both versions.
	c := startTestCluster(t, 1, nil)
	written, idle := c.createCollection(1, 1), c.createCollection(1, 1)
	for range 50 {
		leader, writtenVersion := c.readConfirmedVersion(written)
		_, idleVersion := c.readConfirmedVersion(idle)
		c.appendWrite(written, newWrite(0, "a"))
		isConfirmed, err := c.client.ConfirmHeads(c.newContext(), leader.name, []*logpb.HeadVersion{writtenVersion, idleVersion})
		require.NoError(t, err)
		require.Equal(t, []bool{false, true}, isConfirmed)
	}
}

func TestIsolatedOrRestartedLeaderConfirmsNoHeads(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(1, 1)
	leader, version := c.readConfirmedVersion(collection)
	c.isolateNode(leader)
	require.False(t, c.isConfirmed(leader.name, version), "the leader cannot know that it still leads")
	c.killNode(leader)
	c.appendWrite(collection, newWrite(0, "a"))
	c.startNode(leader)
	c.waitUntil("the preferred leader returns", func() bool { return c.findLeader(collection, 0) == c.nodes[0] })
	require.False(t, c.isConfirmed(leader.name, version))
}
