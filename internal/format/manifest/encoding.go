package manifest

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest/manifestpb"
)

const (
	magic         = "VLMF"
	formatVersion = 1
	headerSize    = len(magic) + 4
	checksumSize  = 8
)

// Encode returns the form of m that is stored in etcd and in the bucket.
func (m Manifest) Encode() []byte {
	erasure := m.Statistics.Erasure
	message := manifestpb.Manifest{
		Version: m.Version, Epoch: m.Epoch, Owner: m.Owner, Checkpoint: m.Checkpoint,
		CheckpointTerm: m.CheckpointEntry.Term, CheckpointIndex: m.CheckpointEntry.Index,
		OldestDeleteUnixMs: m.Statistics.OldestDeleteUnixMillis, LiveSize: m.Statistics.LiveSize, LiveSizeExpiry: m.Statistics.LiveSizeExpiry,
		PurgeEnd: erasure.PurgeEnd, PurgePosition: erasure.PurgePosition, PurgeStartUnixMs: erasure.PurgeStartUnixMillis, OldestGarbageUnixMs: erasure.OldestGarbageUnixMillis,
		NewestGarbageUnixMs:   erasure.NewestGarbageUnixMillis,
		CompleteTombstoneSpan: m.Tombstones.CompleteSpan, PurgedTombstonePosition: m.Tombstones.PurgedPosition,
		IsLogUnverified: m.IsLogUnverified,
	}
	for _, entry := range m.Tombstones.Ages {
		message.PositionAges = append(message.PositionAges, &manifestpb.PositionAge{Position: entry.Position, AgeNs: int64(entry.Age)})
	}
	for _, s := range m.Segments {
		message.Segments = append(message.Segments, &manifestpb.Segment{
			Start: s.Start, End: s.End, Epoch: s.Epoch, Sequence: s.Sequence,
			RowCount: s.RowCount, Size: s.Size, Checksum: s.Checksum, HasVersions: s.HasVersions,
		})
	}
	body, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("manifest: marshal version %d: %v", m.Version, err))
	}
	data := append(binary.LittleEndian.AppendUint32([]byte(magic), formatVersion), body...)
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

// Decode parses and validates the output of Encode. The result does not alias data.
func Decode(data []byte) (Manifest, error) {
	if len(data) < headerSize+checksumSize || string(data[:len(magic)]) != magic {
		return Manifest{}, fmt.Errorf("%w: %d bytes lack the %s header", ErrMalformed, len(data), magic)
	}
	if version := binary.LittleEndian.Uint32(data[len(magic):]); version != formatVersion {
		return Manifest{}, fmt.Errorf("%w: unsupported format version %d", ErrMalformed, version)
	}
	bodyEnd := len(data) - checksumSize
	if actual, expected := xxhash.Sum64(data[:bodyEnd]), binary.LittleEndian.Uint64(data[bodyEnd:]); actual != expected {
		return Manifest{}, fmt.Errorf("%w: checksum is %016x, expected %016x", ErrMalformed, actual, expected)
	}
	var message manifestpb.Manifest
	if err := message.UnmarshalVT(data[headerSize:bodyEnd]); err != nil {
		return Manifest{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	m := Manifest{Version: message.Version, Epoch: message.Epoch, Owner: message.Owner, Checkpoint: message.Checkpoint}
	m.IsLogUnverified = message.IsLogUnverified
	m.CheckpointEntry = shard.EntryID{Term: message.CheckpointTerm, Index: message.CheckpointIndex}
	erasure := Erasure{message.PurgeEnd, message.PurgePosition, message.PurgeStartUnixMs, message.OldestGarbageUnixMs, message.NewestGarbageUnixMs}
	m.Statistics = Statistics{message.OldestDeleteUnixMs, message.LiveSize, message.LiveSizeExpiry, erasure}
	m.Tombstones = Tombstones{CompleteSpan: message.CompleteTombstoneSpan, PurgedPosition: message.PurgedTombstonePosition}
	for _, entry := range message.PositionAges {
		m.Tombstones.Ages = append(m.Tombstones.Ages, PositionAge{entry.Position, time.Duration(entry.AgeNs)})
	}
	for _, s := range message.Segments {
		m.Segments = append(m.Segments, Segment{
			SegmentID: SegmentID{Start: s.Start, End: s.End, Epoch: s.Epoch, Sequence: s.Sequence},
			RowCount:  s.RowCount, Size: s.Size, Checksum: s.Checksum, HasVersions: s.HasVersions,
		})
	}
	if err := m.Validate(); err != nil {
		return Manifest{}, err
	}
	return m, nil
}
