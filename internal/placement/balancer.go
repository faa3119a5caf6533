package placement

import (
	"cmp"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

// balancer chooses nodes of one role for one collection.
type balancer struct {
	nodes []Node
	// collectionLoad counts the replicas of this collection by node; totalLoad those of all collections.
	collectionLoad, totalLoad map[string]int
}

func newBalancer(nodes []Node, placements map[uint64]*metapb.Placement, collectionID uint64, listReplicas func(*metapb.Placement) []string) *balancer {
	b := &balancer{nodes: nodes, collectionLoad: map[string]int{}, totalLoad: map[string]int{}}
	for id, placement := range placements {
		for _, name := range listReplicas(placement) {
			b.totalLoad[name]++
			if id == collectionID {
				b.collectionLoad[name]++
			}
		}
	}
	return b
}

// addReplicas extends replicas towards replicaCount with the least loaded nodes, live ones first.
func (b *balancer) addReplicas(replicas []string, replicaCount int) []string {
	for len(replicas) < replicaCount {
		candidates := slices.DeleteFunc(slices.Clone(b.nodes), func(node Node) bool { return slices.Contains(replicas, node.Name) })
		if len(candidates) == 0 {
			break
		}
		name := slices.MinFunc(candidates, b.compareNodes).Name
		b.collectionLoad[name]++
		b.totalLoad[name]++
		replicas = append(replicas, name)
	}
	return replicas
}

func (b *balancer) compareNodes(x, y Node) int {
	switch {
	case x.Live && !y.Live:
		return -1
	case !x.Live && y.Live:
		return 1
	}
	return cmp.Or(b.collectionLoad[x.Name]-b.collectionLoad[y.Name], b.totalLoad[x.Name]-b.totalLoad[y.Name])
}

func listLogNodes(placement *metapb.Placement) (names []string) {
	for _, group := range placement.Groups {
		names = append(names, group.Nodes...)
	}
	return names
}

func listQueryNodes(placement *metapb.Placement) (names []string) {
	for _, shard := range placement.Shards {
		names = append(names, shard.QueryNodes...)
	}
	return names
}

func listFlushNodes(placement *metapb.Placement) (names []string) {
	for _, shard := range placement.Shards {
		names = append(names, shard.FlushNode)
	}
	return names
}
