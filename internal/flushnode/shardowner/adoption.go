package shardowner

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// An epoch begins with a comparison of the object store with the manifest and the log.
//
// Invariant: an owner writes and deletes nothing unless its manifest includes every commit that the store shows, and commits a seal
// only if the log has the same rows. Without the first condition:
//
//  1. Version 9 of the manifest replaces the seals of version 4 by a compaction output, and the seals are deleted.
//  2. The meta disk returns from a copy with version 4.
//  3. The next owner deletes the output, which its manifest does not name.
//
// Without the second:
//
//  1. A seal of the positions 101 to 200 is uploaded. The log disks return from copies that end at position 100.
//  2. The log assigns those positions to new rows, and acknowledges them.
//  3. The next owner commits the seal, which replaces the new rows.

// ConflictError ends an epoch because the object store has a state of another history of the shard.
type ConflictError struct {
	// Key names the object that shows it.
	Key string
	// IsInLog is set if the log lacks rows of that object. Otherwise the manifest lacks a commit, which also happens to a deposed owner.
	IsInLog bool
	// StoredEnd is zero, or the last position of the store's segments.
	StoredEnd uint64
}

func (e *ConflictError) Error() string {
	if e.IsInLog {
		return "the log lacks rows of the object " + e.Key
	}
	return "the metadata lacks the commit that the object " + e.Key + " shows"
}

// adoption checks the store against the manifest, and finds the longest intact seal that an earlier owner uploaded but did not commit.
type adoption struct {
	manifest manifest.Manifest
	// result is nil if there is no such seal. hashSum is that of its rows.
	result  *manifest.Segment
	hashSum uint64
}

func (a *adoption) execute(ctx context.Context, environment *Environment, objects bucket.Shard) error {
	listing, err := objects.ListObjects(ctx)
	if err != nil {
		return err
	}
	if key, err := objects.FindUnknownObject(ctx, listing, a.manifest); err != nil {
		return err
	} else if key != "" {
		conflict := &ConflictError{Key: key}
		for _, id := range listing.Segments {
			conflict.StoredEnd = max(conflict.StoredEnd, id.End)
		}
		return conflict
	}
	a.result, err = objects.FindLongestSeal(ctx, listing, a.manifest.Checkpoint, func() { environment.Counters.CorruptObjects.Add(1) })
	if a.result == nil {
		return err
	}
	if a.hashSum, err = sumRowHashes(ctx, objects, *a.result); err == nil {
		environment.Counters.AdoptedRows.Add(a.result.RowCount)
	}
	return err
}

func sumRowHashes(ctx context.Context, objects bucket.Shard, seal manifest.Segment) (sum uint64, _ error) {
	err := objects.VisitRowHashes(ctx, seal, func(_, hash uint64) { sum += hash })
	return sum, err
}

func (a *adoption) applyResult(m *Machine, _ time.Time) {
	position := a.manifest.Checkpoint
	if a.result != nil {
		m.sealing.adopted, m.sealing.unmatchedHashSum = a.result, a.hashSum
		m.sealing.skippedPosition, position = position, a.result.End
	}
	m.sealing.startBuffer(position)
}

// GetAdoptedSeal returns the seal whose rows the machine has yet to receive from the log, or nil.
func (m *Machine) GetAdoptedSeal() *manifest.Segment { return m.sealing.adopted }

// IsStoreVerified reports whether the epoch's comparison with the object store has passed.
func (m *Machine) IsStoreVerified() bool {
	return m.sealing.reading && m.sealing.adopted == nil && m.endCause == nil
}

// skipAdoptedRecord discards a record whose rows the adopted seal must hold, and reports whether Poll needs to be called.
func (m *Machine) skipAdoptedRecord(entry shard.EntryID, r record.Record) (needsPoll bool) {
	s := &m.sealing
	for _, row := range r.Rows() {
		s.skippedPosition++
		s.unmatchedHashSum -= bucket.HashRow(s.skippedPosition, row)
	}
	switch {
	case s.skippedPosition < s.adopted.End:
		return false
	case s.skippedPosition == s.adopted.End && s.unmatchedHashSum == 0:
		s.uncommitted, s.uncommittedEntry, s.adopted = s.adopted, entry, nil
	case m.endCause == nil:
		m.endCause = &ConflictError{Key: s.adopted.GetObjectKey(m.config.Shard), IsInLog: true}
	}
	return true
}
