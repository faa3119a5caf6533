package lognode

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// startGroup opens a stored replica or, if storage is nil and this disk is a founder, creates one.
func (w *worker) startGroup(c *collection, id logstore.GroupID, storage *logstore.Group) error {
	if storage == nil {
		initialNodes := c.placement.Load().Groups[id.Index].InitialNodes
		replicaID := uint64(slices.Index(initialNodes, w.node.name) + 1)
		if replicaID == 0 || !belongsToDisk(id.Collection, replicaID, w.node.disk) {
			return nil
		}
		snapshot, err := buildFoundingSnapshot(c.schema, id.Index, initialNodes)
		if err != nil {
			return err
		}
		if storage, err = w.node.store.CreateGroup(id, replicaID, snapshot); err != nil {
			return err
		}
	}
	return w.openGroup(c, storage)
}

// deliverMessage passes a message to its replica, which a leader's first message creates.
func (w *worker) deliverMessage(received *receivedMessage) {
	// A queued message of a leader that has since failed would make its follower ignore the election.
	if !received.sender.isAvailable() || received.collection.frozen.Load() {
		return
	}
	id, replicaID := received.groupID, received.message.GetTo()
	if g := w.groups[id]; (g == nil || g.replicaID < replicaID) && w.mayJoin(received) {
		if err := w.joinGroup(received.collection, id, replicaID); err != nil {
			w.node.abort(fmt.Errorf("join group %s: %w", formatGroupID(id), err))
		}
	}
	if g := w.groups[id]; g != nil && g.replicaID == replicaID {
		g.receiveMessage(received.sender, received.message)
	}
}

// mayJoin is false for a replica that may have existed before, because it would have forgotten its votes.
func (w *worker) mayJoin(received *receivedMessage) bool {
	id, replicaID, messageType := received.groupID, received.message.GetTo(), received.message.GetType()
	if tombstone := w.tombstones[id]; tombstone != nil && tombstone.ReplicaID() >= replicaID {
		return false
	}
	return (messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat) && getJoinIndex(replicaID) != 0 &&
		belongsToDisk(id.Collection, replicaID, w.node.disk) && !w.node.catalog.Load().dropped[id.Collection]
}

// joinGroup creates an empty replica. It replaces an earlier replica of the group, which must have been
// removed because a leader adds no second replica on a node.
func (w *worker) joinGroup(c *collection, id logstore.GroupID, replicaID uint64) error {
	if earlier := w.groups[id]; earlier != nil {
		earlier.close(logpb.Code_CODE_NOT_LEADER)
	}
	storage, err := w.node.store.CreateGroup(id, replicaID, nil)
	if err != nil {
		return err
	}
	delete(w.tombstones, id)
	return w.openGroup(c, storage)
}

// replaceWithTombstone deletes a removed replica's log. The tombstone keeps the replica from being created again.
func (g *group) replaceWithTombstone() {
	if g.isClosed() {
		return
	}
	g.close(logpb.Code_CODE_NOT_LEADER)
	snapshot, err := buildInitialSnapshot(&peerpb.GroupState{FormatVersion: snapshotFormatVersion, Removed: true})
	var tombstone *logstore.Group
	if err == nil {
		tombstone, err = g.node.store.CreateGroup(g.id, g.replicaID, snapshot)
	}
	if err != nil {
		g.node.abort(fmt.Errorf("delete group %s: %w", formatGroupID(g.id), err))
		return
	}
	g.worker.tombstones[g.id] = tombstone
}

func (w *worker) dropCollection(collectionID uint64) {
	for id, g := range w.groups {
		if id.Collection == collectionID {
			g.close(logpb.Code_CODE_DROPPED)
			w.node.store.DeleteGroup(g.storage)
		}
	}
	for id, tombstone := range w.tombstones {
		if id.Collection == collectionID {
			delete(w.tombstones, id)
			w.node.store.DeleteGroup(tombstone)
		}
	}
}
