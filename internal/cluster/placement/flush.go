package placement

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A node takes Policy.MaxMovesPerNode flush shards in one round for every shardsPerMoveLimit shards of the cluster. The replays of a
// round are thus a constant share of all writes. A constant limit would take hundreds of rounds with thousands of shards, and every
// node's work for a round grows with all of them (journal/many-elections.md).
const shardsPerMoveLimit = 512

// planFlushOwners moves shards without waiting for the old owner: the new owner fences the old one and replays the log
// from the checkpoint.
func planFlushOwners(drafts []draft, state State, policy Policy) {
	if len(state.FlushNodes) == 0 {
		return
	}
	nodes := newBalancer(state.FlushNodes, len(drafts), policy)
	var shards []*metapb.ShardPlacement
	var owners []*replicaSet
	hasTarget := slices.ContainsFunc(nodes.nodes, (*loadedNode).acceptsReplicas)
	for draftIndex, draft := range drafts {
		for _, shard := range draft.Shards {
			// Nothing seals the shards of a dead owner, so they are all reassigned at once.
			var names []string
			if shard.FlushNode != "" && (nodes.getNode(shard.FlushNode).Liveness != Dead || !hasTarget) {
				names = []string{shard.FlushNode}
			}
			shards, owners = append(shards, shard), append(owners, nodes.addReplicaSet(draftIndex, names))
		}
	}
	nodes.maxMovesPerNode *= max(len(shards)/shardsPerMoveLimit, 1)
	for _, owner := range owners {
		if len(owner.members) == 0 {
			owner.fillEmpty(1)
		}
	}
	for i, shard := range shards {
		shard.FlushNode = owners[i].reassignOwner()
	}
}
