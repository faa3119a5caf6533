package shardowner

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// recordDelete notes that the seal which ends at end, and is about to be committed, holds a delete.
func (c *compactionState) recordDelete(now time.Time, end uint64) {
	c.lastDeleteEnd = end
	if c.statistics.OldestDeleteUnixMillis == 0 {
		c.statistics.OldestDeleteUnixMillis = now.UnixMilli()
	}
}

// planPurge finishes a purge that has no rewrite left, or starts one that is due. It requires that no job is running.
func (m *Machine) planPurge(now time.Time) {
	c := &m.compaction
	if c.purgeEnd != 0 && len(c.rewrites) == 0 {
		c.statistics.OldestDeleteUnixMillis = 0
		if c.lastDeleteEnd > c.purgeEnd {
			c.recordDelete(c.purgeStartTime, c.lastDeleteEnd)
		}
		c.purgeEnd, m.commitRequested = 0, true
	}
	// The time in the committed manifest, unlike that in c.statistics, refers to a delete at or below the checkpoint.
	oldestDelete := m.manifest.Statistics.OldestDeleteUnixMillis
	if c.purgeEnd == 0 && oldestDelete != 0 && oldestDelete == c.statistics.OldestDeleteUnixMillis &&
		m.isDue(now, time.UnixMilli(oldestDelete).Add(m.config.Compaction.PurgeDelay)) {
		c.purgeEnd, c.purgeStartTime = m.manifest.Checkpoint, now
		c.rewrites = []compaction.Range{{End: c.purgeEnd}}
	}
}
