package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// FullWeight is the Node.Weight of a node that is as fast as its Capacity states.
const FullWeight = 4096

// journal/query-capacity.md has the measurements.
const (
	// A shard moves off nodes above minSourceUtilization, to nodes that stay below maxTargetUtilization, and below the
	// source's utilization by minImbalanceRatio. Each move therefore lowers the maximum, and noise cannot reverse it.
	minSourceUtilization, maxTargetUtilization = 0.4, 0.8
	minImbalanceRatio                          = 1.15
	// One step changes a node's shard count by at most a quarter, and a node keeps a quarter of its share.
	maxStepDivisor, minShareDivisor = 4, 4
)

// loadUnit is a mirror group, whose members share their searches, or else one node.
type loadUnit struct {
	nodeNames                    []string
	shardCount, targetShardCount int
	minShardCount                int
	utilizationPerShard          float64
}

func (u *loadUnit) getMaxStep() int { return max(1, u.shardCount/maxStepDivisor) }

func (u *loadUnit) predictUtilization(addedShardCount int) float64 {
	return u.utilizationPerShard * float64(u.targetShardCount+addedShardCount)
}

// ChooseQueryWeights returns the weights at which Plan moves some shards of current from the busiest nodes into spare
// capacity, or nil if none should move. current has no moves, and utilizations were measured under it.
func ChooseQueryWeights(nodes []Node, current *metapb.Placement, utilizations map[string]float64) map[string]int {
	shardCounts, replicaCount, totalCapacity := map[string]int{}, 0, 0
	for _, shard := range current.GetShards() {
		for _, name := range shard.QueryNodes {
			shardCounts[name]++
			replicaCount++
		}
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return shardCounts[node.Name] == 0 })
	for _, node := range nodes {
		totalCapacity += max(node.Capacity, 1)
	}
	// shares holds the shard counts at FullWeight.
	shares := map[string]float64{}
	for _, node := range nodes {
		shares[node.Name] = float64(replicaCount*max(node.Capacity, 1)) / float64(totalCapacity)
	}
	units := listLoadUnits(nodes, current)
	for _, unit := range units {
		unit.minShardCount = unit.shardCount - unit.getMaxStep()
		for _, name := range unit.nodeNames {
			if shares[name] == 0 {
				return nil
			}
			unit.utilizationPerShard += utilizations[name] / float64(len(unit.nodeNames)*unit.shardCount)
			unit.minShardCount = max(unit.minShardCount, int(math.Ceil(shares[name]/minShareDivisor*float64(unit.shardCount)/float64(shardCounts[name]))))
		}
	}
	if !balanceUnits(units, len(current.GetShards())) {
		return nil
	}
	weights := map[string]int{}
	for _, unit := range units {
		for _, name := range unit.nodeNames {
			weights[name] = int(math.Round(FullWeight * float64(shardCounts[name]*unit.targetShardCount) / float64(unit.shardCount) / shares[name]))
		}
	}
	return weights
}

func listLoadUnits(nodes []Node, current *metapb.Placement) (units []*loadUnit) {
	addUnit := func(names ...string) {
		unit := &loadUnit{nodeNames: names}
		for _, shard := range current.Shards {
			if slices.ContainsFunc(shard.QueryNodes, func(name string) bool { return slices.Contains(names, name) }) {
				unit.shardCount++
			}
		}
		if unit.targetShardCount = unit.shardCount; unit.shardCount > 0 {
			units = append(units, unit)
		}
	}
	for _, group := range current.GetMirrors().GetGroups() {
		addUnit(group.Nodes...)
	}
	if current.GetMirrors() == nil {
		for _, node := range nodes {
			addUnit(node.Name)
		}
	}
	return units
}

// balanceUnits treats the whole utilization as proportional to the shards. Part of it is not, so a step never overshoots.
func balanceUnits(units []*loadUnit, maxShardCount int) (isChanged bool) {
	for {
		targets := slices.DeleteFunc(slices.Clone(units), func(unit *loadUnit) bool {
			return unit.targetShardCount == min(maxShardCount, unit.shardCount+unit.getMaxStep())
		})
		if len(targets) == 0 {
			return isChanged
		}
		source := slices.MaxFunc(units, func(x, y *loadUnit) int { return cmp.Compare(x.predictUtilization(0), y.predictUtilization(0)) })
		target := slices.MinFunc(targets, func(x, y *loadUnit) int { return cmp.Compare(x.predictUtilization(1), y.predictUtilization(1)) })
		utilization := source.predictUtilization(0)
		if source.targetShardCount <= source.minShardCount || utilization < minSourceUtilization ||
			target.predictUtilization(1) > min(maxTargetUtilization, utilization/minImbalanceRatio) {
			return isChanged
		}
		source.targetShardCount--
		target.targetShardCount++
		isChanged = true
	}
}

// storeQueryWeights records the weights in the first draft, so that a new coordinator does not move the shards back.
func storeQueryWeights(drafts []draft, nodes []Node) {
	weights := map[string]uint32{}
	for _, node := range nodes {
		if node.Weight != 0 {
			weights[node.Name] = uint32(node.Weight)
		}
	}
	for _, draft := range drafts {
		draft.QueryWeights, weights = weights, nil
	}
}

// ReadQueryWeights returns the weights of the query nodes for which placements were planned.
func ReadQueryWeights(placements map[uint64]*metapb.Placement) map[string]int {
	weights := map[string]int{}
	for _, placement := range placements {
		for name, weight := range placement.QueryWeights {
			weights[name] = int(weight)
		}
	}
	return weights
}
