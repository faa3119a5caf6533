package quorumrecovery

import (
	"cmp"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// replica is a replica on a log node that answered.
type replica struct {
	*peerpb.ReplicaDescription
	node string
}

// getLastPositionTerm returns an upper bound for the quarantined replica of an earlier release.
func (r replica) getLastPositionTerm(slot int) uint64 {
	if slot >= len(r.LastPositionTerms) {
		return r.LastTerm
	}
	return r.LastPositionTerms[slot]
}

// ShardPlan describes what a recovery keeps of one shard.
type ShardPlan struct {
	Index uint32
	// HasQuorum means that a majority of the shard's log replicas survives with every flushed position, so no acknowledged write is lost.
	HasQuorum  bool
	Checkpoint uint64
	// LastPosition is the last position that is kept. Without a quorum, later writes may have been acknowledged.
	LastPosition uint64
	// CommittedPosition is set without a quorum. A later leader may have assigned the kept positions after it to other writes.
	CommittedPosition uint64
	// EarlierSources hold the first positions after Checkpoint, in order, if SourceNode lacks some of them.
	EarlierSources []LogSource
	// SourceNode holds the remaining positions through LastPosition. It is empty if LastPosition equals Checkpoint.
	SourceNode string
	// SourceQuarantine names the quarantined WAL of SourceNode that holds them, or is empty for its running replica.
	SourceQuarantine string
	// UnverifiedRowCount positions through Checkpoint are not known to be committed in the first source. Without a quorum, the copy
	// compares them with the flushed rows, and keeps only those if they differ.
	UnverifiedRowCount uint64
}

// LogSource is a log that holds a shard's positions after those of the preceding source, through LastPosition.
type LogSource struct {
	// Quarantine is empty for the running replica of Node.
	Node, Quarantine string
	LastPosition     uint64
}

// ListSources returns the logs that hold the positions in (Checkpoint, LastPosition], in order.
func (p ShardPlan) ListSources() []LogSource {
	if p.SourceNode == "" {
		return nil
	}
	return append(slices.Clone(p.EarlierSources), LogSource{p.SourceNode, p.SourceQuarantine, p.LastPosition})
}

// continuation describes by group how far the quarantined replicas continue each shard's element of startPositions.
type continuation struct {
	startPositions []uint64
	replicas       map[uint32][]replica
}

// findOutdatedGroups needs manifests that were read before the survivors. The leader of such a group refuses writes.
func (p *Plan) findOutdatedGroups(manifests map[uint32]manifest.Manifest) {
	p.outdatedGroups = map[uint32]bool{}
	for index, current := range manifests {
		group, slot := shard.GetLogGroup(index, p.Collection.LogGroupCount), index/p.Collection.LogGroupCount
		if survivors := p.survivors[group]; len(survivors) > 0 && slices.MaxFunc(survivors, compareLogs).LastPositions[slot] < current.Checkpoint {
			p.outdatedGroups[group] = true
		}
	}
}

func (p *Plan) updateShards(checkpoints []uint64) {
	for index, checkpoint := range checkpoints {
		p.UpdateShard(uint32(index), checkpoint)
	}
}

// UpdateShard plans one shard for its current checkpoint. Calls for different shards may be concurrent.
func (p *Plan) UpdateShard(index uint32, checkpoint uint64) ShardPlan {
	group, slot := shard.GetLogGroup(index, p.Collection.LogGroupCount), int(index/p.Collection.LogGroupCount)
	plan := planShard(p.survivors[group], slot, checkpoint)
	if plan.HasQuorum = plan.HasQuorum && !p.outdatedGroups[group]; !plan.HasQuorum {
		plan.extendFromQuarantines(p.survivors[group], p.quarantined[group], slot)
		for _, next := range p.continuations {
			if next.startPositions[index] <= plan.CommittedPosition {
				plan.appendSource(p.survivors[group], next.replicas[group], slot)
			}
		}
	}
	plan.Index = index
	p.Shards[index] = plan
	return plan
}

// extendFromQuarantines takes a quarantined log that reaches further, or a later term. Its uncommitted records count only if no log has
// a later term and they continue the checkpoint, as in planShard.
func (p *ShardPlan) extendFromQuarantines(survivors, quarantined []replica, slot int) {
	p.CommittedPosition = p.Checkpoint
	if p.SourceNode != "" {
		best := slices.MaxFunc(survivors, compareLogs)
		p.CommittedPosition = max(p.Checkpoint, best.AppliedPositions[slot])
		// A log that reaches a record of a later term has every committed record of best.
		if slices.ContainsFunc(quarantined, func(candidate replica) bool { return candidate.getLastPositionTerm(slot) > best.LastTerm }) {
			if p.LastPosition = p.CommittedPosition; p.LastPosition == p.Checkpoint {
				p.SourceNode, p.UnverifiedRowCount = "", 0
			}
		}
	}
	for _, candidate := range quarantined {
		position := candidate.AppliedPositions[slot]
		if (position >= p.Checkpoint || hasVoterMajority(survivors)) && candidate.LastTerm == slices.MaxFunc(slices.Concat(survivors, quarantined), compareLogs).LastTerm {
			position = candidate.LastPositions[slot]
		}
		if position > p.LastPosition {
			p.LastPosition, p.SourceNode, p.SourceQuarantine = position, candidate.node, candidate.Quarantine
			p.CommittedPosition = max(p.Checkpoint, candidate.AppliedPositions[slot])
			p.UnverifiedRowCount = p.CommittedPosition - candidate.AppliedPositions[slot]
		}
	}
}

// appendSource continues the committed positions with a quarantined log that reaches further. Only committed records are the same in all logs.
func (p *ShardPlan) appendSource(survivors, quarantined []replica, slot int) {
	next := ShardPlan{Checkpoint: p.CommittedPosition, LastPosition: p.LastPosition}
	if next.extendFromQuarantines(survivors, quarantined, slot); next.SourceNode == "" || next.UnverifiedRowCount > 0 && p.CommittedPosition > p.Checkpoint {
		return
	}
	next.Checkpoint, next.EarlierSources = p.Checkpoint, p.EarlierSources
	if p.CommittedPosition > p.Checkpoint {
		next.EarlierSources = append(next.EarlierSources, LogSource{p.SourceNode, p.SourceQuarantine, p.CommittedPosition})
	}
	*p = next
}

// compareLogs orders replicas as a Raft election does.
func compareLogs(a, b replica) int {
	return cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex), cmp.Compare(a.AppliedIndex, b.AppliedIndex))
}

// planShard takes the log that would win a Raft election among the survivors. slot is the shard's rank in its group.
func planShard(survivors []replica, slot int, checkpoint uint64) ShardPlan {
	plan := ShardPlan{Checkpoint: checkpoint, LastPosition: checkpoint}
	if len(survivors) == 0 {
		return plan
	}
	best := slices.MaxFunc(survivors, compareLogs)
	plan.HasQuorum = true
	for _, membership := range append([]*peerpb.Membership{best.Membership}, best.UnappliedMemberships...) {
		for _, voters := range membership.ListVoterSets() {
			plan.HasQuorum = plan.HasQuorum && isMajority(survivors, best, voters)
		}
	}
	// A minority's unapplied entries may have been replaced by a later leader. They then do not continue a
	// checkpoint that is past the applied position, and could put an old write after a newer one.
	continuesCheckpoint := hasVoterMajority(survivors) || best.AppliedPositions[slot] >= checkpoint
	if continuesCheckpoint && best.LastPositions[slot] > checkpoint {
		plan.LastPosition, plan.SourceNode = best.LastPositions[slot], best.node
		plan.UnverifiedRowCount = checkpoint - min(checkpoint, best.AppliedPositions[slot])
	}
	return plan
}

// hasVoterMajority reports whether most voters survive with their replicas, even if those await an absent voter's report. Unless
// one of their disks has lost writes, their best log has every committed entry, and so has any log of a later term.
func hasVoterMajority(survivors []replica) bool {
	if len(survivors) == 0 {
		return false
	}
	best := slices.MaxFunc(survivors, compareLogs)
	for _, membership := range append([]*peerpb.Membership{best.Membership}, best.UnappliedMemberships...) {
		for _, voters := range membership.ListVoterSets() {
			survivingVoters := slices.DeleteFunc(slices.Clone(voters), func(member *peerpb.Member) bool {
				return !slices.ContainsFunc(survivors, func(r replica) bool { return r.ReplicaId == member.ReplicaId })
			})
			if len(survivingVoters) <= len(voters)/2 {
				return false
			}
		}
	}
	return true
}

// isMajority does not count a survivor that may have lost entries which best lacks, and an absent voter holds.
func isMajority(survivors []replica, best replica, voters []*peerpb.Member) bool {
	isAbsent := func(node string) bool {
		return !slices.ContainsFunc(survivors, func(r replica) bool { return r.node == node })
	}
	voterCount, survivorCount, completeCount := len(voters), 0, 0
	for _, member := range voters {
		index := slices.IndexFunc(survivors, func(r replica) bool { return r.ReplicaId == member.ReplicaId })
		if index < 0 {
			continue
		}
		survivorCount++
		requirement := survivors[index].Requirement
		exceedsBest := cmp.Or(cmp.Compare(requirement.GetLogEnd().GetTerm(), best.LastTerm), cmp.Compare(requirement.GetLogEnd().GetIndex(), best.LastIndex)) > 0
		if len(requirement.GetAwaitedNodes()) == 0 && (!exceedsBest || !isAbsent(requirement.GetLogNode())) {
			completeCount++
		}
	}
	return completeCount > voterCount/2 || voterCount > 0 && survivorCount == voterCount
}
