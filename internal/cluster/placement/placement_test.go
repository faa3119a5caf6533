package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestNewCollectionIsBalancedWithoutMoves(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 5, 7, 12} {
		m := newModel(t, nodeCount, 1, 256)
		m.runUntilStable()
		m.requireBalanced(1)
		require.Zero(t, m.logMoveCount+m.queryMoveCount)
	}
}

func TestCollectionWaitsForEnoughLogNodes(t *testing.T) {
	require.False(t, newModel(t, 2, 1, 4).runRound())
}

func TestSuccessorsOfALeaderAlternate(t *testing.T) {
	m := newModel(t, 3, 1, 12)
	m.runUntilStable()
	pairs := m.countByGroup(func(group *metapb.GroupPlacement) []string { return []string{group.Nodes[0] + group.Nodes[1]} })
	require.Len(t, pairs, 6)
}

func TestAddedNodeReceivesItsShareAndNothingElseMoves(t *testing.T) {
	for _, size := range []struct {
		nodeCount  int
		shardCount uint32
	}{{3, 256}, {99, 4096}} {
		m := newModel(t, size.nodeCount, 1, size.shardCount)
		m.runUntilStable()
		m.addNode(Node{Zone: "0"})
		m.runUntilStable()
		m.requireBalanced(2)
		added := m.LogNodes[size.nodeCount].Name
		require.InEpsilon(t, m.getLoads()["log"][added], m.logMoveCount, 0.1)
		require.InEpsilon(t, m.getLoads()["query"][added], m.queryMoveCount, 0.1)
	}
}

func TestSmallCollectionsSpreadOverAllNodes(t *testing.T) {
	m := newModel(t, 3, 1, 1, 1, 1, 1, 1, 1, 1, 1)
	m.runUntilStable()
	m.addNode(Node{Zone: "0"})
	m.runUntilStable()
	m.requireBalanced(0)
}

func TestLoadFollowsCapacity(t *testing.T) {
	m := newModel(t, 6, 1, 256)
	m.addNode(Node{Zone: "0", Capacity: 2})
	m.runUntilStable()
	for kind, loads := range m.getLoads() {
		require.InDelta(t, 2*loads["n000"], loads["n006"], 3, kind)
	}
}

func TestReplicasLeaveADeadNodeButNotASuspectOne(t *testing.T) {
	m := newModel(t, 4, 1, 256)
	m.runUntilStable()
	m.LogNodes[0].Liveness = Suspect
	require.False(t, m.runRound())

	m.LogNodes[0].Liveness = Dead
	m.runRound()
	require.Zero(t, m.getLoads()["flush"]["n000"])
	m.runUntilStable()
	require.Zero(t, CountAssignments(m.Placements)["n000"])
	m.requireBalanced(1)
}

func TestLogMoveEndsOnlyWhenTheLeaderReportsIt(t *testing.T) {
	m := newModel(t, 4, 1, 1)
	m.QueryNodes, m.FlushNodes = nil, nil
	m.runUntilStable()
	m.LogNodes[0].Draining = true
	m.runRound()
	for _, report := range []*metapb.GroupReport{
		nil,
		{Voters: []string{"n000", "n001", "n002"}, Learners: []string{"n003"}},
		{Voters: []string{"n000", "n001", "n002", "n003"}},
	} {
		m.GroupReports = map[Replica]*metapb.GroupReport{{1, 0, "n001"}: report}
		m.runRound()
		require.Equal(t, 1, CountAssignments(m.Placements)["n000"])
	}
	m.runUntilStable()
	require.Zero(t, CountAssignments(m.Placements)["n000"])
}

func TestPlacementConvergesAfterAnyHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount := rapid.IntRange(1, 4).Draw(t, "zone_count")
		shardCounts := rapid.SliceOfN(rapid.Uint32Range(1, 24), 1, 3).Draw(t, "shard_counts")
		m := newModel(t, rapid.IntRange(3, 7).Draw(t, "node_count"), zoneCount, shardCounts...)
		m.policy.MaxMovesPerNode = rapid.IntRange(1, 4).Draw(t, "max_moves")
		drawNode := func(t *rapid.T) *Node { return &m.LogNodes[rapid.IntRange(0, len(m.LogNodes)-1).Draw(t, "node")] }
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				m.addNode(Node{Zone: fmt.Sprint(rapid.IntRange(0, zoneCount-1).Draw(t, "zone")), Capacity: rapid.IntRange(1, 3).Draw(t, "capacity")})
			},
			"liveness": func(t *rapid.T) {
				node := drawNode(t)
				node.Liveness = rapid.SampledFrom([]Liveness{Live, Suspect, Dead}).Draw(t, "liveness")
				node.IsDown = node.Liveness == Dead || node.Liveness == Suspect && rapid.Bool().Draw(t, "is_down")
			},
			"drain":    func(t *rapid.T) { drawNode(t).Draining = rapid.Bool().Draw(t, "draining") },
			"replicas": func(t *rapid.T) { m.policy.QueryReplicaCount = rapid.IntRange(1, 3).Draw(t, "query_replicas") },
			"index": func(t *rapid.T) {
				m.Indexes[rapid.Uint64Range(1, 3).Draw(t, "collection")] = rapid.SampledFrom([]*metapb.Index{{}, {}, nil}).Draw(t, "index")
			},
			"report": func(*rapid.T) { m.collectReports() },
			"":       func(*rapid.T) { m.runRound() },
		})

		var remaining []string
		for index := range m.LogNodes {
			node := &m.LogNodes[index]
			node.Liveness, node.IsDown, node.Draining = Live, false, node.Draining && index >= 3
			if !node.Draining {
				remaining = append(remaining, node.Name)
			}
		}
		m.runUntilStable()
		for name := range CountAssignments(m.Placements) {
			require.Contains(t, remaining, name)
		}
		for _, placement := range m.Placements {
			logMoveCount, queryMoveCount := CountMoves(placement)
			require.Zero(t, logMoveCount+queryMoveCount)
			for index, shard := range placement.Shards {
				require.Len(t, shard.QueryNodes, m.policy.QueryReplicaCount)
				require.True(t, placement.Mirrors == nil || slices.ContainsFunc(placement.Mirrors.Groups, func(group *metapb.MirrorGroup) bool {
					return len(subtractNames(shard.QueryNodes, group.Nodes)) == 0
				}), "shard %d is on %v, and the groups are %v", index, shard.QueryNodes, placement.Mirrors)
				for _, names := range [][]string{shard.QueryNodes, placement.Groups[index].Nodes} {
					require.Equal(t, min(len(names), m.countZones(remaining)), m.countZones(names), names)
				}
			}
		}
	})
}

func (m *model) countZones(names []string) int {
	zones := map[string]bool{}
	for _, name := range names {
		zones[m.getNode(name).Zone] = true
	}
	return len(zones)
}

func BenchmarkPlanWith100NodesPerRoleAnd4096Shards(b *testing.B) {
	m := newModel(b, 100, 3, 4096)
	m.runUntilStable()
	for b.Loop() {
		Plan(m.State, m.policy)
	}
}

func TestMoveWaitsForTheTextIndexOfItsTargetWhileItsSourceHasOne(t *testing.T) {
	checkMoveWaitsForIndex(t, func(state *State, hasIndex map[Replica]bool) { state.ShardsWithTextIndex = hasIndex })
}

func TestMoveWaitsForTheTermsOfItsTargetWhileItsSourceHasThem(t *testing.T) {
	checkMoveWaitsForIndex(t, func(state *State, hasIndex map[Replica]bool) { state.ShardsWithTerms = hasIndex })
}

func checkMoveWaitsForIndex(t *testing.T, setIndexes func(*State, map[Replica]bool)) {
	for _, testCase := range []struct{ sourceHasIndex, targetHasIndex, isComplete bool }{{true, false, false}, {true, true, true}, {false, false, true}} {
		m := newModel(t, 3, 1, 32)
		m.runUntilStable()
		m.addNode(Node{Zone: "0"})
		m.Placements[1] = Plan(m.State, m.policy)[1]
		index := slices.IndexFunc(m.Placements[1].Shards, func(shard *metapb.ShardPlacement) bool { return shard.QueryMove != nil })
		move := m.Placements[1].Shards[index].QueryMove
		source, target := Replica{1, uint32(index), move.Source}, Replica{1, uint32(index), move.Target}
		m.ReadyShards = map[Replica]bool{source: true, target: true}
		setIndexes(&m.State, map[Replica]bool{source: testCase.sourceHasIndex, target: testCase.targetHasIndex})
		if next := Plan(m.State, m.policy)[1]; next != nil {
			m.Placements[1] = next
		}
		require.Equal(t, testCase.isComplete, slices.Contains(m.Placements[1].Shards[index].QueryNodes, target.Node), testCase)
	}
}

func TestMoveToANodeThatCannotBuildListsBlocksNothing(t *testing.T) {
	m := newModel(t, 3, 1, 32)
	m.runUntilStable()
	m.addNode(Node{Zone: "0"})
	const failed = "n003"
	canBuildLists := false
	// planMoves returns the number of moves by source and target, once no other move can complete.
	planMoves := func() (counts map[[2]string]int) {
		for range maxRoundCount {
			m.ReadyShards, m.ShardsWithLists, counts = map[Replica]bool{}, map[Replica]bool{}, map[[2]string]int{}
			for index, shard := range m.Placements[1].Shards {
				for _, name := range slices.Concat(shard.QueryNodes, shard.LoadingQueryNodes) {
					replica, isLive := Replica{1, uint32(index), name}, m.getNode(name).Liveness == Live
					m.ReadyShards[replica], m.ShardsWithLists[replica] = isLive, isLive && (name != failed || canBuildLists)
				}
				if move := shard.QueryMove; move != nil {
					counts[[2]string{move.Source, move.Target}]++
				}
			}
			next := Plan(m.State, m.policy)[1]
			if next == nil {
				return counts
			}
			m.Placements[1] = next
		}
		require.FailNow(t, "the placement keeps changing")
		return nil
	}
	countShards := func(name string) (count int) {
		for _, shard := range m.Placements[1].Shards {
			if slices.Contains(shard.QueryNodes, name) {
				count++
			}
		}
		return count
	}
	require.NotEmpty(t, planMoves())
	m.FailedIndexes = map[NodeIndex]bool{{1, failed}: true}
	require.Empty(t, planMoves(), "rebalancing is canceled")

	m.QueryNodes[0].Draining = true
	require.Empty(t, planMoves(), "a drain prefers the other nodes")
	require.Zero(t, countShards("n000")+countShards(failed))

	m.QueryNodes[1].Draining = true
	require.Equal(t, map[[2]string]int{{"n001", failed}: m.policy.MaxMovesPerNode}, planMoves(), "a drain without another target waits")
	for _, shard := range m.Placements[1].Shards {
		require.Equal(t, shard.QueryMove != nil, shard.QueryMove.GetHasFailedTarget(), "the drain call can tell that it is blocked")
	}
	require.Equal(t, 32, countShards("n001"), "no shard leaves its lists")

	m.QueryNodes[2].Liveness = Dead
	planMoves()
	require.Zero(t, countShards("n002"), "a repair displaces the waiting moves")
	require.Equal(t, 32, countShards("n001"))

	m.QueryNodes[2].Liveness, m.FailedIndexes, canBuildLists = Live, nil, true
	require.Empty(t, planMoves())
	require.Zero(t, countShards("n001"), "the drain ends once its target can build the lists")
}

func TestNewLogGroupsAreNeverPlacedOnDrainingNodes(t *testing.T) {
	state := State{
		LogNodes:    []Node{{Name: "a"}, {Name: "b"}, {Name: "c", Draining: true}},
		Collections: map[uint64]*metapb.Collection{1: {Id: 1, ShardCount: 1, LogGroupCount: 1}},
	}
	policy := Policy{LogReplicaCount: 3, QueryReplicaCount: 1, MaxMovesPerNode: 1}
	require.Empty(t, Plan(state, policy))
	state.LogNodes = append(state.LogNodes, Node{Name: "d", Liveness: Dead})
	require.ElementsMatch(t, []string{"a", "b", "d"}, Plan(state, policy)[1].Groups[0].Nodes)
}

func TestRecoveringNodeIsATargetOfRepairsButNotOfRebalancing(t *testing.T) {
	m := newModel(t, 3, 1, 64)
	m.runUntilStable()
	m.addNode(Node{Zone: "0", IsRecovering: true})
	require.False(t, m.runRound())
	m.LogNodes[0].Draining = true
	m.runUntilStable()
	require.Zero(t, CountAssignments(m.Placements)[m.LogNodes[0].Name])
}

func TestFlushMovesOfARoundGrowWithTheShardCount(t *testing.T) {
	for shardCount, expectedCount := range map[int]int{256: 8, 4 * shardsPerMoveLimit: 32} {
		m := newModel(t, 3, 1, slices.Repeat([]uint32{8}, shardCount/8)...)
		m.runUntilStable()
		m.addNode(Node{Zone: "0"})
		m.runRound()
		counts := m.countByShard(func(shard *metapb.ShardPlacement) []string { return []string{shard.FlushNode} })
		require.Equal(t, expectedCount, counts[m.FlushNodes[3].Name])
	}
}
