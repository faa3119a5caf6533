package shardowner

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// adoption finds the longest intact seal that an earlier owner uploaded but did not commit.
type adoption struct {
	checkpoint uint64
	// result is nil if there is no such seal.
	result *manifest.Segment
}

func (a *adoption) execute(ctx context.Context, environment *Environment, objects bucket.Shard) (err error) {
	a.result, err = objects.FindLongestSeal(ctx, a.checkpoint, func() { environment.Counters.CorruptObjects.Add(1) })
	if a.result != nil {
		environment.Counters.AdoptedRows.Add(a.result.RowCount)
	}
	return err
}

func (a *adoption) applyResult(m *Machine, _ time.Time) {
	position := a.checkpoint
	if a.result != nil {
		m.sealing.adopted, m.sealing.skippedPosition, position = a.result, a.checkpoint, a.result.End
	}
	m.sealing.startBuffer(position)
}

// skipAdoptedRecord discards a record whose rows the adopted seal holds, and reports whether Poll needs to be called.
func (m *Machine) skipAdoptedRecord(entry shard.EntryID, r record.Record) (needsPoll bool) {
	s := &m.sealing
	s.skippedPosition += uint64(r.RowCount())
	switch {
	case s.skippedPosition == s.adopted.End:
		s.uncommitted, s.uncommittedEntry, s.adopted = s.adopted, entry, nil
		return true
	case s.skippedPosition > s.adopted.End:
		// A seal ends with a record, so the log has lost the sealed records and has assigned their positions again.
		// The checkpoint cannot advance, which the status reports.
		m.fenced = true
	}
	return m.fenced
}
