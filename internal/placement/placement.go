// Package placement decides which nodes hold each log group and shard. It has no clock and does no I/O.
package placement

import (
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

// Policy holds the operator's settings.
type Policy struct {
	// LogReplicaCount is exact: a collection is not placed until that many log nodes are registered.
	LogReplicaCount int
	// QueryReplicaCount is reduced to the number of query nodes.
	QueryReplicaCount int
}

// Node is a registered node.
type Node struct {
	Name string
	Live bool
}

// State is the input of Plan, which does not modify it.
type State struct {
	// The nodes of each role, ordered by name.
	LogNodes, QueryNodes, FlushNodes []Node
	Collections                      map[uint64]*metapb.Collection
	Placements                       map[uint64]*metapb.Placement
}

// Plan returns the next placement of each collection whose placement should change.
func Plan(state State, policy Policy) map[uint64]*metapb.Placement {
	placements := maps.Collect(maps.All(state.Placements))
	changes := map[uint64]*metapb.Placement{}
	for _, id := range slices.Sorted(maps.Keys(state.Collections)) {
		next := placements[id].CloneVT()
		if next == nil {
			if len(state.LogNodes) < policy.LogReplicaCount {
				continue
			}
			next = createPlacement(state.Collections[id], newBalancer(state.LogNodes, placements, id, listLogNodes), policy)
		}
		addQueryReplicas(next, newBalancer(state.QueryNodes, placements, id, listQueryNodes), policy)
		assignFlushOwners(next, newBalancer(state.FlushNodes, placements, id, listFlushNodes))
		if !next.EqualVT(placements[id]) {
			placements[id], changes[id] = next, next
		}
	}
	return changes
}

func createPlacement(collection *metapb.Collection, logNodes *balancer, policy Policy) *metapb.Placement {
	placement := &metapb.Placement{}
	leaderCounts := map[string]int{}
	for range collection.LogGroupCount {
		replicas := logNodes.addReplicas(nil, policy.LogReplicaCount)
		slices.SortStableFunc(replicas, func(a, b string) int { return leaderCounts[a] - leaderCounts[b] })
		leaderCounts[replicas[0]]++
		placement.Groups = append(placement.Groups, &metapb.GroupPlacement{InitialNodes: replicas, Nodes: slices.Clone(replicas)})
	}
	for range collection.ShardCount {
		placement.Shards = append(placement.Shards, &metapb.ShardPlacement{})
	}
	return placement
}

func addQueryReplicas(placement *metapb.Placement, queryNodes *balancer, policy Policy) {
	for _, shard := range placement.Shards {
		shard.QueryNodes = queryNodes.addReplicas(shard.QueryNodes, policy.QueryReplicaCount)
	}
}

func assignFlushOwners(placement *metapb.Placement, flushNodes *balancer) {
	live := map[string]bool{}
	for _, node := range flushNodes.nodes {
		if node.Live {
			live[node.Name] = true
		}
	}
	for _, shard := range placement.Shards {
		if len(live) > 0 && !live[shard.FlushNode] {
			shard.FlushNode = flushNodes.addReplicas(nil, 1)[0]
		}
	}
}
