package placement

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestNewGroupsSpreadOverLinksWithEvenLeaders(t *testing.T) {
	const groupsPerNode = 4
	for _, nodeCount := range []int{6, 9, 12, 30} {
		for _, zoneCount := range []int{1, 3} {
			m := newModel(t, nodeCount, zoneCount, uint32(groupsPerNode*nodeCount))
			m.runUntilStable()
			require.Zero(t, m.logMoveCount)
			leaderCounts := m.countByGroup(func(group *metapb.GroupPlacement) []string { return group.Nodes[:1] })
			require.Equal(t, groupsPerNode, slices.Max(slices.Collect(maps.Values(leaderCounts))), "%d nodes", nodeCount)
			links := m.countByGroup(func(group *metapb.GroupPlacement) []string {
				return []string{group.Nodes[0] + group.Nodes[1], group.Nodes[0] + group.Nodes[2]}
			})
			require.GreaterOrEqual(t, len(links), 3*nodeCount, "%d nodes", nodeCount)
		}
	}
}

func TestUnfinishedRepairIsReversedWhenItsSourceReturns(t *testing.T) {
	m := newModel(t, 6, 3, 12)
	m.QueryNodes, m.FlushNodes = nil, nil
	m.runUntilStable()
	m.LogNodes[0].Liveness = Dead
	m.runRound()
	require.Zero(t, m.getLoads()["log"]["n000"])
	m.LogNodes[0].Liveness = Live
	m.runRound()
	for _, group := range m.Placements[1].Groups {
		require.ElementsMatch(t, group.InitialNodes, group.Nodes)
	}
}
