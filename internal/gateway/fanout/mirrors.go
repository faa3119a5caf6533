package fanout

import (
	"math"
	"slices"
	"strings"
	"time"
)

// localCostFactor favors a node on the gateway's machine, whose calls cost both of them less.
const localCostFactor = 0.75

// locality relates a query node to the gateway.
type locality struct{ isOnSameMachine, isInSameZone bool }

// mirrorSet is a set of query nodes, and the shards whose replicas are exactly those nodes.
type mirrorSet struct {
	// index is that in routeTable.mirrorSets.
	index int
	nodes []*mirrorNode
	// nodeNames has the order of nodes.
	nodeNames []string
	// shards ascend.
	shards []uint32
}

type mirrorNode struct {
	name string
	// setIndexes are the sets that the node belongs to. They have shardCount shards in all.
	setIndexes []int
	shardCount int
	locality
}

// buildMirrorSets groups the shards by their replicas, with the largest set first.
func buildMirrorSets(replicas [][]string, getLocality func(nodeName string) locality) (sets []*mirrorSet) {
	setsByKey, nodesByName := map[string]*mirrorSet{}, map[string]*mirrorNode{}
	for shardIndex, nodeNames := range replicas {
		nodeNames = slices.Sorted(slices.Values(nodeNames))
		key := strings.Join(nodeNames, "\x00")
		if setsByKey[key] == nil {
			set := &mirrorSet{nodeNames: nodeNames}
			for _, name := range nodeNames {
				if nodesByName[name] == nil {
					nodesByName[name] = &mirrorNode{name: name, locality: getLocality(name)}
				}
				set.nodes = append(set.nodes, nodesByName[name])
			}
			setsByKey[key], sets = set, append(sets, set)
		}
		setsByKey[key].shards = append(setsByKey[key].shards, uint32(shardIndex))
	}
	slices.SortStableFunc(sets, func(left, right *mirrorSet) int { return len(right.shards) - len(left.shards) })
	for setIndex, set := range sets {
		set.index = setIndex
		for _, node := range set.nodes {
			node.setIndexes, node.shardCount = append(node.setIndexes, setIndex), node.shardCount+len(set.shards)
		}
	}
	return sets
}

// chooseMirrors returns one node of each of sets that isNeeded, or nil for a set without nodes.
//
// A node's inverted lists span all its shards, so a call costs it the same however few of them it selects.
// A chosen node therefore answers all its remaining sets, and replaces each chosen node whose sets it has too. Otherwise a shard that
// is moving between two mirror pairs would make a search call both members of one of them (journal/full-size-run.md).
func chooseMirrors(sets []*mirrorSet, isNeeded func(*mirrorSet) bool, avoided []string, loads *nodeLoads, now time.Time) []*mirrorNode {
	chosen := make([]*mirrorNode, len(sets))
	isRemaining := func(setIndex int) bool { return chosen[setIndex] == nil && isNeeded(sets[setIndex]) }
	for setIndex, set := range sets {
		if !isRemaining(setIndex) || len(set.nodes) == 0 {
			continue
		}
		best, bestCost := set.nodes[0], math.Inf(1)
		// Traffic between zones is billed, but the cores of another zone serve better than a queue.
		prefersOwnZone := slices.ContainsFunc(set.nodes, func(node *mirrorNode) bool { return node.isInSameZone && loads.getLoad(node.name).hasSpareCores() })
		for _, node := range set.nodes {
			selectedShardCount := 0
			for _, otherIndex := range node.setIndexes {
				if isRemaining(otherIndex) {
					selectedShardCount += len(sets[otherIndex].shards)
				}
			}
			cost := loads.getLoad(node.name).computeCost(prefersOwnZone && !node.isInSameZone) * float64(node.shardCount) / float64(selectedShardCount)
			if node.isOnSameMachine {
				cost *= localCostFactor
			}
			if cost < bestCost && !slices.Contains(avoided, node.name) {
				best, bestCost = node, cost
			}
		}
		for _, node := range set.nodes {
			if node != best {
				loads.getLoad(node.name).recordSkip(now, loads.getLoad(best.name).isSaturated())
			}
		}
		chosen[setIndex] = best
		for _, otherIndex := range best.setIndexes {
			if !math.IsInf(bestCost, 1) && (isRemaining(otherIndex) || best.canReplace(chosen[otherIndex], chosen)) {
				chosen[otherIndex] = best
			}
		}
	}
	return chosen
}

// canReplace reports whether n belongs to every set for which other is chosen. other may be nil.
func (n *mirrorNode) canReplace(other *mirrorNode, chosen []*mirrorNode) bool {
	return other != nil && other != n && !slices.ContainsFunc(other.setIndexes, func(setIndex int) bool {
		return chosen[setIndex] == other && !slices.Contains(n.setIndexes, setIndex)
	})
}

// listLateNodes returns the nodes whose delay is so much longer than a mirror's that the mirror can answer a read within the
// difference. A mirror that is overloaded, or scans for long, therefore keeps sharing its reads with a delayed node.
func (r *Reader) listLateNodes(sets []*mirrorSet, usesIndex bool, now time.Time) (lateNodes []string) {
	delays := r.health.listDelays(now)
	if len(delays) == 0 {
		return nil
	}
	for _, set := range sets {
		for _, node := range set.nodes {
			for _, mirror := range set.nodes {
				excess := delays[node.name] - 2*delays[mirror.name] - lateMargin
				if excess < 0 {
					continue
				}
				// The cause may be on the gateway's side.
				r.health.checkNode(mirror.name, now)
				if excess > r.loads.getLoad(mirror.name).getMeasuredLatency(usesIndex) {
					lateNodes = append(lateNodes, node.name)
				}
			}
		}
	}
	return lateNodes
}
