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
// continues from the age in the manifest and Config.ManifestAge. The time between the last record of that and the takeover is lost,
// which lengthens the retention.

const (
	// The age of a position is too low by at most 1/markPrecision of itself, whatever the retention is or becomes. That takes about
	// 15 marks for each factor of e between the seal interval and the retention.
	markPrecision = 10
	// An idle shard commits its ages ageCommitsPerRetention times in a retention, within the bounds of the interval.
	ageCommitsPerRetention                     = 8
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
	// commitTime is the time to which the ages of the latest commit refer.
	commitTime time.Duration
}

func (m *Machine) resumeRetention() {
	if m.config.Retention == nil {
		return
	}
	r := &m.retention
	r.purgedPosition, r.commitTime = m.manifest.Tombstones.PurgedPosition, m.config.Retention.ReadMonotonicClock()-m.config.ManifestAge
	for _, entry := range m.manifest.Tombstones.Ages {
		r.marks = append(r.marks, positionMark{entry.Position, r.commitTime - entry.Age})
	}
	// The first manifest of a copied shard has no ages, but its segments may have tombstones whose retention has since been removed.
	if isCopy := m.manifest.Version == 1; isCopy || m.config.ManifestAge > 0 {
		r.addMark(positionMark{m.manifest.Checkpoint, r.commitTime})
	}
}

// GetManifestAge returns the Config.ManifestAge of GetManifest for a later owner, or 0 if no tombstone awaits its expiry.
func (m *Machine) GetManifestAge() time.Duration {
	r := &m.retention
	if len(r.marks) == 0 || m.slots[commitSlot] != nil {
		return 0
	}
	clockTime := m.config.Retention.ReadMonotonicClock()
	if clockTime-r.marks[len(r.marks)-1].time >= m.config.Retention.GetRetention() && r.purgedPosition >= m.manifest.Checkpoint {
		return 0
	}
	return clockTime - r.commitTime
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

// addMark does nothing unless next has a new position. It then removes each mark whose positions can take the time of the following one.
func (r *retentionState) addMark(next positionMark) {
	if next.position == 0 || len(r.marks) > 0 && r.marks[len(r.marks)-1].position >= next.position {
		return
	}
	marks := append(r.marks, next)
	r.marks = marks[:1]
	for index := 1; index < len(marks)-1; index++ {
		previous, following := r.marks[len(r.marks)-1], marks[index+1]
		if following.time-previous.time > (next.time-following.time)/markPrecision {
			r.marks = append(r.marks, marks[index])
		}
	}
	if len(marks) > 1 {
		r.marks = append(r.marks, next)
	}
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
	r.addMark(positionMark{m.manifest.Checkpoint, clockTime})
	expiredCount := slices.IndexFunc(r.marks, func(mark positionMark) bool { return !hasElapsed(mark.time, retention) })
	if expiredCount < 0 {
		expiredCount = len(r.marks)
	} else if hasElapsed(r.commitTime, min(max(retention/ageCommitsPerRetention, minAgeCommitInterval), maxAgeCommitInterval)) {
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
