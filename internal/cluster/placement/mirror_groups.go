package placement

import (
	"cmp"
	"maps"
	"slices"
)

// capacityScale keeps the capacity of a group an integer.
const capacityScale = 60

// mirrorGrouper partitions query nodes into mirror groups. Each shard has all its replicas in one group.
type mirrorGrouper struct {
	replicaCount int
	// requiredZoneCount is the number of zones that a shard's replicas must span.
	requiredZoneCount int
	// sharedShardCounts has the shards that two nodes both hold now, under both orders of the nodes.
	sharedShardCounts map[[2]*loadedNode]int
}

// groupScore sums over groups. Higher is better, and earlier elements decide.
type groupScore [4]int

// formMirrorGroups returns groups of at least replicaCount nodes. It prefers groups that already share sets.
func formMirrorGroups(nodes []*loadedNode, replicaCount int, sets []*replicaSet) [][]*loadedNode {
	g := newMirrorGrouper(nodes, replicaCount)
	for _, set := range sets {
		for _, first := range set.members {
			for _, second := range set.members {
				g.sharedShardCounts[[2]*loadedNode{first, second}]++
			}
		}
	}
	groups := make([][]*loadedNode, len(nodes)/replicaCount)
	for index, node := range nodes {
		groups[index%len(groups)] = append(groups[index%len(groups)], node)
	}
	// The first pass finds the existing groups, which the zone requirement could hide from single swaps.
	swapNodes(groups, func(group []*loadedNode) groupScore { return groupScore{g.countSharedShards(group)} })
	for index := 0; index < len(groups) && len(groups) > 1; index++ {
		if index == 0 {
			swapNodes(groups, g.computeScore)
		}
		if remaining := g.redistributeGroup(groups, index); compareScores(g.sumScores(remaining), g.sumScores(groups)) > 0 {
			groups, index = remaining, -1
		}
	}
	return groups
}

func newMirrorGrouper(nodes []*loadedNode, replicaCount int) *mirrorGrouper {
	return &mirrorGrouper{replicaCount, min(replicaCount, len(sumZoneCapacities(nodes))), map[[2]*loadedNode]int{}}
}

// swapNodes exchanges nodes between groups until no exchange raises the score.
func swapNodes(groups [][]*loadedNode, computeScore func([]*loadedNode) groupScore) {
	for isImproved := true; isImproved; {
		isImproved = false
		for index, first := range groups {
			for _, second := range groups[index+1:] {
				best := addScores(computeScore(first), computeScore(second))
				for x := range first {
					for y := range second {
						first[x], second[y] = second[y], first[x]
						if score := addScores(computeScore(first), computeScore(second)); compareScores(score, best) > 0 {
							best, isImproved = score, true
						} else {
							first[x], second[y] = second[y], first[x]
						}
					}
				}
			}
		}
	}
}

// redistributeGroup returns a copy of groups in which each node of groups[index] has joined the group that gains most.
func (g *mirrorGrouper) redistributeGroup(groups [][]*loadedNode, index int) [][]*loadedNode {
	remaining := slices.Delete(slices.Clone(groups), index, index+1)
	for _, node := range groups[index] {
		addNode := func(group []*loadedNode) []*loadedNode { return append(slices.Clip(group), node) }
		best := 0
		for other, group := range remaining {
			withOther := addScores(g.computeScore(addNode(group)), g.computeScore(remaining[best]))
			withBest := addScores(g.computeScore(group), g.computeScore(addNode(remaining[best])))
			if cmp.Or(compareScores(withOther, withBest), len(remaining[best])-len(group)) > 0 {
				best = other
			}
		}
		remaining[best] = addNode(remaining[best])
	}
	return remaining
}

// computeScore rates the zone spread, then the capacity at which the largest node holds every shard, so that no
// search scans a shard twice, then the whole capacity, then the shards that need not move.
func (g *mirrorGrouper) computeScore(group []*loadedNode) groupScore {
	capacity := g.computeCapacity(group)
	largest := slices.MaxFunc(group, func(x, y *loadedNode) int { return x.Capacity - y.Capacity })
	missingZoneCount := max(g.requiredZoneCount-len(sumZoneCapacities(group)), 0)
	return groupScore{-missingZoneCount, min(capacity, capacityScale*largest.Capacity), capacity, g.countSharedShards(group)}
}

// computeCapacity returns the most shards that group can hold, per shard of a node with capacity 1/capacityScale.
// No node holds two replicas of a shard, and no zone does if there are enough.
func (g *mirrorGrouper) computeCapacity(group []*loadedNode) int {
	capacities := slices.Collect(maps.Values(sumZoneCapacities(group)))
	if len(capacities) < g.replicaCount {
		capacities = capacities[:0]
		for _, node := range group {
			capacities = append(capacities, node.Capacity)
		}
	}
	slices.Sort(capacities)
	var limits []int
	total := 0
	for index, capacity := range capacities {
		total += capacity
		// Each larger one takes one replica of every shard, and the rest must fit into total.
		if remainingReplicaCount := g.replicaCount - (len(capacities) - 1 - index); remainingReplicaCount > 0 {
			limits = append(limits, capacityScale*total/remainingReplicaCount)
		}
	}
	return slices.Min(limits)
}

func (g *mirrorGrouper) countSharedShards(group []*loadedNode) (shardCount int) {
	for index, first := range group {
		for _, second := range group[index+1:] {
			shardCount += g.sharedShardCounts[[2]*loadedNode{first, second}]
		}
	}
	return shardCount
}

func (g *mirrorGrouper) sumScores(groups [][]*loadedNode) (sum groupScore) {
	for _, group := range groups {
		sum = addScores(sum, g.computeScore(group))
	}
	return sum
}

func sumZoneCapacities(nodes []*loadedNode) map[string]int {
	capacities := map[string]int{}
	for _, node := range nodes {
		capacities[node.Zone] += node.Capacity
	}
	return capacities
}

func addScores(x, y groupScore) groupScore {
	for index := range x {
		x[index] += y[index]
	}
	return x
}

func compareScores(x, y groupScore) int { return slices.Compare(x[:], y[:]) }
