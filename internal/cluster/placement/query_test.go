package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func (m *model) setDown(names []string, isDown bool) {
	for index := range m.QueryNodes {
		if node := &m.QueryNodes[index]; slices.Contains(names, node.Name) {
			if node.Liveness, node.IsDown = Live, isDown; isDown {
				node.Liveness = Suspect
			}
		}
	}
}

func TestOnlyAShardWithoutReplicasSkipsTheReplacementDelay(t *testing.T) {
	for _, replicaCount := range []int{1, 2} {
		for _, hasIndex := range []bool{false, true} {
			t.Run(fmt.Sprintf("replicas=%d/index=%t", replicaCount, hasIndex), func(t *testing.T) {
				m := newModel(t, 6, 2, 24)
				if m.policy.QueryReplicaCount = replicaCount; hasIndex {
					m.Indexes[1] = &metapb.Index{}
				}
				m.runUntilStable()
				original := m.Placements[1]
				replicas := original.Shards[0].QueryNodes
				m.setDown(replicas[1:], true)
				require.False(t, m.runRound(), "a replica is left")

				m.setDown(replicas, true)
				m.runRound()
				for _, shard := range m.Placements[1].Shards {
					require.Equal(t, len(subtractNames(shard.QueryNodes, replicas)) == 0, shard.QueryMove != nil)
				}
				m.setDown(replicas[:1], false)
				m.runUntilStable()
				require.True(t, original.EqualVT(m.Placements[1]), "the return of a replica cancels the moves")

				m.setDown(replicas, true)
				m.runRound()
				target := m.Placements[1].Shards[0].LoadingQueryNodes
				m.setDown(target, true)
				m.runRound()
				require.Len(t, subtractNames(m.Placements[1].Shards[0].LoadingQueryNodes, target), 1, "a target that is down is replaced")
				m.setDown(target, false)
				m.runUntilStable()
				for _, shard := range m.Placements[1].Shards {
					require.Len(t, shard.QueryNodes, replicaCount)
					require.NotEmpty(t, subtractNames(shard.QueryNodes, replicas))
				}
				m.setDown(replicas, false)
				m.runUntilStable()
				m.requireBalanced(1)
			})
		}
	}
}

func TestMovesAvoidANodeWithAFullDisk(t *testing.T) {
	for _, hasIndex := range []bool{false, true} {
		m := newModel(t, 4, 1, 12)
		if m.policy.QueryReplicaCount = 1; hasIndex {
			m.Indexes[1] = &metapb.Index{}
		}
		m.runUntilStable()
		m.RefusedShards, m.FullNodes, m.ReadyShards = map[Replica]bool{}, map[NodeIndex]bool{}, nil
		// planAndRefuse returns the targets of the moves once the nodes that isFull selects have refused theirs.
		planAndRefuse := func(isFull func(name string) bool) (targets []string) {
			for range 10 {
				maps.Copy(m.Placements, Plan(m.State, m.policy))
				clear(m.RefusedShards)
				targets = nil
				for index, shard := range m.Placements[1].Shards {
					for _, name := range shard.LoadingQueryNodes {
						if targets = append(targets, name); isFull(name) {
							m.RefusedShards[Replica{1, uint32(index), name}], m.FullNodes[NodeIndex{1, name}] = true, true
						}
					}
				}
			}
			require.Empty(t, Plan(m.State, m.policy), "the placement does not alternate")
			return targets
		}
		isAnyNode, spareName := func(string) bool { return true }, m.QueryNodes[3].Name

		m.QueryNodes[0].Weight, m.QueryNodes[1].Weight = FullWeight*2/3, FullWeight*4/3
		require.Empty(t, planAndRefuse(isAnyNode), "a rebalancing is given up")
		require.NotEmpty(t, m.FullNodes)

		clear(m.FullNodes)
		m.setDown([]string{m.QueryNodes[0].Name}, true)
		require.Equal(t, []string{spareName}, slices.Compact(planAndRefuse(func(name string) bool { return name != spareName })))
		require.NotEmpty(t, planAndRefuse(isAnyNode), "a shard without a replica keeps a target, which reports the cause")

		m.setDown([]string{m.QueryNodes[0].Name}, false)
		require.Empty(t, planAndRefuse(isAnyNode))
	}
}

func TestRepairLeavesAMirrorGroupWithoutDiskSpace(t *testing.T) {
	for _, isDrain := range []bool{false, true} {
		m := newModel(t, 7, 1, 42)
		m.Indexes[1] = &metapb.Index{}
		m.runUntilStable()
		source, previousCounts := &m.QueryNodes[0], m.countByShard((*metapb.ShardPlacement).GetQueryNodes)
		if source.Draining = isDrain; !isDrain {
			source.Liveness, source.IsDown = Dead, true
		}
		// Only two nodes have space, so at least one of the three groups has none.
		m.FullNodes = map[NodeIndex]bool{}
		for _, node := range m.QueryNodes[1:5] {
			m.FullNodes[NodeIndex{1, node.Name}] = true
		}
		m.runUntilStable()
		require.NotNil(t, m.Placements[1].Mirrors)
		counts := m.countByShard((*metapb.ShardPlacement).GetQueryNodes)
		require.Zero(t, counts[source.Name])
		for index := range m.FullNodes {
			require.LessOrEqual(t, counts[index.Node], previousCounts[index.Node], index.Node)
		}
	}
}

func TestCollectionWithoutQueryNodesWaitsUntilNoMoreRegister(t *testing.T) {
	m := newModel(t, 8, 1, 64)
	startedNodes := slices.Clone(m.QueryNodes)
	m.QueryNodes = nil
	m.runUntilStable()
	for _, node := range startedNodes {
		node.IsNew = true
		m.QueryNodes = append(m.QueryNodes, node)
		m.runUntilStable()
		require.Empty(t, m.countByShard((*metapb.ShardPlacement).GetQueryNodes))
	}
	m.Collections[2] = &metapb.Collection{ShardCount: 8, LogGroupCount: 8}
	m.runRound()
	require.Len(t, m.Placements[2].Shards[0].QueryNodes, 2, "a new collection is empty, so it does not wait")

	m.QueryNodes = startedNodes
	maps.Copy(m.Placements, Plan(m.State, m.policy))
	require.False(t, m.runRound(), "the first placement needs no move")
	m.requireBalanced(1)
}
