package shardowner

import (
	"cmp"
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// commit swaps the manifest for its next version, which adds a seal, applies a merge, or does both or neither.
type commit struct {
	next    manifest.Manifest
	hasSeal bool
	merge   *merge
	keys    *compaction.KeyCache
	// lowWatermark is that of a garbageReadState with next.
	lowWatermark uint64
}

func (m *Machine) planCommit(now time.Time) {
	seal, merge := m.sealing.uncommitted, m.compaction.findWrittenMerge()
	if m.slots[commitSlot] != nil || seal == nil && merge == nil && !m.commitRequested {
		return
	}
	next := m.manifest
	if merge != nil {
		// The commit of the shard's other merge may have shifted the inputs.
		first := findSegmentAfter(next.Segments, merge.id.Start)
		next = next.ReplaceSegments(first, first+len(merge.job.GetInputs()), merge.result)
	}
	if seal != nil {
		if next = next.AppendSeal(*seal); m.config.GetFeatureVersion() >= feature.Version5 {
			next.CheckpointEntry = m.sealing.uncommittedEntry
		}
		m.compaction.recordSeal(now, seal.End)
	}
	next.Version, next.Statistics = m.manifest.Version+1, m.compaction.statistics
	erasure := &next.Statistics.Erasure
	if m.compaction.isPurging() {
		erasure.PurgePosition = m.compaction.getPurgePosition(merge)
	}
	erasure.OldestGarbageUnixMillis = cmp.Or(m.garbage.coveredGarbageMillis, m.garbage.laterGarbageMillis)
	erasure.NewestGarbageUnixMillis = m.garbage.newestGarbageMillis
	if merge != nil {
		erasure.OldestGarbageUnixMillis = cmp.Or(erasure.OldestGarbageUnixMillis, now.UnixMilli())
		erasure.NewestGarbageUnixMillis = now.UnixMilli()
	}
	if m.config.GetFeatureVersion() >= feature.Version5 {
		next.Tombstones = m.buildTombstones(next, merge)
	} else {
		next.Tombstones = manifest.Tombstones{}
	}
	if m.config.Retention != nil {
		m.retention.commitTime = m.config.Retention.ReadMonotonicClock()
	}
	m.commitRequested = false
	m.startAction(Commit, &commit{next: next, hasSeal: seal != nil, merge: merge, keys: m.keys, lowWatermark: m.getLowWatermark()})
}

func (c *commit) execute(ctx context.Context, environment *Environment, objects bucket.Shard) error {
	injectFault := func(point string) error {
		if !c.hasSeal {
			return nil
		}
		return environment.Faults.Inject(ctx, point, objects.ID.String())
	}
	if err := injectFault(FaultBeforeCommit); err != nil {
		return err
	}
	if err := environment.Committer.CommitManifest(ctx, objects.ID, c.next); err != nil {
		return err
	}
	if err := injectFault(FaultAfterCommit); err != nil {
		return err
	}
	if c.hasSeal {
		environment.Counters.Seals.Add(1)
	}
	if c.merge != nil {
		environment.Counters.Compactions.Add(1)
		c.keys.RemoveSegments(garbageReadState{c.next, c.lowWatermark}.isGarbage)
	}
	return nil
}

func (c *commit) applyResult(m *Machine, now time.Time) {
	if c.hasSeal {
		m.compaction.recordSealActivity(now, m.manifest, *m.sealing.uncommitted)
		m.sealing.uncommitted, m.sealing.pendingSequence = nil, 0
	}
	m.manifest = c.next
	if c.merge != nil {
		m.compaction.removeMerge(c.merge)
		m.garbage.newestGarbageMillis = now.UnixMilli()
		m.garbage.laterGarbageMillis = cmp.Or(m.garbage.laterGarbageMillis, now.UnixMilli())
	}
}
