package replica

import (
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

// Rebuild replaces the replica's content with that of m, whose checkpoint must be past the applied
// position, and sets the applied position to the checkpoint. segments must be those of m in order; the
// replica takes its own references to them.
//
// The result equals a replay of all of m, but the work is proportional to the segments that changed.
// A large shard therefore converges even if the log is truncated again during its first rebuild.
func (r *Replica) Rebuild(m manifest.Manifest, segments []*Segment) {
	assertSegmentsMatch(m, segments)
	if m.Checkpoint <= r.applied {
		panic(fmt.Sprintf("replica: rebuild at checkpoint %d, which is not past applied position %d", m.Checkpoint, r.applied))
	}
	previous := r.layout
	r.layout = newLayout(m, slices.Clone(segments), nil, r.config.ReportCorruption)
	_ = guardReplicaRead(r.config.ReportCorruption, func() { // The report is the only handling.
		r.unindexDroppedRows(previous)
		r.pruneDroppedPositions(previous.segments, segments)
	})
	defer previous.Release()
	r.activeChunk = nil
	if r.index.keyCount == 0 {
		var rowCount int64
		for _, entry := range m.Segments {
			rowCount += entry.RowCount
		}
		r.index.reserve(int(rowCount))
	}

	// If a live row is still stored although an unapplied write superseded it, then m also stores a
	// later row of that key, because a replay of m equals the log. That row supersedes it here.
	for _, s := range segments {
		if slices.Contains(previous.segments, s) {
			continue
		}
		_ = guardReplicaRead(r.config.ReportCorruption, func() { r.indexSegment(s) }) // The report is the only handling.
	}
	r.applied = m.Checkpoint
	r.index.shrink()
	r.tombstones.prune(&r.superseded)
}

// indexSegment indexes the rows of s after the applied position.
func (r *Replica) indexSegment(s *Segment) {
	for index, batch := range s.batches {
		// The segment may have been loaded, and its pages evicted, long before.
		if err := s.verifyBatch(index); err != nil {
			r.config.ReportCorruption(err)
			continue
		}
		firstRow, _ := slices.BinarySearch(batch.Positions, r.applied+1)
		for row := firstRow; row < batch.RowCount(); row++ {
			r.indexRow(batch.GetKey(row), batch.Positions[row], batch.IsDeleted(row), batch.GetVersion(row))
		}
	}
}

// unindexDroppedRows removes the live rows of previous whose position the current layout does not store.
// The writes that superseded them may have been compacted away too, as with a delete and its tombstone.
func (r *Replica) unindexDroppedRows(previous *layout) {
	var previousKeys keyStore = verifyingKeyStore{previous, r.config.ReportCorruption}
	for partIndex := range previous.parts {
		p := &previous.parts[partIndex]
		if current := r.layout.findPart(p.firstPosition); current != nil && current.block == p.block {
			continue
		}
		for row, endRow := p.startRow, p.getEndRow(r.applied); row < endRow; row++ {
			if p.verifyFields(row, r.config.ReportCorruption) != nil {
				return
			}
			if position := p.getPosition(row); !r.superseded.contains(position) && !r.layout.storesSealedPosition(position) {
				key := p.fields.GetKey(row)
				r.index.remove(r.config.HashKey(key), key, previousKeys)
			}
		}
	}
}
