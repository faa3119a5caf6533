package termindex

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A segment is audited or sampled at most once in minAuditDelayPerRow for each of its rows, which is about three times the time of a rewrite.
	minAuditDelayPerRow = 10 * time.Microsecond
	minSampleInterval   = 15 * time.Second
	// A segment is rewritten before its erasure delay if more than half of sampleRowCount rows are dead.
	sampleRowCount = 32
)

// isAuditDue reports whether s is older than the erasure delay, is mostly dead, or is in memory.
func (c *column) isAuditDue(s attachedSegment) bool {
	age, minDelay := time.Since(time.Unix(0, s.auditTime.Load())), time.Duration(s.GetIndexedRowCount())*minAuditDelayPerRow
	if age < 0 || age >= max(c.collection.node.getErasureDelay(), minDelay) {
		return true
	} else if min(age, time.Since(s.sampleTime)) < max(minSampleInterval, minDelay) {
		return false
	}
	s.sampleTime = time.Now()
	return s.name == "" || c.isMostlyDead(s)
}

// isMostlyDead is also true for a corrupt segment, so that the audit drops it.
func (c *column) isMostlyDead(s attachedSegment) bool {
	var rows []RowID
	var sampledCount int
	if guardReads(slices.Values([]*segment{s.segment}), func() error {
		var rowNumbers []uint32
		unlimited := slices.Repeat([]uint64{math.MaxUint64}, len(c.collection.shards))
		for attempt := 0; attempt < 4*sampleRowCount && sampledCount < sampleRowCount && s.GetRowCount() > 0; attempt++ {
			row := rand.Uint32N(s.GetRowCount())
			rowNumbers = s.AppendIndexedRows(rowNumbers[:0], row, row+1)
			rows, sampledCount = s.appendRowIDs(rows, rowNumbers, unlimited), sampledCount+len(rowNumbers)
		}
		return nil
	}) != nil {
		return true
	}
	liveRows := slices.DeleteFunc(rows, func(row RowID) (isDead bool) {
		if view, exists := c.collection.acquireView(row.GetShardIndex()); exists {
			defer view.Release()
			_ = view.GuardRead(func() error { // The replica reports its own errors.
				_, isLive := view.FindLiveRow(row.GetPosition())
				isDead = !isLive
				return nil
			})
		}
		return isDead
	})
	return 2*len(liveRows) < sampledCount
}

// auditSegment rewrites a segment that holds a dead row or is in memory, and verifies the file of any other. It is what erases the terms
// of deleted rows. If the rewrite fails it drops the segment, because erasure must not depend on free disk space.
func (c *column) auditSegment(w *worker, s attachedSegment, generations []uint64) error {
	startTime, positionSum := time.Now(), c.collection.sumPositions()
	m := newMerge(c, w, []attachedSegment{s})
	err := guardReads(m.iterateSegments, func() error {
		if positionSum == s.auditedPositionSum && s.name != "" && !m.hasDeadRows {
			return nil
		}
		return cmp.Or(m.findLiveRows(), s.VerifyBody(w.continueTurn))
	})
	if err != nil {
		return err
	}
	if m.hasDeadRows || s.name == "" {
		if err := m.replaceInputs(generations, startTime); err != nil {
			if overdueTime := time.Unix(0, s.auditTime.Load()).Add(2 * c.collection.node.getErasureDelay()); m.hasDeadRows && startTime.After(overdueTime) && w.ctx.Err() == nil {
				c.dropSegments(func(other attachedSegment) bool { return other.segment == s.segment })
			}
			return err
		}
	}
	s.auditTime.Store(startTime.UnixNano())
	s.auditedPositionSum = positionSum
	return nil
}
