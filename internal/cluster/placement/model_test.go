package placement

import (
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const maxRoundCount = 2000

// model plays the coordinator and the nodes around Plan, and checks every transition.
type model struct {
	t require.TestingT
	State
	policy                       Policy
	logMoveCount, queryMoveCount int
}

func newModel(t require.TestingT, nodeCount, zoneCount int, shardCounts ...uint32) *model {
	m := &model{t: t, policy: Policy{LogReplicaCount: 3, QueryReplicaCount: 2, MaxMovesPerNode: 8}}
	m.Collections, m.Placements = map[uint64]*metapb.Collection{}, map[uint64]*metapb.Placement{}
	m.Indexes = map[uint64]*metapb.Index{}
	for index := range nodeCount {
		m.addNode(Node{Zone: fmt.Sprint(index % zoneCount)})
	}
	for index, shardCount := range shardCounts {
		m.Collections[uint64(index+1)] = &metapb.Collection{ShardCount: shardCount, LogGroupCount: shardCount}
	}
	return m
}

// addNode adds a node to all three roles, which share one slice.
func (m *model) addNode(node Node) {
	node.Name = fmt.Sprintf("n%03d", len(m.LogNodes))
	m.LogNodes = append(m.LogNodes, node)
	m.QueryNodes, m.FlushNodes = m.LogNodes, m.LogNodes
}

func (m *model) getNode(name string) Node {
	return m.LogNodes[slices.IndexFunc(m.LogNodes, func(node Node) bool { return node.Name == name })]
}

// collectReports makes every live node report that its replicas have caught up.
func (m *model) collectReports() {
	m.ReadyShards, m.GroupReports = map[Replica]bool{}, map[Replica]*metapb.GroupReport{}
	for id, placement := range m.Placements {
		for index, group := range placement.Groups {
			if group.Move != nil && m.getNode(group.Move.Target).Liveness == Live {
				m.GroupReports[Replica{id, uint32(index), group.Nodes[0]}] = &metapb.GroupReport{Voters: group.Nodes}
			}
		}
		for index, shard := range placement.Shards {
			for _, name := range slices.Concat(shard.QueryNodes, shard.LoadingQueryNodes) {
				m.ReadyShards[Replica{id, uint32(index), name}] = m.getNode(name).Liveness == Live
			}
		}
	}
}

func (m *model) runRound() (changed bool) {
	changes := Plan(m.State, m.policy)
	for id, next := range changes {
		if previous := m.Placements[id]; previous != nil {
			m.checkTransition(id, previous, next)
		}
	}
	maps.Copy(m.Placements, changes)
	m.ReadyShards, m.GroupReports = nil, nil
	for _, targets := range []map[string]int{
		m.countByGroup(func(group *metapb.GroupPlacement) []string { return applyMove(nil, group.Move) }),
		m.countByShard((*metapb.ShardPlacement).GetLoadingQueryNodes),
	} {
		for name, moveCount := range targets {
			require.LessOrEqual(m.t, moveCount, m.policy.MaxMovesPerNode, name)
		}
	}
	return len(changes) > 0
}

func (m *model) checkTransition(id uint64, previous, next *metapb.Placement) {
	for index, group := range next.Groups {
		require.Equal(m.t, previous.Groups[index].InitialNodes, group.InitialNodes)
		require.Len(m.t, slices.Compact(slices.Sorted(slices.Values(group.Nodes))), m.policy.LogReplicaCount)
		added := subtractNames(group.Nodes, previous.Groups[index].Nodes)
		require.LessOrEqual(m.t, len(added), 1)
		m.logMoveCount += len(added)
	}
	for index, shard := range next.Shards {
		isReady := func(name string) bool { return m.ReadyShards[Replica{id, uint32(index), name}] }
		for _, name := range subtractNames(shard.QueryNodes, previous.Shards[index].QueryNodes) {
			require.True(m.t, isReady(name), "%s serves shard %d before it is ready", name, index)
			m.queryMoveCount++
		}
		if len(subtractNames(previous.Shards[index].QueryNodes, shard.QueryNodes)) > 0 {
			require.True(m.t, slices.ContainsFunc(shard.QueryNodes, isReady), "shard %d lost a replica and has no ready one", index)
		}
	}
}

func (m *model) runUntilStable() {
	for range maxRoundCount {
		if m.collectReports(); !m.runRound() {
			return
		}
	}
	require.Fail(m.t, "placement keeps changing")
	m.t.FailNow()
}

func (m *model) countByGroup(listNames func(*metapb.GroupPlacement) []string) map[string]int {
	return countNames(m.Placements, (*metapb.Placement).GetGroups, listNames)
}

func (m *model) countByShard(listNames func(*metapb.ShardPlacement) []string) map[string]int {
	return countNames(m.Placements, (*metapb.Placement).GetShards, listNames)
}

// getLoads returns the loads by node name for each kind of assignment.
func (m *model) getLoads() map[string]map[string]int {
	return map[string]map[string]int{
		"log":    m.countByGroup((*metapb.GroupPlacement).GetNodes),
		"leader": m.countByGroup(func(group *metapb.GroupPlacement) []string { return group.Nodes[:1] }),
		"query":  m.countByShard((*metapb.ShardPlacement).GetQueryNodes),
		"flush":  m.countByShard(func(shard *metapb.ShardPlacement) []string { return []string{shard.FlushNode} }),
	}
}

func (m *model) requireBalanced(maxDifference int) {
	for kind, loadsByName := range m.getLoads() {
		var loads []int
		for _, node := range m.LogNodes {
			if node.Liveness == Live && !node.Draining {
				loads = append(loads, loadsByName[node.Name])
			}
		}
		require.LessOrEqual(m.t, slices.Max(loads)-slices.Min(loads), maxDifference, "%s loads: %v", kind, loads)
	}
}

func countNames[T any](placements map[uint64]*metapb.Placement, listItems func(*metapb.Placement) []T, listNames func(T) []string) map[string]int {
	counts := map[string]int{}
	for _, placement := range placements {
		for _, item := range listItems(placement) {
			for _, name := range listNames(item) {
				counts[name]++
			}
		}
	}
	return counts
}

func subtractNames(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}
