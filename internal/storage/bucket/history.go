package bucket

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// Meta and log disks that return from old copies assign versions, epochs and positions a second time, while the object store keeps
// the objects of the first time. This file compares by content, which the two histories do not share (journal/history-identity.md).

// ErrOtherManifest is the manifest.ErrMalformed of an intact copy that differs from the committed manifest of the same version.
var ErrOtherManifest = fmt.Errorf("%w: another manifest has the same version", manifest.ErrMalformed)

// FindUnknownObject returns the key of an object of listing that shows a commit which committed does not include, or "".
// Unless committed was still current after the listing, that may be an ordinary commit of a later owner.
func (s Shard) FindUnknownObject(ctx context.Context, listing manifest.Listing, committed manifest.Manifest) (key string, _ error) {
	for _, id := range listing.Segments {
		// A segment is written only if it starts at a committed checkpoint, or if it replaces committed segments.
		if id.Start > committed.Checkpoint || !id.IsSeal() && id.Start < committed.Checkpoint && committed.Checkpoint < id.End {
			return id.GetObjectKey(s.ID), nil
		}
	}
	if len(listing.CopyVersions) > 0 && slices.Max(listing.CopyVersions) > committed.Version {
		return manifest.GetCopyKey(s.ID, slices.Max(listing.CopyVersions)), nil
	}
	newest, err := s.FindNewestManifestCopy(ctx, listing.CopyVersions, func(manifest.Manifest) bool { return true })
	if err != nil || committed.Continues(newest) {
		return "", err
	}
	return manifest.GetCopyKey(s.ID, newest.Version), nil
}

// HashRow covers everything that a segment stores of a row. The sum over a range of positions identifies the rows of that range.
func HashRow(position uint64, row record.Row) uint64 {
	if row.Deleted {
		// The first segment format stores zeros for a tombstone.
		row.Vector = nil
	}
	header := make([]byte, 0, 40)
	for _, field := range []uint64{position, row.Version, xxhash.Sum64(row.Key), xxhash.Sum64(row.Attributes), xxhash.Sum64(row.Vector)} {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	return xxhash.Sum64(header)
}

// VisitRowHashes calls visit with the HashRow of each row of a segment, in position order.
func (s Shard) VisitRowHashes(ctx context.Context, entry manifest.Segment, visit func(position, hash uint64)) error {
	reader, err := s.OpenSegment(ctx, entry)
	if err != nil {
		return err
	}
	return reader.VisitBatches(func(batch *segment.Batch) error {
		for index, position := range batch.Positions {
			visit(position, HashRow(position, batch.GetRow(index)))
		}
		return nil
	})
}

// CompareRows compares segments with a log's rows after the position start, whose HashRow values are logHashes. differentPosition is
// that of the first stored row that differs, or 0. equalPosition is that of the last stored row before it, or start.
// The positions between those two have no stored row, because compaction has dropped them.
func (s Shard) CompareRows(
	ctx context.Context, segments []manifest.Segment, start uint64, logHashes []uint64,
) (equalPosition, differentPosition uint64, _ error) {
	equalPosition, end := start, start+uint64(len(logHashes))
	for _, entry := range segments {
		if differentPosition != 0 || max(entry.Start, start) >= min(entry.End, end) {
			continue
		}
		err := s.VisitRowHashes(ctx, entry, func(position, hash uint64) {
			if differentPosition != 0 || position <= start || position > end {
				return
			}
			if hash == logHashes[position-start-1] {
				equalPosition = position
			} else {
				differentPosition = position
			}
		})
		if err != nil {
			return 0, 0, err
		}
	}
	return equalPosition, differentPosition, nil
}
