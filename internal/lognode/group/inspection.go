package group

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/internal/lognode/membership"
)

// Unless its comment says otherwise, a function of this file must run on the group's worker.

// Status describes a replica for readiness checks.
type Status struct {
	IsFrozen bool
	// LeaderID is raft.None unless the replica knows a leader.
	LeaderID uint64
	// IsMoveSource means that the replica is being replaced, and may already have been removed.
	IsMoveSource bool
	// LacksLeader and IsCatchingUp are false for a replica whose move is complete.
	LacksLeader bool
	// IsCatchingUp is false for a group without a quorum, because the replica has nothing to catch up with.
	IsCatchingUp bool
}

// GetStatus returns the replica's Status.
func GetStatus(g *Group) Status {
	placement := g.GetPlacement()
	result := Status{IsFrozen: g.collection.frozen.Load(), LeaderID: g.leaderID, IsMoveSource: isMoveSource(placement, g.host.config.Name)}
	if !result.IsMoveSource && !slices.Contains(placement.Nodes, g.host.config.Name) {
		return result
	}
	if g.hasOutlastedQuorum() {
		result.LeaderID, result.LacksLeader, result.IsCatchingUp = raft.None, true, !result.IsFrozen && g.isolation.tickCount <= electionTicks+fastElectionTicks
	} else if result.LacksLeader = g.leaderID == raft.None; result.LacksLeader {
		result.IsCatchingUp = !result.IsFrozen && (g.election.leaderlessTicks <= fastElectionTicks || g.awaitsReachableNodes())
	} else {
		member := membership.FindMember(g.state.membership, g.replicaID)
		result.IsCatchingUp = !result.IsFrozen && (member == nil || member.Learner || g.state.appliedIndex < g.router.firstLeaderCommit || g.GetRequirement() != nil)
	}
	return result
}

// ListLeaderships describes the groups whose serving leader is on this node. It may be called from any goroutine.
func ListLeaderships(catalog *Catalog) (leaderships []*logpb.Leadership) {
	for g := range catalog.ListGroups() {
		if current := g.servingTerm.Load(); current != nil {
			leaderships = append(leaderships, current.announcement)
		}
	}
	return leaderships
}

// IsReplayingLog reports whether the replica has yet to apply entries that were stored as committed at its opening.
func IsReplayingLog(g *Group) bool { return g.state.appliedIndex < g.initialCommitIndex }

// DescribeReplica describes the applied state. DescribeUnappliedEntries completes the result.
func DescribeReplica(g *Group) *peerpb.ReplicaDescription {
	description := &peerpb.ReplicaDescription{
		Group: g.id.Index, ReplicaId: g.replicaID, AppliedIndex: g.state.appliedIndex, Membership: g.state.membership,
		Requirement: g.GetRequirement(),
	}
	if g.role == raft.StateLeader {
		description.LastProposed = &peerpb.EntryID{Term: g.lastQueuedEntry.term, Index: g.lastQueuedEntry.index}
	}
	for _, s := range g.state.shards {
		description.AppliedPositions = append(description.AppliedPositions, s.head)
		description.LastPositions = append(description.LastPositions, s.head)
	}
	return description
}

// DescribeUnappliedEntries may be called from any goroutine.
func DescribeUnappliedEntries(g *Group, description *peerpb.ReplicaDescription) error {
	storedIndex, err := g.storage.LastIndex()
	if err != nil {
		return err
	}
	// A snapshot is applied before it is stored, which a hung disk delays without limit.
	description.LastIndex = min(description.AppliedIndex, storedIndex)
	if description.LastTerm, err = g.storage.Term(description.LastIndex); err != nil || storedIndex < description.AppliedIndex {
		return err
	}
	return logentry.VisitStored(g.storage, description.AppliedIndex+1, func(entry *raftpb.Entry, records []logentry.Record) error {
		description.AppendEntry(entry.GetTerm(), entry.GetIndex())
		for index := range records {
			description.LastPositions[g.state.getShardSlot(records[index].ShardIndex)] = records[index].GetLastPosition()
		}
		if !membership.IsChange(entry) {
			return nil
		}
		_, next, err := membership.DecodeChange(entry)
		description.UnappliedMemberships = append(description.UnappliedMemberships, next)
		return err
	})
}

// ReportMembers describes the members for the coordinator. It returns false unless g is a serving leader with a
// settled membership.
func ReportMembers(g *Group) (*metapb.GroupReport, bool) {
	if !g.isServing() || g.hasOutlastedQuorum() || g.leader.proposals.membershipIndex > g.state.appliedIndex {
		return nil, false
	}
	report := &metapb.GroupReport{Group: g.id.Index}
	for _, member := range g.leader.listMembers(g.election.expectedMatch) {
		if member.IsLost {
			return nil, false
		}
		if member.Learner {
			report.Learners = append(report.Learners, member.Node)
		} else {
			report.Voters = append(report.Voters, member.Node)
		}
	}
	return report, true
}

// HealthReport describes a led group as of a commit index that its followers are expected to reach.
type HealthReport struct {
	*nodepb.LogGroupHealth
	Group         *Group
	ExpectedIndex uint64
	AwaitsVoter   bool
}

// ReportHealth returns false unless g is a serving leader. An expectedIndex of 0 stands for the commit index.
func ReportHealth(g *Group, expectedIndex uint64) (HealthReport, bool) {
	if !g.isServing() || g.hasOutlastedQuorum() {
		return HealthReport{}, false
	}
	expectedIndex = cmp.Or(expectedIndex, g.commitIndex)
	report := HealthReport{LogGroupHealth: &nodepb.LogGroupHealth{CollectionId: g.id.Collection}, Group: g, ExpectedIndex: expectedIndex}
	for _, member := range g.leader.listMembers(expectedIndex) {
		switch {
		case member.Learner || member.IsLost || !member.IsAvailable:
		case member.IsCaughtUp:
			report.SyncedNodes = append(report.SyncedNodes, member.Node)
		default:
			report.AwaitsVoter = true
		}
	}
	for _, s := range g.state.shards {
		report.Shards = append(report.Shards, &nodepb.LogShardHealth{
			Shard: s.id.Index, CheckpointAgeNs: int64(s.stall.GetAge(g.worker.now)), IsCheckpointOverdue: s.stall.IsStalled(),
			InsertRefusal: g.host.admission.predictRefusal(g, s),
		})
	}
	return report, true
}

// PinnedLog lists the shards that pin a group's log, with their heads and flush nodes. The slices are parallel.
type PinnedLog struct {
	CollectionID uint64
	Size         admission.LogSize
	Shards       []uint32
	Positions    []uint64
	FlushNodes   []string
}

// DescribePinnedLog returns false if the group pins nothing.
func DescribePinnedLog(g *Group) (PinnedLog, bool) {
	return describeUnsealedShards(g, func(*shardLog) bool { return true }), g.state.pinned != admission.LogSize{}
}

// DescribeFullShards lists the led shards that need a seal because of their own backlog limit, or all unsealed shards if
// they delay an erasure. It returns false if there are none.
func DescribeFullShards(g *Group) (PinnedLog, bool) {
	if g.needsSealForErasure() {
		return DescribePinnedLog(g)
	}
	full := describeUnsealedShards(g, g.host.admission.needsEarlySeal)
	return full, g.isServing() && len(full.Shards) > 0
}

func describeUnsealedShards(g *Group, isSelected func(*shardLog) bool) PinnedLog {
	pinned, placements := PinnedLog{CollectionID: g.id.Collection, Size: g.state.pinned}, g.collection.placement.Load().Shards
	for _, s := range g.state.shards {
		if s.checkpoint < s.head && !g.collection.frozen.Load() && isSelected(s) {
			pinned.Shards, pinned.Positions = append(pinned.Shards, s.id.Index), append(pinned.Positions, s.head)
			pinned.FlushNodes = append(pinned.FlushNodes, placements[s.id.Index].FlushNode)
		}
	}
	return pinned
}
