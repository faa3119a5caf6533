package placement

import (
	"cmp"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// emptyShardMemoryShare is the part of a node's memory limit that its shards may take before they hold a row.
const emptyShardMemoryShare = 0.5

// roleFootprint is the memory that a role needs for an empty collection (journal/idle-collections.md).
type roleFootprint struct {
	role                   string
	shardBytes, groupBytes float64
	// defaultReplicaCount applies until a placement shows the coordinator's setting.
	defaultReplicaCount int
	countReplicas       func(*metapb.Placement) int
}

var roleFootprints = []roleFootprint{
	{metapb.RoleLog, 3 << 10, 32 << 10, 3, func(p *metapb.Placement) int { return len(p.Groups[0].Nodes) }},
	{metapb.RoleQuery, limits.QueryShardBytes, 0, 2, func(p *metapb.Placement) int { return len(p.Shards[0].QueryNodes) }},
	{metapb.RoleFlush, 16 << 10, 0, 1, func(*metapb.Placement) int { return 1 }},
}

// Inventory is the part of the catalog that decides whether another collection fits.
type Inventory struct {
	Nodes       map[string]*metapb.Node
	Draining    map[string]bool
	Collections map[uint64]*metapb.Collection
	Placements  map[uint64]*metapb.Placement
}

// CheckCapacity returns an error if the shards of added and of the existing collections would take too much of a
// node's memory. A node that has registered no memory limit restricts nothing.
func (i Inventory) CheckCapacity(added *metapb.Collection) error {
	shardCount, groupCount := float64(added.ShardCount), float64(added.LogGroupCount)
	for _, schema := range i.Collections {
		shardCount, groupCount = shardCount+float64(schema.ShardCount), groupCount+float64(schema.LogGroupCount)
	}
	for _, footprint := range roleFootprints {
		nodes, totalWeight := i.listNodes(footprint.role)
		replicaBytes := shardCount*footprint.shardBytes + groupCount*footprint.groupBytes
		replicaCount := float64(i.getReplicaCount(footprint))
		for _, node := range nodes {
			// A node holds its weight's share of the replicas, and at most one of each shard.
			neededBytes := replicaBytes * min(replicaCount*getWeight(node)/totalWeight, 1)
			if node.MemoryLimitBytes > 0 && neededBytes > emptyShardMemoryShare*float64(node.MemoryLimitBytes) {
				return fmt.Errorf("with its shard_count of %d, the cluster's %.0f shards would take %.0f bytes on %s node %s, over half of its --memory-limit (%d bytes); "+
					"lower shard_count, drop a collection, or add memory or nodes", added.ShardCount, shardCount, neededBytes, node.Role, node.Name, node.MemoryLimitBytes)
			}
		}
	}
	return nil
}

func getWeight(node *metapb.Node) float64 { return float64(max(node.Capacity, 1)) }

func (i Inventory) listNodes(role string) (nodes []*metapb.Node, totalWeight float64) {
	for name, node := range i.Nodes {
		if node.Role == role && !i.Draining[name] {
			nodes, totalWeight = append(nodes, node), totalWeight+getWeight(node)
		}
	}
	return nodes, totalWeight
}

func (i Inventory) getReplicaCount(footprint roleFootprint) int {
	replicaCount := 0
	for _, placement := range i.Placements {
		if len(placement.Groups) > 0 && len(placement.Shards) > 0 {
			replicaCount = max(replicaCount, footprint.countReplicas(placement))
		}
	}
	return cmp.Or(replicaCount, footprint.defaultReplicaCount)
}
