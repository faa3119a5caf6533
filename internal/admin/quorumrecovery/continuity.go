package quorumrecovery

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// This file decides whether the unapplied entries of a log continue the flushed rows. Without a quorum, they may come
// from a deposed leader:
//
//  1. The leader A of term 2 is cut off. It stores, but cannot commit, other writes at position 10 and an insert of key k at position 11.
//  2. B and C elect a leader of term 3, which commits a delete of k at position 10. A flush node seals that position.
//  3. The disks of B and C are lost, or return as old copies.
//  4. A recovery that appends A's position 11 to the segments undoes the flushed delete.
//
// Invariant: a recovery keeps an unapplied record only if its log equals the committed log through the shard's checkpoint.
// The manifest names the Raft entry of the checkpoint, here one of term 3, which A lacks. The shards of a group share
// one log, so a mismatch in one shard discards the unapplied entries of that log for all of them.

// matchesCheckpoint is true if current has no CheckpointEntry.
func (r replica) matchesCheckpoint(current manifest.Manifest) bool {
	return r.MatchesCommittedEntry(current.CheckpointEntry.Term, current.CheckpointEntry.Index)
}

// matchesGroup reports whether r matches the checkpoints of all its shards, as of the plan.
func (p *Plan) matchesGroup(r replica) bool {
	for index := r.Group; index < p.Collection.ShardCount; index += p.Collection.LogGroupCount {
		if !r.matchesCheckpoint(p.manifests[index]) {
			return false
		}
	}
	return true
}

// discardUnverifiedEntries returns a copy of replicas in which a log that is not known to continue current, the manifest of the
// shard index, ends at its applied index. A flush node may have advanced current since the plan.
func (p *Plan) discardUnverifiedEntries(replicas []replica, index uint32, current manifest.Manifest) []replica {
	_, slot := p.locateShard(index)
	replicas = slices.Clone(replicas)
	for replicaIndex, r := range replicas {
		isVerifiable := current.CheckpointEntry != shard.EntryID{} || r.AppliedPositions[slot] >= current.Checkpoint
		if !isVerifiable || !r.matchesCheckpoint(current) || !p.matchesGroup(r) {
			replicas[replicaIndex] = r.discardUnappliedEntries()
		}
	}
	return replicas
}

// discardUnappliedEntries returns r with a log that ends at its applied index. The terms of the result are 0, so that compareLogs
// prefers every log that has kept its entries.
func (r replica) discardUnappliedEntries() replica {
	r.ReplicaDescription = r.CloneVT()
	r.LastTerm, r.LastIndex, r.LastPositions, r.UnappliedTermEnds = 0, r.AppliedIndex, r.AppliedPositions, nil
	clear(r.LastPositionTerms)
	return r
}
