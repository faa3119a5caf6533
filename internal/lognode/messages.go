package lognode

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxPendingWrites bounds the responses that wait for a stalled disk. Raft's flow control does not count
// empty appends.
const maxPendingWrites = 4 * maxInflightMessages

// stepMessage ignores Step's errors, which only report a message from a replica that is not a member.
func (g *group) stepMessage(message *raftpb.Message) {
	_ = g.raft.Step(message)
	g.markDirty()
}

func (g *group) receiveMessage(sender *peer, message *raftpb.Message) {
	if g.routes[message.GetFrom()] == nil {
		g.routes[message.GetFrom()] = sender
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		if g.pendingWriteCount >= maxPendingWrites {
			return
		}
		g.firstLeaderCommit = cmp.Or(g.firstLeaderCommit, message.GetCommit())
		g.observeCatchUp(message)
	case raftpb.MsgAppResp:
		if g.isFromLaggingFollower(message) {
			g.worker.catchUpSteps = append(g.worker.catchUpSteps, catchUpStep{group: g, response: message})
			return
		}
	case raftpb.MsgHeartbeatResp:
		// Raft would repeat a full append on every heartbeat for as long as the follower's disk stalls.
		if message.GetReject() && g.isProbing(message.GetFrom()) {
			return
		}
	case raftpb.MsgPreVote:
		g.activate()
		if !g.admitPreVote(message) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if g.node.stopping.Load() {
			return
		}
	case raftpb.MsgSnap:
		g.includeRecipient(message.Snapshot)
	case raftpb.MsgHeartbeat:
		if err := g.checkAcknowledgedLog(message); err != nil {
			g.abort(err)
			return
		}
	}
	g.stepMessage(message)
}

func (g *group) isProbing(replicaID uint64) (probing bool) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		probing = probing || (id == replicaID && progress.State == tracker.StateProbe)
	})
	return probing
}

func (g *group) handleStorageResponses(messages []*raftpb.Message) {
	if g.isClosed() {
		return
	}
	g.pendingWriteCount--
	for _, message := range messages {
		if message.GetTo() == g.replicaID {
			g.stepMessage(message)
		} else {
			g.sendMessage(message)
		}
	}
}

func (g *group) sendMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp:
		g.chargeCatchUp(message)
	case raftpb.MsgPreVote:
		g.election.lastEntry = entryID{term: message.GetLogTerm(), index: message.GetIndex()}
	case raftpb.MsgHeartbeatResp:
		// Raft does not use this field here. It tells the leader that a response is waiting for the disk.
		message.Reject = new(g.pendingWriteCount > 0)
	case raftpb.MsgSnap:
		// The next append follows the snapshot on the same stream, and is rejected if the snapshot was lost.
		g.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
	if !g.holdCommitNotice(message) {
		g.transmitMessage(message)
	}
}

func (g *group) transmitMessage(message *raftpb.Message) {
	if destination := g.routes[message.GetTo()]; destination.isAvailable() {
		g.worker.output.messages[destination] = append(g.worker.output.messages[destination], groupMessage{groupID: g.id, message: message})
	} else {
		g.raft.ReportUnreachable(message.GetTo())
	}
}
