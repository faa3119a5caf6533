package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

func TestPlanBalancesLeadersAndReplacesADeadFlushOwner(t *testing.T) {
	policy := Policy{LogReplicaCount: 3, QueryReplicaCount: 2}
	nodes := []Node{{"a", true}, {"b", true}, {"c", true}}
	state := State{LogNodes: nodes, QueryNodes: nodes, FlushNodes: nodes, Collections: map[uint64]*metapb.Collection{1: {ShardCount: 6, LogGroupCount: 6}}}
	state.Placements = Plan(state, policy)
	leaderCounts := map[string]int{}
	for _, group := range state.Placements[1].Groups {
		leaderCounts[group.Nodes[0]]++
	}
	require.Equal(t, []int{2, 2, 2}, slices.Collect(maps.Values(leaderCounts)))
	require.Empty(t, Plan(state, policy))

	nodes[0].Live = false
	require.Equal(t, []string{"b", "b", "c", "c", "b", "c"}, listFlushNodes(Plan(state, policy)[1]))
}
