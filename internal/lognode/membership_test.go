package lognode

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

var modelNodes = []string{"a", "b", "c", "d", "e", "f"}

// groupModel applies the decisions of a leader whose followers all respond.
type groupModel struct {
	members      []memberStatus
	desiredNodes []string
	lastID       uint64
}

func (m *groupModel) addMember(node string, learner bool) {
	m.lastID++
	m.members = append(m.members, memberStatus{Member: &peerpb.Member{ReplicaId: m.lastID, Node: node, Learner: learner}, available: true, caughtUp: !learner})
}

func (m *groupModel) listIntactVoters() (nodes []string) {
	for _, member := range m.members {
		if !member.Learner && !member.lost {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

func (m *groupModel) catchUp(*rapid.T) {
	for index := range m.members {
		m.members[index].caughtUp = true
	}
}

func (m *groupModel) applyDecision(t *rapid.T) {
	leader := m.members[slices.IndexFunc(m.members, func(member memberStatus) bool { return member.isLeader })]
	successor := chooseSuccessor(m.members, m.desiredNodes, !slices.Contains(m.desiredNodes, leader.Node), func(string) time.Duration { return time.Hour })
	if successor != raft.None {
		for index := range m.members {
			m.members[index].isLeader = m.members[index].ReplicaId == successor
		}
		return
	}
	change := planMembershipChange(m.members, m.desiredNodes, func(string) bool { return true })
	if change == nil {
		return
	}
	previousCount := len(m.listIntactVoters())
	switch index := slices.IndexFunc(m.members, func(member memberStatus) bool { return member.Node == change.node }); change.changeType {
	case raftpb.ConfChangeAddLearnerNode:
		require.Negative(t, index, "a node has two replicas")
		m.addMember(change.node, true)
	case raftpb.ConfChangeAddNode:
		require.True(t, m.members[index].caughtUp && !m.members[index].lost)
		m.members[index].Learner = false
	default:
		require.False(t, m.members[index].isLeader)
		m.members = slices.Delete(m.members, index, index+1)
	}
	require.GreaterOrEqual(t, len(m.listIntactVoters()), min(previousCount, 3))
}

func TestMembershipConvergesWithoutLosingVoters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &groupModel{desiredNodes: modelNodes[:3]}
		for _, node := range m.desiredNodes {
			m.addMember(node, false)
		}
		m.members[0].isLeader = true
		t.Repeat(map[string]func(*rapid.T){
			"decide":   m.applyDecision,
			"catch up": m.catchUp,
			"move":     func(t *rapid.T) { m.desiredNodes = rapid.Permutation(modelNodes).Draw(t, "nodes")[:3] },
			"replace disk": func(t *rapid.T) {
				member := &m.members[rapid.IntRange(0, len(m.members)-1).Draw(t, "member")]
				member.lost = !member.isLeader
			},
		})
		for range 30 {
			m.catchUp(t)
			m.applyDecision(t)
		}
		require.ElementsMatch(t, m.desiredNodes, m.listIntactVoters())
		require.Len(t, m.members, 3)
		require.True(t, slices.ContainsFunc(m.members, func(member memberStatus) bool { return member.isLeader && member.Node == m.desiredNodes[0] }))
	})
}

func TestVoterStaysWhileQuorumNeedsIt(t *testing.T) {
	m := &groupModel{desiredNodes: modelNodes[:3]}
	for _, node := range modelNodes[:4] {
		m.addMember(node, false)
	}
	m.members[1].available, m.members[2].available = false, false
	require.Nil(t, planMembershipChange(m.members, m.desiredNodes, nil))
	m.members[1].available = true
	require.Equal(t, &membershipChange{raftpb.ConfChangeRemoveNode, "d"}, planMembershipChange(m.members, m.desiredNodes, nil))
}

// placeGroup replaces the nodes of the collection's only group.
func (c *testCluster) placeGroup(collection *metapb.Collection, nodes ...*testNode) {
	snapshot, err := c.meta.Catalog.Sync(c.newContext())
	require.NoError(c.t, err)
	placement := snapshot.Placements[collection.Id].CloneVT()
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
	founder, absent := c.nodes[0], c.nodes[1]
	c.killNode(absent)
	c.placeGroup(collection, c.nodes[3], c.nodes[4], c.nodes[2])
	c.startNode(absent)
	c.waitUntilReady(absent)
	for _, removed := range []*testNode{founder, absent} {
		c.waitUntil(removed.name+" deletes its replica", func() bool { return c.getMetric(removed, "veclog_log_replicas") == 0 })
	}

	c.stopNode(founder)
	c.startNode(founder)
	c.waitUntilReady(founder)
	require.Zero(t, c.getMetric(founder, "veclog_log_replicas"), "a removed founder must not found the group again")
	c.placeGroup(collection, founder, c.nodes[4], c.nodes[2])
	load.verifyHistory()
}

func TestStoppingNodeTransfersLeadership(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(1, 1)
	load := c.startWorkload(collection)
	c.placeGroup(collection, c.nodes[1], c.nodes[2], c.nodes[0])
	leader := c.nodes[1]
	leader.cancel()
	c.waitUntil("the node leads no group", func() bool { return c.getMetric(leader, "veclog_log_led_groups") == 0 })
	load.verifyHistory()
}

func TestStoppingNodeWaitsForASuccessor(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(1, 1)
	load := c.startWorkload(collection)
	leader, followers := c.nodes[0], c.nodes[1:]
	c.placeGroup(collection, c.nodes...)
	for _, follower := range followers {
		follower.runtime.Faults.SetRules(faults.Rule{Point: wal.FaultPointSync, Action: faults.Hang})
	}
	// The followers fall behind and stop accepting leadership, until some time into the handover.
	time.Sleep(5 * tickInterval)
	leader.cancel()
	time.Sleep(tickInterval)
	for _, follower := range followers {
		follower.runtime.Faults.SetRules()
	}
	c.waitUntil("the node leads no group", func() bool { return c.getMetric(leader, "veclog_log_led_groups") == 0 })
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

func TestRemovedReplicaStaysUntilEveryVoterHasAppliedItsRemoval(t *testing.T) {
	describeReplica := func(replicaID uint64, memberIDs ...uint64) *peerpb.ReplicaDescription {
		membership := &peerpb.Membership{}
		for _, id := range memberIDs {
			membership.Members = append(membership.Members, &peerpb.Member{ReplicaId: id})
		}
		return &peerpb.ReplicaDescription{ReplicaId: replicaID, AppliedIndex: 9, Membership: membership}
	}
	remotes := []*peerpb.ReplicaDescription{describeReplica(2, 2, 3, 4), describeReplica(3, 2, 3, 4), describeReplica(4, 1, 2, 3, 4)}
	require.False(t, isRemovalComplete(1, remotes[:1]))
	require.False(t, isRemovalComplete(1, remotes))
	remotes[2] = describeReplica(4, 2, 3, 4)
	require.True(t, isRemovalComplete(1, remotes))
	require.False(t, isRemovalComplete(buildReplicaID(10, &metapb.LogDisk{}), remotes), "the voters have not applied its addition")
}
