package placement

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestCapacityFollowsTheMostLoadedNode(t *testing.T) {
	// Half of this memory holds 1,024 shards on a query or flush node.
	const memoryLimit = 32 << 20
	for name, test := range map[string]struct {
		role               string
		weights            []uint32
		draining           string
		queryReplicas      []string
		expectedShardCount uint32
	}{
		"every node holds every shard": {role: metapb.RoleQuery, weights: []uint32{1, 1}, expectedShardCount: 1024},
		"four nodes":                   {role: metapb.RoleQuery, weights: []uint32{1, 1, 1, 1}, expectedShardCount: 2048},
		"a draining node":              {role: metapb.RoleQuery, weights: []uint32{1, 1, 1}, draining: "2", expectedShardCount: 1024},
		"one replica":                  {role: metapb.RoleQuery, weights: []uint32{1, 1}, queryReplicas: []string{"0"}, expectedShardCount: 2048},
		"unequal weights":              {role: metapb.RoleFlush, weights: []uint32{2, 0, 1}, expectedShardCount: 2048},
	} {
		t.Run(name, func(t *testing.T) {
			inventory := Inventory{
				Nodes: map[string]*metapb.Node{"earlier version": {Role: metapb.RoleLog}}, Draining: map[string]bool{test.draining: true},
				Collections: map[uint64]*metapb.Collection{1: {ShardCount: 1}},
				Placements: map[uint64]*metapb.Placement{
					1: {Groups: []*metapb.GroupPlacement{{}}, Shards: []*metapb.ShardPlacement{{QueryNodes: test.queryReplicas}}},
				},
			}
			for index, weight := range test.weights {
				inventory.Nodes[strconv.Itoa(index)] = &metapb.Node{Role: test.role, Capacity: weight, MemoryLimitBytes: memoryLimit}
			}
			require.NoError(t, inventory.CheckCapacity(&metapb.Collection{ShardCount: test.expectedShardCount - 1}))
			require.ErrorContains(t, inventory.CheckCapacity(&metapb.Collection{ShardCount: test.expectedShardCount}), "--memory-limit")
		})
	}
}
