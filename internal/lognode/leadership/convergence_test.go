package leadership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

var modelNodes = []string{"a", "b", "c", "d", "e", "f"}

// groupModel applies the decisions of a leader whose followers all respond.
type groupModel struct {
	members      []membership.Status
	desiredNodes []string
	lastID       uint64
}

func (m *groupModel) addMember(node string, learner bool) {
	m.lastID++
	m.members = append(m.members, membership.Status{Member: &peerpb.Member{ReplicaId: m.lastID, Node: node, Learner: learner}, IsAvailable: true, IsCaughtUp: !learner})
}

func (m *groupModel) listIntactVoters() (nodes []string) {
	for _, member := range m.members {
		if !member.Learner && !member.IsLost {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

func (m *groupModel) catchUp(*rapid.T) {
	for index := range m.members {
		m.members[index].IsCaughtUp = true
	}
}

func (m *groupModel) applyDecision(t *rapid.T) {
	leader := m.members[slices.IndexFunc(m.members, func(member membership.Status) bool { return member.IsLeader })]
	successor := ChooseSuccessor(m.members, m.desiredNodes, !slices.Contains(m.desiredNodes, leader.Node), func(string) time.Duration { return time.Hour })
	if successor != raft.None {
		for index := range m.members {
			m.members[index].IsLeader = m.members[index].ReplicaId == successor
		}
		return
	}
	change := membership.PlanChange(m.members, m.desiredNodes, func(string) bool { return true })
	if change == nil {
		return
	}
	previousCount := len(m.listIntactVoters())
	switch index := slices.IndexFunc(m.members, func(member membership.Status) bool { return member.Node == change.Node }); change.Type {
	case raftpb.ConfChangeAddLearnerNode:
		require.Negative(t, index, "a node has two replicas")
		m.addMember(change.Node, true)
	case raftpb.ConfChangeAddNode:
		require.True(t, m.members[index].IsCaughtUp && !m.members[index].IsLost)
		m.members[index].Learner = false
	default:
		require.False(t, m.members[index].IsLeader)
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
		m.members[0].IsLeader = true
		t.Repeat(map[string]func(*rapid.T){
			"decide":   m.applyDecision,
			"catch up": m.catchUp,
			"move":     func(t *rapid.T) { m.desiredNodes = rapid.Permutation(modelNodes).Draw(t, "nodes")[:3] },
			"replace disk": func(t *rapid.T) {
				member := &m.members[rapid.IntRange(0, len(m.members)-1).Draw(t, "member")]
				member.IsLost = !member.IsLeader
			},
		})
		for range 30 {
			m.catchUp(t)
			m.applyDecision(t)
		}
		require.ElementsMatch(t, m.desiredNodes, m.listIntactVoters())
		require.Len(t, m.members, 3)
		require.True(t, slices.ContainsFunc(m.members, func(member membership.Status) bool { return member.IsLeader && member.Node == m.desiredNodes[0] }))
	})
}

func TestVoterStaysWhileQuorumNeedsIt(t *testing.T) {
	m := &groupModel{desiredNodes: modelNodes[:3]}
	for _, node := range modelNodes[:4] {
		m.addMember(node, false)
	}
	m.members[1].IsAvailable, m.members[2].IsAvailable = false, false
	require.Nil(t, membership.PlanChange(m.members, m.desiredNodes, nil))
	m.members[1].IsAvailable = true
	require.Equal(t, &membership.Change{Type: raftpb.ConfChangeRemoveNode, Node: "d"}, membership.PlanChange(m.members, m.desiredNodes, nil))
}

func TestLeaderYieldsToTheFirstEligibleNodeThatPrecedesIt(t *testing.T) {
	// Replica 1 is on the absent preferred node.
	for leaderIndex, expected := range map[int]uint64{1: raft.None, 2: 2} {
		m := &groupModel{desiredNodes: modelNodes[:3]}
		for _, node := range m.desiredNodes {
			m.addMember(node, false)
		}
		m.members[0].IsAvailable, m.members[leaderIndex].IsLeader = false, true
		require.Equal(t, expected, ChooseSuccessor(m.members, m.desiredNodes, false, func(string) time.Duration { return MinEligibleDuration }))
	}
}
