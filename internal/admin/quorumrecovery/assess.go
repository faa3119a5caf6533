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

// findOutdatedGroups needs manifests that were read before the survivors. The best log of such a group lacks a flushed record,
// so a disk has lost writes even if a majority survives.
func (p *Plan) findOutdatedGroups(manifests map[uint32]manifest.Manifest) {
	p.outdatedGroups = map[uint32]bool{}
	for index, current := range manifests {
		group, slot := p.locateShard(index)
		if len(p.survivors[group]) == 0 {
			continue
		}
		best := slices.MaxFunc(p.survivors[group], compareLogs)
		if best.LastPositions[slot] < current.Checkpoint || !best.matchesCheckpoint(current) {
			p.outdatedGroups[group] = true
		}
	}
}

// locateShard returns the shard's log group, and its rank in that group.
func (p *Plan) locateShard(index uint32) (group uint32, slot int) {
	return shard.GetLogGroup(index, p.Collection.LogGroupCount), int(index / p.Collection.LogGroupCount)
}

func (p *Plan) updateShards() {
	for index := range p.Collection.ShardCount {
		p.UpdateShard(index, p.manifests[index])
	}
}

// UpdateShard plans one shard for its current manifest. Calls for different shards may be concurrent.
func (p *Plan) UpdateShard(index uint32, current manifest.Manifest) ShardPlan {
	group, slot := p.locateShard(index)
	plan := ShardPlan{Index: index, Checkpoint: current.Checkpoint, LastPosition: current.Checkpoint}
	if plan.HasQuorum = hasQuorum(p.survivors[group]) && !p.outdatedGroups[group]; plan.HasQuorum {
		plan.extendFromSurvivors(p.survivors[group], slot)
	} else {
		survivors := p.discardUnverifiedEntries(p.survivors[group], index, current)
		plan.CommittedPosition = plan.extendFromSurvivors(survivors, slot)
		plan.extendFromQuarantines(survivors, p.discardUnverifiedEntries(p.quarantined[group], index, current), slot)
		for _, next := range p.continuations {
			if next.startPositions[index] <= plan.CommittedPosition {
				plan.appendSource(survivors, p.discardUnverifiedEntries(next.replicas[group], index, current), slot)
			}
		}
	}
	p.Shards[index] = plan
	return plan
}

// extendFromSurvivors takes the log that would win a Raft election, and returns the last kept position that is known to be committed.
func (p *ShardPlan) extendFromSurvivors(survivors []replica, slot int) (committedPosition uint64) {
	if len(survivors) == 0 {
		return p.Checkpoint
	}
	best := slices.MaxFunc(survivors, compareLogs)
	if best.LastPositions[slot] > p.Checkpoint {
		p.LastPosition, p.SourceNode = best.LastPositions[slot], best.node
	}
	return max(p.Checkpoint, best.AppliedPositions[slot])
}

// extendFromQuarantines takes a quarantined log that reaches further, or a later term. Its uncommitted records count only if no log has
// a later term.
func (p *ShardPlan) extendFromQuarantines(survivors, quarantined []replica, slot int) {
	if p.SourceNode != "" {
		// A log that reaches a record of a later term has every committed record of the best survivor.
		survivorTerm := slices.MaxFunc(survivors, compareLogs).LastTerm
		if slices.ContainsFunc(quarantined, func(candidate replica) bool { return candidate.LastPositionTerms[slot] > survivorTerm }) {
			if p.LastPosition = p.CommittedPosition; p.LastPosition == p.Checkpoint {
				p.SourceNode = ""
			}
		}
	}
	for _, candidate := range quarantined {
		position := candidate.AppliedPositions[slot]
		if candidate.LastTerm == slices.MaxFunc(slices.Concat(survivors, quarantined), compareLogs).LastTerm {
			position = candidate.LastPositions[slot]
		}
		if position > p.LastPosition {
			p.LastPosition, p.SourceNode, p.SourceQuarantine = position, candidate.node, candidate.Quarantine
			p.CommittedPosition = max(p.Checkpoint, candidate.AppliedPositions[slot])
		}
	}
}

// appendSource continues the committed positions with a quarantined log that reaches further. Only committed records are the same in all logs.
func (p *ShardPlan) appendSource(survivors, quarantined []replica, slot int) {
	next := ShardPlan{Index: p.Index, Checkpoint: p.CommittedPosition, CommittedPosition: p.CommittedPosition, LastPosition: p.LastPosition}
	if p.CommittedPosition > p.Checkpoint {
		quarantined = slices.Clone(quarantined)
		for index, candidate := range quarantined {
			if candidate.AppliedPositions[slot] < p.CommittedPosition {
				// Its term still shows that the uncommitted records of an earlier term were replaced.
				quarantined[index] = candidate.discardUnappliedEntries()
				quarantined[index].LastTerm = candidate.LastTerm
			}
		}
	}
	if next.extendFromQuarantines(survivors, quarantined, slot); next.SourceNode == "" {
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

// hasQuorum reports whether the survivors are a majority of each membership that their best log holds.
func hasQuorum(survivors []replica) bool {
	if len(survivors) == 0 {
		return false
	}
	best := slices.MaxFunc(survivors, compareLogs)
	for _, membership := range append([]*peerpb.Membership{best.Membership}, best.UnappliedMemberships...) {
		for _, voters := range membership.ListVoterSets() {
			if !isMajority(survivors, best, voters) {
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
