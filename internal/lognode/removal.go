package lognode

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

const removalCheckInterval = time.Second

// replicaSource is a peer to ask about its replicas of one collection.
type replicaSource struct {
	node         string
	collectionID uint64
}

// deleteRemovedReplicas deletes the replicas that their groups have removed. A replica may have been down
// at that time, so it asks the nodes of the current placement. The placement alone does not show that the removal is committed.
func (n *logNode) deleteRemovedReplicas() {
	sources := map[replicaSource]bool{}
	for g := range n.host.Catalog.ListGroups() {
		if nodes := g.GetPlacement().Nodes; !slices.Contains(nodes, n.name) {
			for _, node := range nodes {
				sources[replicaSource{node, g.GetID().Collection}] = true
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
func (n *logNode) describeRemoteReplicas(sources map[replicaSource]bool) map[shard.GroupID][]*peerpb.ReplicaDescription {
	ctx, cancel := context.WithTimeout(n.ctx, 2*removalCheckInterval)
	defer cancel()
	remotes := map[shard.GroupID][]*peerpb.ReplicaDescription{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for source := range sources {
		calls.Go(func() {
			var response *peerpb.DescribeReplicasResponse
			client, err := n.connectPeer(source.node)
			if err == nil {
				response, err = client.DescribeReplicas(ctx, &peerpb.DescribeReplicasRequest{CollectionId: source.collectionID})
			}
			if err != nil {
				n.logger.Debug("could not read a peer's memberships", "peer", source.node, "error", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, remote := range response.GetReplicas() {
				id := shard.GroupID{Collection: source.collectionID, Index: remote.Group}
				remotes[id] = append(remotes[id], remote)
			}
		})
	}
	calls.Wait()
	return remotes
}
