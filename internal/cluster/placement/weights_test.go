package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// weightedCluster has one indexed collection on query nodes of unequal speeds.
type weightedCluster struct {
	state  State
	policy Policy
	// costs holds each node's utilization with an equal share of the shards. A third of it is independent of them.
	costs  map[string]float64
	random *rand.Rand
}

func newWeightedCluster(seed uint64, minCost, maxCost float64) *weightedCluster {
	random := rand.New(rand.NewPCG(seed, 0))
	replicaCount, unitCount := 1+random.IntN(2), 2+random.IntN(12)
	c := &weightedCluster{policy: Policy{LogReplicaCount: 1, QueryReplicaCount: replicaCount, MaxMovesPerNode: 8}, costs: map[string]float64{}, random: random}
	c.state = State{
		LogNodes: []Node{{Name: "log"}}, Placements: map[uint64]*metapb.Placement{}, Indexes: map[uint64]*metapb.Index{1: {}},
		Collections: map[uint64]*metapb.Collection{1: {ShardCount: []uint32{16, 256}[seed%2], LogGroupCount: 1}}, ReadyShards: map[Replica]bool{},
	}
	for index := range replicaCount * unitCount {
		name := fmt.Sprintf("query-%02d", index)
		c.state.QueryNodes, c.costs[name] = append(c.state.QueryNodes, Node{Name: name}), minCost+random.Float64()*(maxCost-minCost)
	}
	c.completeMoves()
	return c
}

func (c *weightedCluster) completeMoves() {
	for changes := Plan(c.state, c.policy); len(changes) > 0; changes = Plan(c.state, c.policy) {
		c.state.Placements = changes
		for index, shard := range changes[1].Shards {
			c.state.ReadyShards[Replica{1, uint32(index), shard.QueryMove.GetTarget()}] = shard.QueryMove != nil
		}
	}
}

// measureUtilizations gives the members of a mirror group the same utilization, with an error of up to noise.
func (c *weightedCluster) measureUtilizations(noise float64) map[string]float64 {
	current, utilizations := c.state.Placements[1], map[string]float64{}
	units := listLoadUnits(c.state.QueryNodes, current)
	for _, unit := range units {
		speed := 0.0
		for _, name := range unit.nodeNames {
			speed += 1 / c.costs[name] / float64(len(unit.nodeNames))
		}
		for _, name := range unit.nodeNames {
			utilizations[name] = (1 + 2*float64(unit.shardCount*len(units))/float64(len(current.Shards))) / 3 / speed * (1 + noise*(2*c.random.Float64()-1))
		}
	}
	return utilizations
}

// runRounds returns the number of rounds that changed the weights, none of which may raise the highest utilization.
func (c *weightedCluster) runRounds(t *testing.T, roundCount int) (stepCount int) {
	for range roundCount {
		weights := ChooseQueryWeights(c.state.QueryNodes, c.state.Placements[1], c.measureUtilizations(0.05))
		if weights == nil {
			continue
		}
		for index, node := range c.state.QueryNodes {
			c.state.QueryNodes[index].Weight = weights[node.Name]
		}
		previous, mirrors := c.getMaxUtilization(), c.state.Placements[1].Mirrors
		c.completeMoves()
		require.LessOrEqual(t, c.getMaxUtilization(), previous)
		require.True(t, mirrors.EqualVT(c.state.Placements[1].Mirrors))
		require.Equal(t, weights, ReadQueryWeights(c.state.Placements))
		stepCount++
	}
	return stepCount
}

func (c *weightedCluster) getMaxUtilization() float64 {
	return slices.Max(slices.Collect(maps.Values(c.measureUtilizations(0))))
}

func TestQueryWeightsConvergeWithoutOscillation(t *testing.T) {
	for seed := range uint64(40) {
		c := newWeightedCluster(seed, 0.7/2.7, 1)
		initial, stepCount := c.getMaxUtilization(), c.runRounds(t, 10)
		early, lateStepCount := c.getMaxUtilization(), c.runRounds(t, 200)
		t.Logf("seed %d: from %.2f to %.2f in %d steps, and to %.2f in %d more", seed, initial, early, stepCount, c.getMaxUtilization(), lateStepCount)
		require.LessOrEqual(t, lateStepCount, 15, "seed %d", seed)
		if len(c.state.Placements[1].Shards) == 256 {
			// The slowest possible node has a utilization of 0.5 with its least share.
			require.Less(t, early, max(0.53, 1.3*slices.Min(slices.Collect(maps.Values(c.measureUtilizations(0))))), "seed %d", seed)
		}
	}
}

func TestQueryWeightsNeedAnImbalanceAndSpareCapacity(t *testing.T) {
	for name, costs := range map[string][2]float64{"idle": {0.05, 0.3}, "equal": {0.6, 0.6}, "no spare capacity": {0.85, 1.5}} {
		for seed := uint64(1); seed < 10; seed += 2 {
			require.Zero(t, newWeightedCluster(seed, costs[0], costs[1]).runRounds(t, 50), "%s, seed %d", name, seed)
		}
	}
}

func TestOneRoundAddsAtMostAQuarterToANodeThatSeemsIdle(t *testing.T) {
	for seed := uint64(1); seed < 20; seed += 2 {
		c := newWeightedCluster(seed, 0.7, 0.7)
		utilizations, idleUnit := c.measureUtilizations(0), listLoadUnits(c.state.QueryNodes, c.state.Placements[1])[0]
		for _, name := range idleUnit.nodeNames {
			utilizations[name] = 0.1
		}
		weight := ChooseQueryWeights(c.state.QueryNodes, c.state.Placements[1], utilizations)[idleUnit.nodeNames[0]]
		require.Greater(t, weight, FullWeight, "seed %d", seed)
		require.LessOrEqual(t, weight, FullWeight*4/3, "seed %d; equal shares are rounded to whole shards", seed)
	}
}
