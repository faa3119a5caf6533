package shardowner

import (
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// A collection with a tombstone retention keeps each tombstone until it is that old. Tombstones have no timestamps, so the owner
// notes from time to time which position it has committed. Neither a wall clock nor the erasure clock can date those notes:
//
//  1. A delete is sealed at 12:00, under a retention of 7 days.
//  2. All flush nodes restart, and the first one has a wall clock that is a year ahead. The erasure clock jumps by that year.
//  3. The next merge drops the tombstone, and a delayed insert with a lower version brings the row back.
//
// Invariant: the age of a position is a lower bound. It grows only with the monotonic clock of the running owner, and the next owner
// continues from the age in the manifest. The time between that commit and the takeover is lost, which lengthens the retention.

const (
	// Marks are 1/marksPerRetention of the retention apart, so a tombstone expires late by at most that.
	marksPerRetention = 8
	// maxMarkCount is reached only after repeated increases of the retention.
	maxMarkCount = 2 * marksPerRetention
	// These bound the interval at which an idle shard commits its ages.
	minAgeCommitInterval, maxAgeCommitInterval = time.Minute, time.Hour
)

// RetentionSource provides the tombstone retention of a shard's collection, which is zero for none.
type RetentionSource interface {
	// GetRetention may be outdated. The driver calls Poll after it has changed.
	GetRetention() time.Duration
	// ConfirmRetention returns a value that was current during the call. Any goroutine calls it.
	ConfirmRetention(ctx context.Context) (time.Duration, error)
	// ReadMonotonicClock never advances faster than real time. It has any origin.
	ReadMonotonicClock() time.Duration
}

// positionMark states that the writes through position existed at a time of RetentionSource.ReadMonotonicClock.
type positionMark struct {
	position uint64
	time     time.Duration
}

type retentionState struct {
	// marks ascend. Only the first may have expired.
	marks []positionMark
	// purgedPosition goes into the next commit.
	purgedPosition uint64
	commitTime     time.Duration
}

func (m *Machine) resumeRetention() {
	if m.config.Retention == nil {
		return
	}
	r := &m.retention
	r.purgedPosition, r.commitTime = m.manifest.Tombstones.PurgedPosition, m.config.Retention.ReadMonotonicClock()
	for _, entry := range m.manifest.Tombstones.Ages {
		r.marks = append(r.marks, positionMark{entry.Position, r.commitTime - entry.Age})
	}
}

func (m *Machine) listPositionAges() (ages []manifest.PositionAge) {
	if len(m.retention.marks) == 0 {
		return nil
	}
	clockTime := m.config.Retention.ReadMonotonicClock()
	for _, mark := range m.retention.marks {
		ages = append(ages, manifest.PositionAge{Position: mark.position, Age: clockTime - mark.time})
	}
	return ages
}

// getRetainedTombstones returns the tombstones that the retention covers according to RetentionSource.GetRetention.
func (m *Machine) getRetainedTombstones() compaction.RetainedTombstones {
	if m.config.Retention == nil {
		return compaction.RetainedTombstones{}
	}
	return compaction.SelectRetainedTombstones(m.listPositionAges(), m.config.Retention.GetRetention())
}

// planRetention maintains the marks, and schedules a purge for the tombstones that have expired since the last one started.
func (m *Machine) planRetention(now time.Time) {
	if m.config.Retention == nil {
		return
	}
	r, retention := &m.retention, m.config.Retention.GetRetention()
	if retention == 0 {
		// A running purge may have retained tombstones.
		if len(r.marks) > 0 && !m.compaction.isPurging() {
			r.marks, r.purgedPosition, m.commitRequested = nil, 0, true
			m.schedulePurge(now)
		}
		return
	}
	clockTime := m.config.Retention.ReadMonotonicClock()
	hasElapsed := func(start, duration time.Duration) bool { return m.isDue(now, now.Add(duration-(clockTime-start))) }
	last := len(r.marks) - 1
	if last < 0 && m.manifest.Checkpoint > 0 || last >= 0 && r.marks[last].position < m.manifest.Checkpoint && hasElapsed(r.marks[last].time, retention/marksPerRetention) {
		r.marks = append(r.marks[max(len(r.marks)+1-maxMarkCount, 0):], positionMark{m.manifest.Checkpoint, clockTime})
	}
	expiredCount := slices.IndexFunc(r.marks, func(mark positionMark) bool { return !hasElapsed(mark.time, retention) })
	if expiredCount < 0 {
		expiredCount = len(r.marks)
	} else if hasElapsed(r.commitTime, min(max(retention/marksPerRetention, minAgeCommitInterval), maxAgeCommitInterval)) {
		m.commitRequested = true
	}
	var expiredPosition uint64
	if expiredCount > 0 {
		r.marks = r.marks[expiredCount-1:]
		expiredPosition = r.marks[0].position
	}
	// An increase of the retention lowers expiredPosition, and may have kept a running purge from dropping tombstones.
	if r.purgedPosition = min(r.purgedPosition, expiredPosition); r.purgedPosition < expiredPosition {
		m.schedulePurge(now)
	}
}

// buildTombstones returns the state for next, which follows the committed manifest and applies committedMerge unless that is nil.
func (m *Machine) buildTombstones(next manifest.Manifest, committedMerge *merge) manifest.Tombstones {
	droppedPosition := m.manifest.GetDroppedTombstonePosition()
	if committedMerge != nil {
		droppedPosition = max(droppedPosition, committedMerge.droppedTombstonePosition)
	}
	return manifest.Tombstones{CompleteSpan: next.Checkpoint - droppedPosition, Ages: m.listPositionAges(), PurgedPosition: m.retention.purgedPosition}
}
