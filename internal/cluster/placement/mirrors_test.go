package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// createIndex adds the index to a placed collection, as a user does.
func (m *model) createIndex() {
	m.runUntilStable()
	m.Indexes[1] = &metapb.Index{}
	m.runUntilStable()
}

func (m *model) countReplicaSets() int {
	return len(m.countByShard(func(shard *metapb.ShardPlacement) []string {
		return []string{strings.Join(slices.Sorted(slices.Values(shard.QueryNodes)), ",")}
	}))
}

// requirePairs allows one group of three, which has three replica sets.
func (m *model) requirePairs(nodeCount int) {
	require.Equal(m.t, nodeCount/2+2*(nodeCount%2), m.countReplicaSets(), "%d nodes", nodeCount)
	loads := slices.Collect(maps.Values(m.getLoads()["query"]))
	require.Len(m.t, loads, nodeCount)
	require.LessOrEqual(m.t, slices.Max(loads)-slices.Min(loads), 2, "loads: %v", loads)
}

func TestIndexedCollectionMovesToPairs(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		for _, nodeCount := range []int{3, 4, 6, 7, 8, 9, 16, 33} {
			m := newModel(t, nodeCount, zoneCount, 256)
			m.createIndex()
			m.requirePairs(nodeCount)
			t.Logf("%d nodes in %d zones: %d of 512 replicas moved", nodeCount, zoneCount, m.queryMoveCount)
		}
	}
}

func TestMembershipChangeMovesFewMirroredReplicas(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		const nodeCount = 18
		m := newModel(t, nodeCount, zoneCount, 1024)
		m.createIndex()
		requireMoves := func(change string, liveNodeCount, maxNodeLoads int) {
			m.queryMoveCount = 0
			m.runUntilStable()
			m.requirePairs(liveNodeCount)
			nodeLoad := 2048 / liveNodeCount
			t.Logf("%d zones, %s: %d moves, and a node holds %d replicas", zoneCount, change, m.queryMoveCount, nodeLoad)
			require.LessOrEqual(t, m.queryMoveCount, maxNodeLoads*nodeLoad, change)
		}
		m.QueryNodes[5].Liveness = Suspect
		require.False(t, m.runRound())
		m.QueryNodes[5].Liveness = Dead
		requireMoves("death", nodeCount-1, 3)
		m.QueryNodes[5].Liveness = Live
		requireMoves("return", nodeCount, 3)
		m.addNode(Node{Zone: "0"})
		requireMoves("addition", nodeCount+1, 3)
		m.addNode(Node{Zone: fmt.Sprint(1 % zoneCount)})
		requireMoves("second addition", nodeCount+2, 3)
	}
}

func TestMirrorGroupsFollowZonesAndCapacities(t *testing.T) {
	for _, test := range []struct {
		// Each word is the zone and capacity of a node.
		nodes            string
		replicaCount     int
		expectedLoads    []int
		expectedSetCount int
	}{
		{"a2 a1 a2 a1", 2, []int{160, 80, 160, 80}, 2},
		{"a2 a2 b1 b1 b1 b1", 2, []int{120, 120, 60, 60, 60, 60}, 4},
		{"a1 a1 a4 a1 a1", 2, []int{60, 60, 240, 60, 60}, 4},
		{"a1 a1 a1 b1", 2, []int{80, 80, 80, 240}, 3},
		{"a16 a15 a14 a15", 2, []int{124, 120, 116, 120}, 2},
		{"a1 a1 b1 b1 c1 c1", 3, []int{120, 120, 120, 120, 120, 120}, 2},
	} {
		m := newModel(t, 0, 1, 240)
		m.policy.QueryReplicaCount = test.replicaCount
		for word := range strings.FieldsSeq(test.nodes) {
			var node Node
			_, err := fmt.Sscanf(word, "%1s%d", &node.Zone, &node.Capacity)
			require.NoError(t, err)
			m.addNode(node)
		}
		m.createIndex()
		require.Equal(t, test.expectedSetCount, m.countReplicaSets(), test.nodes)
		for index, expected := range test.expectedLoads {
			require.InDelta(t, expected, m.getLoads()["query"][m.QueryNodes[index].Name], 5, "node %d of %s", index, test.nodes)
		}
	}
}

func BenchmarkFormMirrorGroupsOf100Nodes(b *testing.B) {
	m := newModel(b, 100, 3, 4096)
	m.runUntilStable()
	m.Indexes[1] = &metapb.Index{}
	for b.Loop() {
		Plan(m.State, m.policy)
	}
}
