// Package manifest defines a shard's list of sealed segments, its encoding, and the object keys of
// both. docs/formats/manifest.md and docs/formats/bucket.md specify the stored forms.
package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

// ErrMalformed is wrapped by every error of Decode and Validate.
var ErrMalformed = errors.New("malformed manifest")

// SegmentID identifies a segment within its shard. It determines the object key.
type SegmentID struct {
	// The segment covers the log positions (Start, End].
	Start, End uint64
	// Epoch and Sequence are zero for a seal. For a compaction output they are the epoch of its
	// writer and a number that the writer never reuses.
	Epoch, Sequence uint64
}

// IsSeal reports whether the segment was written from the log, and so holds every row of its range.
func (id SegmentID) IsSeal() bool { return id.Epoch == 0 }

// IsReplacedBy relies on the order of IDs: that of an output is allocated after the commits of its inputs.
func (id SegmentID) IsReplacedBy(output SegmentID) bool {
	return output.Start <= id.Start && id.End <= output.End && cmp.Or(cmp.Compare(id.Epoch, output.Epoch), cmp.Compare(id.Sequence, output.Sequence)) < 0
}

// Segment describes one immutable object.
type Segment struct {
	SegmentID
	// RowCount includes tombstones. It may be zero for a compaction output.
	RowCount int64
	Size     int64
	Checksum uint64
	// HasVersions is set if the segment has a version column.
	HasVersions bool
}

// HaveVersions reports whether one of segments has a version column.
func HaveVersions(segments []Segment) bool {
	return slices.ContainsFunc(segments, func(s Segment) bool { return s.HasVersions })
}

// Manifest is the sealed state of one shard. The zero value describes a shard that has never had an
// owner. Copies share Segments, so nothing modifies that slice in place.
type Manifest struct {
	// Version increases with every commit.
	Version uint64
	// Epoch increases whenever a flush node fences the shard, and Owner names that node.
	Epoch uint64
	Owner string
	// Segments tile (0, Checkpoint] in ascending order.
	Checkpoint uint64
	Segments   []Segment
	// CheckpointEntry is the Raft entry that holds the position Checkpoint. It lets a recovery tell whether a log continues
	// the segments. It is zero if the checkpoint was reached below feature version 5, or was copied from another collection.
	CheckpointEntry shard.EntryID
	Statistics      Statistics
	// Tombstones is zero below feature version 5.
	Tombstones Tombstones
	// IsLogUnverified is set from a rebuild of the metadata until an owner has compared the log with Segments. The log may have
	// other rows before Checkpoint, so it is not truncated meanwhile. Feature version 6.
	IsLogUnverified bool
}

// Statistics schedule compaction. They are stored so that a new owner need not scan the shard. Their times are those of
// the flush nodes' erasure clock.
type Statistics struct {
	// OldestDeleteUnixMillis is when the earliest write was sealed whose deleted or replaced row may still have bytes
	// in the segments. It is zero if there is none.
	OldestDeleteUnixMillis int64
	// LiveSize estimates the bytes of the live rows at an earlier checkpoint. Writes through the
	// position LiveSizeExpiry can supersede at most a fifth of them.
	LiveSize       int64
	LiveSizeExpiry uint64
	Erasure        Erasure
}

// Erasure lets a new owner continue the removal of deleted and replaced rows.
type Erasure struct {
	// The latest purge covers the log range (0, PurgeEnd]. While it runs, PurgeStartUnixMillis is not zero, and
	// the segments through PurgePosition are purged.
	PurgeEnd, PurgePosition uint64
	PurgeStartUnixMillis    int64
	// OldestGarbageUnixMillis is when the earliest segment was replaced that may still be stored, or zero.
	OldestGarbageUnixMillis int64
	// NewestGarbageUnixMillis is at or after the last replacement of a segment, or zero if that is unknown.
	NewestGarbageUnixMillis int64
}

// GetGarbageDeadline returns when the segments that are replaced so far must be deleted. It is in the past if there are none.
func (e Erasure) GetGarbageDeadline(gracePeriod time.Duration) time.Time {
	return time.UnixMilli(e.OldestGarbageUnixMillis).Add(2 * gracePeriod)
}

// Validate checks that the segments are well formed and tile (0, Checkpoint].
func (m Manifest) Validate() error {
	var end uint64
	for index, segment := range m.Segments {
		if segment.Start != end {
			return fmt.Errorf("%w: segment %d starts at %d, expected %d", ErrMalformed, index, segment.Start, end)
		}
		if err := segment.validate(); err != nil {
			return fmt.Errorf("%w: segment %d: %w", ErrMalformed, index, err)
		}
		end = segment.End
	}
	if end != m.Checkpoint {
		return fmt.Errorf("%w: segments end at %d, but the checkpoint is %d", ErrMalformed, end, m.Checkpoint)
	}
	return m.Tombstones.validate(m.Checkpoint)
}

func (s Segment) validate() error {
	switch {
	case s.End <= s.Start:
		return fmt.Errorf("range (%d, %d] is empty", s.Start, s.End)
	case s.RowCount < 0 || uint64(s.RowCount) > s.End-s.Start:
		return fmt.Errorf("row count %d does not fit range (%d, %d]", s.RowCount, s.Start, s.End)
	case s.Size < 0:
		return fmt.Errorf("size %d is negative", s.Size)
	case s.IsSeal() && s.Sequence != 0:
		return fmt.Errorf("seal has sequence %d, expected 0", s.Sequence)
	}
	return nil
}

// AppendSeal returns the next version of m, with its checkpoint at the end of seal and a zero CheckpointEntry.
// It panics unless seal starts at the checkpoint.
func (m Manifest) AppendSeal(seal Segment) Manifest {
	m.Checkpoint, m.CheckpointEntry = seal.End, shard.EntryID{}
	return m.ReplaceSegments(len(m.Segments), len(m.Segments), seal)
}

// ReplaceSegments returns the next version of m, with output instead of Segments[first:limit].
// It panics unless output covers exactly their range.
func (m Manifest) ReplaceSegments(first, limit int, output Segment) Manifest {
	m.Version++
	m.Segments = slices.Concat(m.Segments[:first], []Segment{output}, m.Segments[limit:])
	if err := m.Validate(); err != nil {
		panic(err)
	}
	return m
}

// Contains reports whether m names the segment id.
func (m Manifest) Contains(id SegmentID) bool {
	return slices.ContainsFunc(m.Segments, func(segment Segment) bool { return segment.SegmentID == id })
}

// Continues reports whether m has each segment of earlier with the same checksum, or a replacement.
func (m Manifest) Continues(earlier Manifest) bool {
	return !slices.ContainsFunc(earlier.Segments, func(old Segment) bool {
		return !slices.ContainsFunc(m.Segments, func(current Segment) bool {
			return current.SegmentID == old.SegmentID && current.Checksum == old.Checksum || old.IsReplacedBy(current.SegmentID)
		})
	})
}
