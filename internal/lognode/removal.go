package lognode

import (
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/verification"
)

const removalCheckInterval = time.Second

// deleteRemovedReplicas deletes the replicas that their groups have removed. A replica may have been down
// at that time, so it asks the nodes of the current placement. The placement alone does not show that the removal is committed.
func (n *logNode) deleteRemovedReplicas() {
	sources := map[verification.Source]bool{}
	for g := range n.host.Catalog.ListGroups() {
		if nodes := g.GetPlacement().Nodes; !slices.Contains(nodes, n.name) {
			for _, node := range nodes {
				sources[verification.Source{Node: node, CollectionID: g.GetID().Collection}] = true
			}
		}
	}
	for id, remotes := range n.describeRemoteReplicas(sources) {
		if g := n.host.Catalog.GetCollection(id.Collection).GetGroup(id.Index); g != nil && membership.IsRemovalComplete(g.GetStorage().ReplicaID(), remotes) {
			g.GetWorker().Post(g.ReplaceWithTombstone)
		}
	}
}

// describeRemoteReplicas omits the sources that do not answer.
func (n *logNode) describeRemoteReplicas(sources map[verification.Source]bool) map[shard.GroupID][]*peerpb.ReplicaDescription {
	remotes := map[shard.GroupID][]*peerpb.ReplicaDescription{}
	for source, response := range (&verificationOperations{node: n}).DescribeReplicas(slices.Collect(maps.Keys(sources))) {
		for _, remote := range response.Replicas {
			id := shard.GroupID{Collection: source.CollectionID, Index: remote.Group}
			remotes[id] = append(remotes[id], remote)
		}
	}
	return remotes
}
