package group

import "time"

// A log is truncated only as a prefix, so an unsealed row keeps the sealed rows of other shards behind it. A long seal
// interval would thus postpone their erasure.

// maxPinDelay is how long that may last. A row can wait for it twice, within maxTruncationDelay.
const maxPinDelay = 25 * time.Minute

// erasureDeadline is the time by which the log should be truncated through index.
type erasureDeadline struct {
	index uint64
	time  time.Time
}

// hasPinnedSealedRows reports whether a sealed row follows the last index entry through which the log needs no further seal.
func (m *stateMachine) hasPinnedSealedRows() bool {
	flushed := m.stampFlushedEntries()
	for slot, s := range m.shards {
		if min(s.checkpoint, s.head) > flushed.shards[slot].position {
			return true
		}
	}
	return false
}

func (g *Group) isErasureDue() bool {
	return g.state.sparseIndex[0].index < g.erasure.index && !g.worker.now.Before(g.erasure.time)
}

// needsSealForErasure is false while only the retention time delays the truncation.
func (g *Group) needsSealForErasure() bool {
	return g.isErasureDue() && g.state.stampFlushedEntries().index < g.erasure.index && g.state.hasPinnedSealedRows()
}

// updateErasureDeadline is part of the maintenance, and precedes truncateLog.
func (g *Group) updateErasureDeadline() {
	if g.state.sparseIndex[0].index >= g.erasure.index && g.state.hasPinnedSealedRows() {
		g.erasure = erasureDeadline{index: g.state.appliedIndex, time: g.worker.now.Add(maxPinDelay)}
	}
	if g.isErasureDue() {
		g.state.truncationDeadline = g.worker.now
	}
	if g.needsSealForErasure() {
		g.host.Usage.HasFullShard.Store(true)
	}
}
