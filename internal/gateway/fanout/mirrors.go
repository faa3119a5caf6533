package fanout

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// mirrorSet is a set of query nodes, and the shards whose replicas are exactly those nodes.
type mirrorSet struct {
	nodes []*mirrorNode
	// shards ascend.
	shards []uint32
}

type mirrorNode struct {
	name string
	// setIndexes are the sets that the node belongs to. They have shardCount shards in all.
	setIndexes []int
	shardCount int
}

// buildMirrorSets groups the shards by their replicas, with the largest set first.
func buildMirrorSets(replicas [][]string) (sets []*mirrorSet) {
	setsByKey, nodesByName := map[string]*mirrorSet{}, map[string]*mirrorNode{}
	for shardIndex, nodeNames := range replicas {
		nodeNames = slices.Sorted(slices.Values(nodeNames))
		key := strings.Join(nodeNames, "\x00")
		if setsByKey[key] == nil {
			set := &mirrorSet{}
			for _, name := range nodeNames {
				nodesByName[name] = cmp.Or(nodesByName[name], &mirrorNode{name: name})
				set.nodes = append(set.nodes, nodesByName[name])
			}
			setsByKey[key], sets = set, append(sets, set)
		}
		setsByKey[key].shards = append(setsByKey[key].shards, uint32(shardIndex))
	}
	slices.SortStableFunc(sets, func(left, right *mirrorSet) int { return len(right.shards) - len(left.shards) })
	for setIndex, set := range sets {
		for _, node := range set.nodes {
			node.setIndexes, node.shardCount = append(node.setIndexes, setIndex), node.shardCount+len(set.shards)
		}
	}
	return sets
}

// chooseMirrors returns one node of each of sets, or nil for a set without nodes.
//
// A node's inverted lists span all its shards, so a search costs it the same however few of them it answers. A chosen node
// therefore answers all its sets, and the choice minimizes the expected latency per share of useful work.
func chooseMirrors(sets []*mirrorSet, suspects []string, loads *nodeLoads) []*mirrorNode {
	chosen := make([]*mirrorNode, len(sets))
	computeCost := func(node *mirrorNode) float64 {
		if slices.Contains(suspects, node.name) {
			return math.Inf(1)
		}
		remainingShardCount := 0
		for _, setIndex := range node.setIndexes {
			if chosen[setIndex] == nil {
				remainingShardCount += len(sets[setIndex].shards)
			}
		}
		return loads.getLoad(node.name).computeCost() * float64(node.shardCount) / float64(remainingShardCount)
	}
	for setIndex, set := range sets {
		if chosen[setIndex] != nil || len(set.nodes) == 0 {
			continue
		}
		best, lowestCost := set.nodes[0], math.Inf(1)
		for _, node := range set.nodes {
			if cost := computeCost(node); cost < lowestCost {
				best, lowestCost = node, cost
			}
		}
		for _, node := range set.nodes {
			if node != best {
				loads.getLoad(node.name).recordSkip()
			}
		}
		chosen[setIndex] = best
		for _, otherIndex := range best.setIndexes {
			if !math.IsInf(lowestCost, 1) {
				chosen[otherIndex] = best
			}
		}
	}
	return chosen
}
