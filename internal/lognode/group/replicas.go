package group

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

// ReceivedMessage is an incoming Raft message.
type ReceivedMessage struct {
	collection *Collection
	groupID    shard.GroupID
	sender     *Peer
	message    *raftpb.Message
	worker     *Worker
}

// RouteMessage returns false for a message of an unknown group.
func (h *Host) RouteMessage(sender *Peer, message Message) (ReceivedMessage, bool) {
	c := h.Catalog.GetCollection(message.GroupID.Collection)
	received := ReceivedMessage{collection: c, groupID: message.GroupID, sender: sender, message: message.Raft, worker: h.GetWorker(message.GroupID)}
	return received, c != nil && message.GroupID.Index < c.schema.LogGroupCount
}

// GetWorker returns the worker that must call Run.
func (m *ReceivedMessage) GetWorker() *Worker { return m.worker }

// Run delivers the message.
func (m *ReceivedMessage) Run() { m.worker.deliverMessage(m) }

// startGroup opens a stored replica or, if storage is nil and this disk is an initial voter, creates one.
func (w *Worker) startGroup(c *Collection, id shard.GroupID, storage *logstore.Group) error {
	if storage == nil {
		initialNodes := c.placement.Load().Groups[id.Index].InitialNodes
		replicaID := uint64(slices.Index(initialNodes, w.host.config.Name) + 1)
		if replicaID == 0 || !membership.BelongsToDisk(id.Collection, replicaID, w.host.disk) {
			return nil
		}
		snapshot, err := buildBootstrapSnapshot(c.schema, id.Index, initialNodes)
		if err != nil {
			return err
		}
		if storage, err = w.host.store.CreateGroup(id, replicaID, snapshot); err != nil {
			return err
		}
	}
	return w.openGroup(c, storage)
}

// openGroup starts the replica that storage holds, or registers its tombstone.
func (w *Worker) openGroup(c *Collection, storage *logstore.Group) error {
	g := &Group{host: w.host, worker: w, collection: c, id: storage.ID(), replicaID: storage.ReplicaID(), storage: storage}
	g.state = stateMachine{host: w.host, worker: w, collection: c}
	g.election.group, g.router.group = g, g
	for index := g.id.Index; index < c.schema.ShardCount; index += c.schema.LogGroupCount {
		g.state.shards = append(g.state.shards, &shardLog{id: shard.ID{Collection: g.id.Collection, Index: index}})
	}
	snapshot, err := storage.Snapshot()
	if err != nil {
		return err
	}
	state, err := DecodeState(snapshot.Data)
	if err != nil {
		return err
	}
	if state.Removed {
		w.tombstones[g.id] = storage
		return nil
	}
	if err := g.restoreState(state, snapshot.GetMetadata().GetIndex()); err != nil {
		return err
	}
	if g.raft, err = raft.NewRawNode(g.buildRaftConfig()); err != nil {
		return err
	}
	g.term.Store(g.raft.BasicStatus().GetTerm())
	g.initialCommitIndex = g.raft.BasicStatus().GetCommit()
	if g.maxMembershipIndex, err = storage.LastIndex(); err != nil {
		return err
	}
	if w.host.unverifiedCollections[g.id.Collection] {
		g.SetRequirement(&peerpb.ReplicaRequirement{AwaitedNodes: []string{w.host.config.Name}})
	}
	if g.term.Load() > 1 {
		// A restart must not begin maxTruncationDelay again. The index staggers the snapshots.
		g.state.truncationDeadline = w.host.Now().Add(time.Duration(60+g.id.Index%60) * time.Second)
		g.erasure = erasureDeadline{index: g.initialCommitIndex, time: g.state.truncationDeadline}
	}
	w.groups[g.id], w.orderedGroups = g, append(w.orderedGroups, g)
	c.groups[g.id.Index].Store(g)
	w.host.Catalog.openedCount.Add(1)
	w.host.metrics.Replicas.Inc()
	w.host.Catalog.replicaCount.Add(1)
	g.election.scheduleFirstCampaign()
	g.markDirty()
	return nil
}

// deliverMessage passes a message to its replica, which a leader's first message creates.
func (w *Worker) deliverMessage(received *ReceivedMessage) {
	// A queued message of a leader that has since failed would make its follower ignore the election.
	if !received.sender.IsAvailable() || received.collection.frozen.Load() {
		return
	}
	id, replicaID := received.groupID, received.message.GetTo()
	if g := w.groups[id]; (g == nil || g.replicaID < replicaID) && w.mayJoin(received) {
		if err := w.joinGroup(received.collection, id, replicaID); err != nil {
			w.host.environment.Abort(fmt.Errorf("join group %s: %w", id, err))
		}
	}
	if g := w.groups[id]; g != nil && g.replicaID == replicaID {
		g.router.receiveMessage(received.sender, received.message)
	}
}

// mayJoin is false for a replica that may have existed before, because it would have forgotten its votes.
func (w *Worker) mayJoin(received *ReceivedMessage) bool {
	id, replicaID, messageType := received.groupID, received.message.GetTo(), received.message.GetType()
	if tombstone := w.tombstones[id]; tombstone != nil && tombstone.ReplicaID() >= replicaID {
		return false
	}
	return (messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat) && membership.GetJoinIndex(replicaID) != 0 &&
		membership.BelongsToDisk(id.Collection, replicaID, w.host.disk) && !w.host.Catalog.view.Load().dropped[id.Collection]
}

// joinGroup creates an empty replica. It replaces an earlier replica of the group, which must have been
// removed because a leader adds no second replica on a node.
func (w *Worker) joinGroup(c *Collection, id shard.GroupID, replicaID uint64) error {
	if earlier := w.groups[id]; earlier != nil {
		earlier.close(logpb.Code_CODE_NOT_LEADER)
	}
	storage, err := w.host.store.CreateGroup(id, replicaID, nil)
	if err != nil {
		return err
	}
	delete(w.tombstones, id)
	return w.openGroup(c, storage)
}

// ReplaceWithTombstone deletes a removed replica's log. The tombstone keeps the replica from being created again.
func (g *Group) ReplaceWithTombstone() {
	if g.isClosed() {
		return
	}
	g.close(logpb.Code_CODE_NOT_LEADER)
	snapshot, err := buildInitialSnapshot(&peerpb.GroupState{FormatVersion: snapshotFormatVersion, Removed: true})
	var tombstone *logstore.Group
	if err == nil {
		tombstone, err = g.host.store.CreateGroup(g.id, g.replicaID, snapshot)
	}
	if err != nil {
		g.host.environment.Abort(fmt.Errorf("delete group %s: %w", g.id, err))
		return
	}
	g.worker.tombstones[g.id] = tombstone
}

func (w *Worker) dropCollection(collectionID uint64) {
	for _, g := range w.orderedGroups {
		if g.id.Collection == collectionID {
			g.close(logpb.Code_CODE_DROPPED)
			w.host.store.DeleteGroup(g.storage)
		}
	}
	for id, tombstone := range w.tombstones {
		if id.Collection == collectionID {
			delete(w.tombstones, id)
			w.host.store.DeleteGroup(tombstone)
		}
	}
}
