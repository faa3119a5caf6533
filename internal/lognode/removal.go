package lognode

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

const removalCheckInterval = time.Second

// replicaSource is a peer to ask about its replicas of one collection.
type replicaSource struct {
	node         string
	collectionID uint64
}

// deleteRemovedReplicas deletes the replicas that their groups have removed. A replica may have been down
// at that time, so it asks the nodes that the placement names in its stead. The placement alone proves nothing.
func (n *logNode) deleteRemovedReplicas() {
	sources := map[replicaSource]bool{}
	for g := range n.listGroups() {
		if nodes := g.getPlacement().Nodes; !slices.Contains(nodes, n.name) {
			for _, node := range nodes {
				sources[replicaSource{node, g.id.Collection}] = true
			}
		}
	}
	for id, remotes := range n.describeRemoteReplicas(sources) {
		if g := n.getCollection(id.Collection).getGroup(id.Index); g != nil && isRemovalComplete(g.replicaID, remotes) {
			g.worker.post(g.replaceWithTombstone)
		}
	}
}

// isRemovalComplete reports whether every voter of a membership without replicaID has applied its removal.
// A voter that has not may still need the replica's vote.
func isRemovalComplete(replicaID uint64, remotes []*peerpb.ReplicaDescription) bool {
	hasApplied := map[uint64]bool{}
	for _, remote := range remotes {
		hasApplied[remote.ReplicaId] = remote.AppliedIndex > getJoinIndex(replicaID) && findMember(remote.Membership, replicaID) == nil
	}
	isUninformedVoter := func(member *peerpb.Member) bool { return !member.Learner && !hasApplied[member.ReplicaId] }
	return slices.ContainsFunc(remotes, func(remote *peerpb.ReplicaDescription) bool {
		return hasApplied[remote.ReplicaId] && !slices.ContainsFunc(remote.Membership.GetMembers(), isUninformedVoter)
	})
}

// describeRemoteReplicas omits the sources that do not answer.
func (n *logNode) describeRemoteReplicas(sources map[replicaSource]bool) map[logstore.GroupID][]*peerpb.ReplicaDescription {
	ctx, cancel := context.WithTimeout(n.ctx, 2*removalCheckInterval)
	defer cancel()
	remotes := map[logstore.GroupID][]*peerpb.ReplicaDescription{}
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
				id := logstore.GroupID{Collection: source.collectionID, Index: remote.Group}
				remotes[id] = append(remotes[id], remote)
			}
		})
	}
	calls.Wait()
	return remotes
}
