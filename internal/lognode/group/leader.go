package group

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/conflict"
	"github.com/gunnarsen-visual/veclog/internal/lognode/leadership"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

// leader is the state of one leadership, from the time that the replica has applied an entry of its own term.
type leader struct {
	group     *Group
	proposals proposalQueue
	transfer  transferState
	// fence is the last proposed write fence, or else the applied one.
	fence record.Fence
	// queuedBytes is the size of the records that have positions and are not applied.
	queuedBytes int64
	inSync      inSyncSet
	delays      followerDelays
	// The group may resign until successorExpiry. The followers alone could not depose it, because its appends end their pre-votes.
	successorExpiry time.Time
	// trackers end with the leadership, because the next leader must reject every read that precedes its own tracking.
	trackers map[*shardLog]*conflict.Tracker
	// timeCheckIndex was the last index at timeCheckTime, when recordLogTime last found itself due.
	timeCheckIndex uint64
	timeCheckTime  time.Time
}

// servingTerm is an immutable description of a serving leader's term and configuration.
type servingTerm struct {
	term         uint64
	otherVoters  []remoteReplica
	announcement *logpb.Leadership
}

type remoteReplica struct {
	peer      *Peer
	replicaID uint64
}

// isServing reports whether the replica leads and has applied every entry of earlier terms.
func (g *Group) isServing() bool { return g.leader != nil }

// beginLeadership runs when a leader applies the first entry of its term, which is then its last entry.
func (g *Group) beginLeadership() {
	g.leader = &leader{group: g, fence: g.state.fence, trackers: map[*shardLog]*conflict.Tracker{}}
	g.leader.proposals.lastIndex, g.election.expectedMatch = g.state.appliedIndex, g.state.appliedIndex
	for _, s := range g.state.shards {
		s.committedHead.Store(s.head)
	}
	g.collection.headVersion.Add(1)
	g.leader.inSync = newInSyncSet(g.commitIndex)
	g.leader.inSync.update(g.commitIndex, g.leader.listFollowerMatches())
	g.leader.publishLeadership()
	g.host.metrics.Elections.Inc()
	g.host.LedGroupCount.Add(1)
}

func (g *Group) endLeadership() {
	if g.servingTerm.Swap(nil) != nil {
		g.leader.abandonBatches()
		g.leader = nil
		g.host.LedGroupCount.Add(-1)
	}
}

func (l *leader) publishLeadership() {
	g := l.group
	current := &servingTerm{term: g.term.Load()}
	current.announcement = &logpb.Leadership{CollectionId: g.id.Collection, Group: g.id.Index, Term: current.term}
	for _, member := range g.state.membership.Members {
		if !member.Learner && member.ReplicaId != g.replicaID {
			current.otherVoters = append(current.otherVoters, remoteReplica{peer: g.router.routes[member.ReplicaId], replicaID: member.ReplicaId})
		}
	}
	l.updateTimedFollowers(current.otherVoters)
	current.announcement.InSyncFollowers = l.listSources()
	for _, follower := range l.delays.followers {
		if !follower.lateUntil.IsZero() {
			current.announcement.LateFollowers = append(current.announcement.LateFollowers, follower.peer.name)
		}
	}
	g.servingTerm.Store(current)
	g.host.LeaderWatchers.Announce(current.announcement)
}

// tick runs on each tick of a serving leader.
func (l *leader) tick() error {
	g := l.group
	l.detectSlowDisk()
	if len(l.proposals.batches) > 0 {
		// A write that is still waiting counts with its age.
		g.host.slowness.AddWrites(g.worker.now.Sub(l.proposals.getReadyTime(0)), 0)
		g.host.slowness.AddQueueAge(g.worker.now.Sub(l.proposals.batches[0].admittedAt))
	}
	if l.inSync.update(g.commitIndex, l.listFollowerMatches()) || !slices.Equal(l.listSources(), g.servingTerm.Load().announcement.InSyncFollowers) {
		l.publishLeadership()
	}
	l.sampleFollowers()
	l.transfer.backoffTicks, l.transfer.ageTicks = max(l.transfer.backoffTicks-1, 0), min(l.transfer.ageTicks+1, initialBackoffTicks)
	if l.transfer.remainingTicks > 0 {
		if l.transfer.remainingTicks--; l.transfer.remainingTicks == 0 {
			l.transferLeadership(g.replicaID) // This cancels the transfer.
			l.transfer.backoffTicks = transferBackoffTicks
		}
		return nil
	}
	// Under overload no follower is within a tick of the last entry, but a transfer is what relieves the node.
	members := l.listMembers(min(g.election.expectedMatch, l.inSync.getPreviousCommit()))
	if !membership.IsPlacementReached(members, g.GetPlacement().Nodes) {
		g.activate()
	}
	l.detectBlockedMove(members)
	if l.hasSuccessor(members) {
		g.host.slowness.ReportSuccessor()
		l.successorExpiry = g.worker.now.Add(leadership.SuccessorLifetime)
	}
	if g.worker.now.Before(l.successorExpiry) && !g.isThrottled() && g.host.IsResigned() {
		g.resign()
		return nil
	}
	if l.startTransfer(members) {
		return nil
	}
	return l.reconcileMembership(members)
}

// listMembers describes every member. A replica is caught up if it has stored expectedIndex.
func (l *leader) listMembers(expectedIndex uint64) []membership.Status {
	g := l.group
	members := make([]membership.Status, len(g.state.membership.Members))
	for index, member := range g.state.membership.Members {
		status := membership.Status{Member: member, IsLeader: member.ReplicaId == g.replicaID}
		status.IsAvailable, status.IsCaughtUp = status.IsLeader, status.IsLeader
		if disk := g.router.routes[member.ReplicaId].GetDisk(); disk != nil {
			status.IsAvailable, status.IsLost = true, !membership.BelongsToDisk(g.id.Collection, member.ReplicaId, disk)
		}
		members[index] = status
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		for index := range members {
			if members[index].ReplicaId == id && progress.State == tracker.StateReplicate && progress.Match >= expectedIndex {
				members[index].IsCaughtUp = true
			}
		}
	})
	return members
}

// reconcileMembership proposes the next membership change, unless one is still unapplied.
func (l *leader) reconcileMembership(members []membership.Status) error {
	g := l.group
	if l.proposals.membershipIndex > g.state.appliedIndex {
		return nil
	}
	if g.state.membership.IsJoint() {
		return l.finishReplacement()
	}
	// A leader that lacks the meta nodes would undo a completed move, and add a node that may be drained.
	revision := g.collection.placementRevision.Load()
	if revision < g.state.membership.PlacementRevision {
		return nil
	}
	canJoin := func(node string) bool { return g.host.Peers.Get(node).GetDisk() != nil }
	desiredNodes := g.GetPlacement().Nodes
	change := membership.PlanChange(members, desiredNodes, canJoin)
	if change == nil {
		return nil
	}
	next := g.state.membership.CloneVT()
	next.PlacementRevision = revision
	if change.Type == raftpb.ConfChangeAddNode {
		if leaving := membership.FindReplacedVoter(members, desiredNodes); leaving != nil {
			return l.beginReplacement(next, change.Node, leaving.ReplicaId)
		}
	}
	return l.proposeMembershipChange(next, change)
}

// beginReplacement proposes the joint membership in which the learner on joiningNode replaces a voter.
func (l *leader) beginReplacement(next *peerpb.Membership, joiningNode string, leavingID uint64) error {
	joining := next.Members[slices.IndexFunc(next.Members, func(member *peerpb.Member) bool { return member.Node == joiningNode })]
	joining.Learner, next.JoiningReplicaId, next.LeavingReplicaId = false, joining.ReplicaId, leavingID
	data, err := next.MarshalVT()
	if err != nil {
		return err
	}
	l.proposeConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Context: data, Changes: []*raftpb.ConfChangeSingle{
		{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &joining.ReplicaId}, {Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &leavingID},
	}})
	return nil
}

// finishReplacement proposes to leave the joint membership.
func (l *leader) finishReplacement() error {
	joint := l.group.state.membership
	next := &peerpb.Membership{Members: slices.DeleteFunc(slices.Clone(joint.Members), func(member *peerpb.Member) bool { return member.ReplicaId == joint.LeavingReplicaId })}
	next.PlacementRevision = joint.PlacementRevision
	data, err := next.MarshalVT()
	if err != nil {
		return err
	}
	l.proposeConfChange(&raftpb.ConfChangeV2{Context: data})
	return nil
}

func (l *leader) proposeMembershipChange(next *peerpb.Membership, change *membership.Change) error {
	g := l.group
	if change.Type == raftpb.ConfChangeAddLearnerNode {
		replicaID := membership.BuildReplicaID(l.proposals.lastIndex+1, g.host.Peers.Get(change.Node).disk.Load())
		next.Members = append(next.Members, &peerpb.Member{ReplicaId: replicaID, Node: change.Node})
	}
	index := slices.IndexFunc(next.Members, func(member *peerpb.Member) bool { return member.Node == change.Node })
	member := next.Members[index]
	member.Learner = change.Type == raftpb.ConfChangeAddLearnerNode
	if change.Type == raftpb.ConfChangeRemoveNode {
		next.Members = slices.Delete(next.Members, index, index+1)
	}
	data, err := next.MarshalVT()
	if err != nil {
		return err
	}
	l.proposeConfChange(&raftpb.ConfChange{Type: &change.Type, NodeId: &member.ReplicaId, Context: data})
	return nil
}

func (l *leader) proposeConfChange(change raftpb.ConfChangeI) {
	// Raft drops the proposal during a leadership transfer. A later tick plans the change again.
	if g := l.group; g.raft.ProposeConfChange(change) == nil {
		l.proposals.lastIndex++
		l.proposals.membershipIndex, l.successorExpiry = l.proposals.lastIndex, time.Time{}
		g.host.metrics.MembershipChanges.Inc()
		g.markDirty()
	}
}
