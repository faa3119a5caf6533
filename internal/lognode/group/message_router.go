package group

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/lognode/diskcheck"
)

// maxPendingWrites bounds the responses that wait for a stalled disk. Raft's flow control does not count
// empty appends.
const maxPendingWrites = 4 * maxInflightMessages

// Message is an outgoing Raft message.
type Message struct {
	GroupID shard.GroupID
	Raft    *raftpb.Message
}

// IsOrderedWithAppends is false for responses and votes, which a Link sends on another connection. Behind the appends
// of the groups that this node leads, they would add its send queue to the commit latency of the peer's groups.
// A heartbeat stays in order, because its response makes Raft repeat an append that is still queued.
func (m Message) IsOrderedWithAppends() bool {
	messageType := m.Raft.GetType()
	return messageType == raftpb.MsgApp || messageType == raftpb.MsgSnap || messageType == raftpb.MsgHeartbeat
}

// GetPayloadSize returns the size of the entries and the snapshot of message.
func GetPayloadSize(message *raftpb.Message) int {
	size := len(message.GetSnapshot().GetData())
	for _, entry := range message.Entries {
		size += len(entry.Data)
	}
	return size
}

// messageRouter filters and routes the Raft messages between a replica and its peers.
type messageRouter struct {
	group *Group
	// routes locates other replicas, including senders that the membership does not list yet.
	routes map[uint64]*Peer
	// emptyAppends holds at most one unsent append without entries per follower.
	emptyAppends []*raftpb.Message
	// noticeDeadline is when emptyAppends are due.
	noticeDeadline time.Time
	// isInNoticeQueue is set while Worker.noticeQueue holds the messageRouter.
	isInNoticeQueue bool
	// subscribedFollowers holds the replicas whose last append response reported subscriptions.
	subscribedFollowers []uint64
	// catchUps holds the elements of Worker.catchUps that belong to the group.
	catchUps []*catchUp
	// conditionalResponses wait for the leader's own copy of their entries.
	conditionalResponses []*raftpb.Message
	// firstLeaderCommit is the commit index in the first append that this process received.
	firstLeaderCommit uint64
}

// updateRoutes follows a change of the membership.
func (m *messageRouter) updateRoutes() {
	g := m.group
	routes := map[uint64]*Peer{}
	// The leader can be newer than the membership of a replica that is catching up.
	if leader := m.routes[g.leaderID]; leader != nil {
		routes[g.leaderID] = leader
	}
	for _, member := range g.state.membership.GetMembers() {
		if member.Node != g.host.config.Name {
			routes[member.ReplicaId] = g.host.Peers.Get(member.Node)
		}
	}
	m.routes = routes
	m.subscribedFollowers = nil
}

func (m *messageRouter) receiveMessage(sender *Peer, message *raftpb.Message) {
	g := m.group
	if m.routes[message.GetFrom()] == nil {
		m.routes[message.GetFrom()] = sender
	}
	g.election.applyCommitHint(message)
	if !g.meetsRequirement(message) {
		g.ignoredSender.Store(sender)
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		m.firstLeaderCommit = cmp.Or(m.firstLeaderCommit, message.GetCommit())
		if g.pendingWriteCount >= maxPendingWrites || !g.acceptRecords(message) {
			return
		}
	case raftpb.MsgAppResp:
		if g.isLearnerWithoutSpace(sender, message.GetFrom()) || m.holdConditionalResponse(message) {
			return
		}
		m.observeSubscribers(message)
		if g.isServing() {
			g.leader.timeAppendResponse(message)
		}
		if m.holdCatchUpResponse(sender, message) || m.precedesSnapshot(message) {
			return
		}
	case raftpb.MsgHeartbeatResp:
		if g.election.handleResignation(message) || g.isLearnerWithoutSpace(sender, message.GetFrom()) {
			return
		}
		// Raft would repeat an append on every heartbeat for as long as the follower's disk stalls, or its response is held.
		if message.GetReject() && m.isProbing(message.GetFrom()) {
			m.markFollowerActive(message)
			return
		}
		if m.findCatchUp(message.GetFrom()).holdsResponses() {
			return
		}
	case raftpb.MsgPreVote:
		g.activate()
		if !g.election.admitPreVote(message) {
			return
		}
	case raftpb.MsgVote:
		g.election.handleVoteRequest(message)
		return
	case raftpb.MsgTimeoutNow:
		if g.host.isStopping.Load() {
			return
		}
	case raftpb.MsgSnap:
		if !g.acceptSnapshot(message) {
			return
		}
		m.includeRecipient(message.Snapshot)
	case raftpb.MsgHeartbeat:
		if err := m.checkAcknowledgedLog(message); err != nil {
			g.abort(err)
			return
		}
	}
	g.stepMessage(message)
}

// markFollowerActive counts a withheld heartbeat response of a probed follower for CheckQuorum, which would otherwise depose
// each new leader that needs a slow disk. That is Raft's only reaction to the rejection of an index that it has not probed.
func (m *messageRouter) markFollowerActive(response *raftpb.Message) {
	m.group.stepMessage(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: response.From, To: response.To, Term: response.Term, Reject: new(true), Index: new(uint64(math.MaxUint64)),
	})
}

// precedesSnapshot reports whether an append response acknowledges only entries that the leader has truncated, while
// it probes the follower. Raft would answer each such response with another copy of the snapshot.
func (m *messageRouter) precedesSnapshot(response *raftpb.Message) bool {
	firstIndex, err := m.group.storage.FirstIndex()
	return err == nil && !response.GetReject() && response.GetIndex()+1 < firstIndex && response.GetTerm() == m.group.term.Load() && m.isProbing(response.GetFrom())
}

func (m *messageRouter) isProbing(replicaID uint64) (probing bool) {
	m.group.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		probing = probing || (id == replicaID && progress.State == tracker.StateProbe)
	})
	return probing
}

// includeRecipient adds this replica, as a learner, to a snapshot from before it joined. A leader's
// snapshot is at its truncation point, and Raft ignores a snapshot that does not list its recipient.
func (m *messageRouter) includeRecipient(snapshot *raftpb.Snapshot) {
	g := m.group
	confState := raftpb.EnsureSnapshot(snapshot).Metadata.ConfState
	if !slices.Contains(slices.Concat(confState.Voters, confState.VotersOutgoing, confState.Learners), g.replicaID) {
		confState.Learners = append(confState.Learners, g.replicaID)
	}
}

// checkAcknowledgedLog detects an old disk that passed the startup check because its witnesses were absent.
// A heartbeat's commit index is at most the index that the recipient has acknowledged as durable.
func (m *messageRouter) checkAcknowledgedLog(heartbeat *raftpb.Message) error {
	lastIndex, err := m.group.storage.LastIndex()
	if err == nil && heartbeat.GetCommit() > lastIndex {
		return fmt.Errorf("%w: the log ends at index %d, but index %d was acknowledged", diskcheck.ErrOldDisk, lastIndex, heartbeat.GetCommit())
	}
	return err
}

func (m *messageRouter) sendMessage(message *raftpb.Message) {
	g := m.group
	switch message.GetType() {
	case raftpb.MsgApp:
		m.chargeCatchUp(message)
	case raftpb.MsgAppResp:
		m.reportSubscribers(message)
		if !message.GetReject() && m.mayHaveUnavailableVoter() {
			message.RejectHint = new(conditionalResponseHint)
		}
	case raftpb.MsgPreVote:
		g.election.lastEntry = entryID{term: message.GetLogTerm(), index: message.GetIndex()}
	case raftpb.MsgHeartbeatResp:
		// Raft does not use this field here. It signals to the leader that a response is waiting for the disk.
		message.Reject = new(g.pendingWriteCount > 0)
	case raftpb.MsgSnap:
		// The next append follows the snapshot on the same stream, and is rejected if the snapshot was lost.
		g.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
	g.election.addCommitHint(message)
	if !m.holdEmptyAppend(message) {
		m.transmitMessage(message)
	}
}

func (m *messageRouter) transmitMessage(message *raftpb.Message) {
	g := m.group
	if destination := m.routes[message.GetTo()]; destination.IsAvailable() {
		g.worker.output.addMessage(destination, Message{GroupID: g.id, Raft: message})
	} else {
		g.raft.ReportUnreachable(message.GetTo())
	}
}
