package shardowner

import (
	"context"
	"errors"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// upload stores a frozen write buffer as a segment.
type upload struct {
	id     manifest.SegmentID
	buffer writeBuffer
	keys   *compaction.KeyCache

	result manifest.Segment
	// conflictIsCorrupt is set, instead of result, if a corrupt object has the name.
	conflictIsCorrupt bool
}

func (u *upload) execute(ctx context.Context, environment *Environment, objects bucket.Shard) (err error) {
	if err := environment.Faults.Inject(ctx, FaultBeforeUpload, objects.ID.String()); err != nil {
		return err
	}
	u.result, err = environment.getSegmentStore(objects, u.keys).CreateSegment(ctx, u.id, u.buffer.writeRows)
	environment.Counters.UploadedRows.Add(u.result.RowCount)
	environment.Counters.UploadedBytes.Add(u.result.Size)
	if errors.Is(err, objectstore.ErrExists) {
		u.result, err = u.verifyStoredSeal(ctx, objects)
	}
	if u.conflictIsCorrupt = errors.Is(err, segment.ErrCorrupt); u.conflictIsCorrupt {
		environment.Counters.CorruptObjects.Add(1)
		return nil
	}
	return err
}

// verifyStoredSeal compares rows and not bytes, because another program version may have encoded them differently.
func (u *upload) verifyStoredSeal(ctx context.Context, objects bucket.Shard) (manifest.Segment, error) {
	stored, err := objects.VerifySeal(ctx, u.id)
	if err != nil {
		return stored, err
	}
	unmatchedHashSum, err := sumRowHashes(ctx, objects, stored)
	if err != nil {
		return stored, err
	}
	err = u.buffer.visitRows(func(position uint64, row record.Row) error {
		unmatchedHashSum -= bucket.HashRow(position, row)
		return nil
	})
	if err == nil && unmatchedHashSum != 0 {
		err = &ConflictError{Key: u.id.GetObjectKey(objects.ID), IsInLog: true}
	}
	return stored, err
}

// GetUploadedSeal returns the segment that a successful action has uploaded, and a function that visits its rows in the
// write buffer, which stays valid and unchanged. The function is nil if the action uploaded no seal.
func (a *Action) GetUploadedSeal() (manifest.Segment, func(visit func(position uint64, row record.Row) error) error) {
	if u, isUpload := a.operation.(*upload); isUpload && !u.conflictIsCorrupt {
		return u.result, u.buffer.visitRows
	}
	return manifest.Segment{}, nil
}

func (u *upload) applyResult(m *Machine, _ time.Time) {
	if u.conflictIsCorrupt {
		// Deleting the object is unsafe: this owner may be deposed, and its delayed delete could
		// remove an intact replacement that its successor has committed.
		id := m.allocateSegmentID(u.id.Start, u.id.End)
		m.sealing.pendingSequence = id.Sequence
		m.startAction(Upload, &upload{id: id, buffer: u.buffer, keys: u.keys}).Size = u.buffer.getSealSize()
		return
	}
	m.sealing.uncommitted, m.sealing.uncommittedEntry, m.sealing.uploadingSize = new(u.result), u.buffer.lastEntry, 0
}
