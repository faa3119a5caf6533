package fanout

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	// localCostFactor favors a node on the gateway's machine, whose calls cost both of them less.
	localCostFactor = 0.75
	// A node with this many unanswered calls beyond twice those of a mirror is impaired.
	maxExcessCallCount = 8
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
	// isLocal is true if the node runs on the gateway's machine.
	isLocal bool
}

// buildMirrorSets groups the shards by their replicas, with the largest set first.
func buildMirrorSets(replicas [][]string, isLocal func(nodeName string) bool) (sets []*mirrorSet) {
	setsByKey, nodesByName := map[string]*mirrorSet{}, map[string]*mirrorNode{}
	for shardIndex, nodeNames := range replicas {
		nodeNames = slices.Sorted(slices.Values(nodeNames))
		key := strings.Join(nodeNames, "\x00")
		if setsByKey[key] == nil {
			set := &mirrorSet{}
			for _, name := range nodeNames {
				if nodesByName[name] == nil {
					nodesByName[name] = &mirrorNode{name: name, isLocal: isLocal(name)}
				}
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

// mirrorCandidate is a node that may answer a set.
type mirrorCandidate struct {
	*mirrorNode
	// cost is infinite for a suspect.
	cost      float64
	callCount int32
	isLate    bool
	// waste is the node's shards divided by those that it would answer.
	waste float64
	// splitHash is equal for nodes that would answer the same sets.
	splitHash uint64
}

// chooseMirrors returns one node of each of sets, or nil for a set without nodes.
//
// A node's inverted lists span all its shards, so a search costs it the same however few of them it answers. A chosen node
// therefore answers all its remaining sets. Its result depends on those sets, and the pages of one query must agree, so
// queryHash decides how the shards are split. The load decides only among the nodes with that split, unless a node is impaired.
func chooseMirrors(sets []*mirrorSet, suspects []string, loads *nodeLoads, queryHash uint64, now time.Time) []*mirrorNode {
	chosen := make([]*mirrorNode, len(sets))
	candidates := make([]mirrorCandidate, 0, 4)
	for setIndex, set := range sets {
		if chosen[setIndex] != nil || len(set.nodes) == 0 {
			continue
		}
		candidates = candidates[:0]
		for _, node := range set.nodes {
			load := loads.getLoad(node.name)
			candidate := mirrorCandidate{mirrorNode: node, callCount: load.callCount.Load(), splitHash: queryHash}
			if candidate.cost, candidate.isLate = load.computeCost(now); slices.Contains(suspects, node.name) {
				candidate.cost = math.Inf(1)
			} else if node.isLocal {
				candidate.cost *= localCostFactor
			}
			remainingShardCount := 0
			for _, otherIndex := range node.setIndexes {
				if chosen[otherIndex] == nil {
					remainingShardCount += len(sets[otherIndex].shards)
					candidate.splitHash = rand.NewPCG(candidate.splitHash, uint64(otherIndex)).Uint64()
				}
			}
			candidate.waste = float64(node.shardCount) / float64(remainingShardCount)
			candidates = append(candidates, candidate)
		}
		best := chooseCandidate(candidates)
		for _, node := range set.nodes {
			if node != best.mirrorNode {
				loads.getLoad(node.name).recordSkip(now)
			}
		}
		chosen[setIndex] = best.mirrorNode
		for _, otherIndex := range best.setIndexes {
			if chosen[otherIndex] == nil && !math.IsInf(best.cost, 1) {
				chosen[otherIndex] = best.mirrorNode
			}
		}
	}
	return chosen
}

func chooseCandidate(candidates []mirrorCandidate) mirrorCandidate {
	getImpairment := func(c mirrorCandidate) int {
		switch {
		case math.IsInf(c.cost, 1):
			return 3
		case c.isLate:
			return 2
		case slices.ContainsFunc(candidates, func(other mirrorCandidate) bool { return c.callCount > 2*other.callCount+maxExcessCallCount }):
			return 1
		default:
			return 0
		}
	}
	getRank := func(c mirrorCandidate) float64 { return c.waste * (1 + float64(c.splitHash)/math.MaxUint64) }
	best := slices.MinFunc(candidates, func(left, right mirrorCandidate) int {
		return cmp.Or(getImpairment(left)-getImpairment(right), cmp.Compare(getRank(left), getRank(right)))
	})
	for _, other := range candidates {
		if other.splitHash == best.splitHash && other.cost*other.waste < best.cost*best.waste {
			best = other
		}
	}
	return best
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
