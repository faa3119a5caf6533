package shardowner

import (
	"cmp"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// A purge rewrites each segment that holds a deleted or replaced row. Any write may replace one, which only
// the purge's scan of keys can tell, so every seal schedules a purge (journal/erasure-of-replaced-rows.md).

// purgeRetryDelay follows a purge that has skipped a corrupt segment.
const purgeRetryDelay = 3 * time.Minute

// recordSeal notes that the seal which ends at end is about to be committed.
func (c *compactionState) recordSeal(now time.Time, end uint64) {
	c.lastSealEnd = end
	if c.statistics.OldestDeleteUnixMillis == 0 {
		c.statistics.OldestDeleteUnixMillis = now.UnixMilli()
	}
}

// schedulePurge makes a purge due after the purge delay, unless one is pending or running.
func (m *Machine) schedulePurge(now time.Time) {
	if statistics := &m.compaction.statistics; statistics.OldestDeleteUnixMillis == 0 {
		statistics.OldestDeleteUnixMillis, m.commitRequested = now.UnixMilli(), true
	}
}

func (c *compactionState) isPurging() bool { return c.statistics.Erasure.PurgeStartUnixMillis != 0 }

// resumePurge continues from the manifest of an earlier owner.
func (m *Machine) resumePurge(now time.Time) {
	c, checkpoint := &m.compaction, m.manifest.Checkpoint
	erasure := &c.statistics.Erasure
	if erasure.PurgeEnd > checkpoint {
		*erasure = manifest.Erasure{}
	}
	if c.isPurging() && erasure.PurgePosition < erasure.PurgeEnd {
		c.rewrites = []compaction.Range{{Start: erasure.PurgePosition, End: erasure.PurgeEnd}}
	}
	// A recovery schedules no purge for the seal that it adds, and earlier releases scheduled none for replaced rows.
	if c.lastSealEnd = checkpoint; erasure.PurgeEnd < checkpoint && c.statistics.OldestDeleteUnixMillis == 0 {
		c.recordSeal(now, checkpoint)
		m.commitRequested = true
	}
}

// getPurgePosition returns the position through which a running purge is complete, once committedMerge, which may be nil, is committed.
func (c *compactionState) getPurgePosition(committedMerge *merge) uint64 {
	if len(c.skippedSegments) > 0 {
		return 0
	}
	position := c.statistics.Erasure.PurgeEnd
	if len(c.rewrites) > 0 {
		position = c.rewrites[0].Start
	}
	for _, pending := range c.merges {
		if pending != committedMerge {
			position = min(position, pending.id.Start)
		}
	}
	return position
}

// planPurge finishes a purge that has no rewrite left, or starts one that is due. It requires that no job is running.
func (m *Machine) planPurge(now time.Time) {
	c := &m.compaction
	erasure := &c.statistics.Erasure
	if _, hasRewrite := m.selectRewrite(); c.isPurging() && !hasRewrite {
		switch {
		case len(c.skippedSegments) > 0:
			c.skippedSegments, c.purgeRetryTime = nil, now.Add(purgeRetryDelay)
		case c.lastSealEnd > erasure.PurgeEnd:
			c.statistics.OldestDeleteUnixMillis = erasure.PurgeStartUnixMillis
		default:
			c.statistics.OldestDeleteUnixMillis = 0
		}
		erasure.PurgeStartUnixMillis, erasure.PurgePosition, m.commitRequested = 0, 0, true
	}
	if c.statistics.OldestDeleteUnixMillis > max(now.UnixMilli(), 0) {
		// The time comes from another clock, as after a restore from another cluster, so the write can have any age.
		c.statistics.OldestDeleteUnixMillis, m.commitRequested = now.Add(-m.config.Compaction.PurgeDelay).UnixMilli(), true
	}
	// The time in the committed manifest, unlike that in c.statistics, refers to a write at or below the checkpoint.
	oldestWrite := m.manifest.Statistics.OldestDeleteUnixMillis
	if !c.isPurging() && m.manifest.Checkpoint > 0 && oldestWrite != 0 && oldestWrite == c.statistics.OldestDeleteUnixMillis &&
		m.isDue(now, time.UnixMilli(oldestWrite).Add(m.config.Compaction.PurgeDelay)) && m.isDue(now, c.purgeRetryTime) {
		erasure.PurgeEnd, erasure.PurgeStartUnixMillis = m.manifest.Checkpoint, now.UnixMilli()
		c.rewrites = []compaction.Range{{End: erasure.PurgeEnd}}
		m.retention.purgedPosition = m.getRetainedTombstones().ExpiredPosition
	}
}

// GetErasureDelay returns for how long a purge, or the deletion of a replaced segment, has been due. It is 0 if neither is.
func (m *Machine) GetErasureDelay(now time.Time) (delay time.Duration) {
	if oldestWrite := m.manifest.Statistics.OldestDeleteUnixMillis; oldestWrite != 0 {
		delay = max(delay, now.Sub(time.UnixMilli(oldestWrite).Add(m.config.Compaction.PurgeDelay)))
	}
	if oldestGarbage := cmp.Or(m.garbage.coveredGarbageMillis, m.garbage.laterGarbageMillis); oldestGarbage != 0 {
		delay = max(delay, now.Sub(manifest.Erasure{OldestGarbageUnixMillis: oldestGarbage}.GetGarbageDeadline(m.config.Garbage.GracePeriod)))
	}
	return delay
}
