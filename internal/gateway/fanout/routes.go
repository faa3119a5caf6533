package fanout

import (
	"cmp"
	"net"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// routeTable orders the query replicas of each shard by preference. It is a pure function of the placement, so
// all gateways send a shard to the same replica, and each node scans a stable subset of the shards that it holds.
type routeTable struct {
	placement *metapb.Placement
	// replicas is indexed by shard. An unplaced shard has no replicas.
	replicas [][]string
	// mirrorSets replaces that order in the first attempt of a search of the index.
	mirrorSets []*mirrorSet
	// setsByShard is indexed by shard.
	setsByShard []*mirrorSet
	// searchCallCount is the number of calls in which a search of the index reads all sets.
	searchCallCount int
}

// buildRouteTable prefers, for each shard in turn, the replica that is preferred for the fewest shards so far.
func buildRouteTable(placement *metapb.Placement, shardCount uint32, getLocality func(nodeName string) locality) *routeTable {
	table := &routeTable{placement: placement, replicas: make([][]string, shardCount)}
	preferredCounts := map[string]int{}
	for shardIndex, shardPlacement := range placement.GetShards() {
		replicas := slices.Clone(shardPlacement.GetQueryNodes())
		slices.SortFunc(replicas, func(left, right string) int {
			return cmp.Or(cmp.Compare(preferredCounts[left], preferredCounts[right]), cmp.Compare(left, right))
		})
		if len(replicas) > 0 {
			preferredCounts[replicas[0]]++
		}
		table.replicas[shardIndex] = replicas
	}
	table.mirrorSets = buildMirrorSets(table.replicas, getLocality)
	table.setsByShard = make([]*mirrorSet, shardCount)
	for _, set := range table.mirrorSets {
		for _, shardIndex := range set.shards {
			table.setsByShard[shardIndex] = set
		}
	}
	table.searchCallCount = countSearchCalls(table.mirrorSets)
	return table
}

// getRoutes returns the route table of the current placement of target.
func (r *Reader) getRoutes(target *backend.Collection) *routeTable {
	state := r.Catalog.GetState()
	placement := state.Placements[target.Schema.Id]
	table, _ := target.Routes.Load().(*routeTable)
	if table == nil || table.placement != placement {
		getHost := func(nodeName string) string {
			// An unknown node has an empty host.
			host, _, _ := net.SplitHostPort(state.Nodes[nodeName].GetAddress())
			return host
		}
		table = buildRouteTable(placement, target.Schema.ShardCount, func(nodeName string) locality {
			zone := state.Nodes[nodeName].GetZone()
			return locality{getHost(nodeName) == getHost(r.NodeName), zone != "" && zone == state.Nodes[r.NodeName].GetZone()}
		})
		target.Routes.Store(table)
	}
	return table
}

// ListShardRounds divides the shards of route into rounds. An exact read of one round gives no node more than one shard, unless it retries.
func (r *Reader) ListShardRounds(route *ReadRoute) (rounds [][]uint32) {
	shardCounts := map[string]int{}
	for shardIndex, replicas := range r.getRoutes(route.Collection).replicas {
		nodeName := cmp.Or(replicas...)
		round := shardCounts[nodeName]
		if shardCounts[nodeName]++; round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], uint32(shardIndex))
	}
	return rounds
}
