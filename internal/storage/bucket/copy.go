package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// FirstEpoch is the owner epoch in which a copied shard's first manifest is committed. No flush node takes it, so none
// reuses the name of a copied compaction output.
const FirstEpoch = 1

// CopySegment writes a segment of source to s, and returns the copy's manifest entry. Equal arguments give equal
// bytes, so it keeps the object of an earlier call.
func (s Shard) CopySegment(ctx context.Context, source Shard, entry manifest.Segment) (manifest.Segment, error) {
	copied := entry
	if !entry.IsSeal() && s.ID != source.ID {
		copied.Epoch = FirstEpoch
	}
	if s.ID != source.ID {
		if stored, err := s.findCopy(ctx, copied); err == nil {
			return stored, nil
		}
	}
	reader, err := source.OpenSegment(ctx, entry)
	if err == nil {
		var isCopied bool
		writeCopy := func(output io.Writer) (err error) {
			copied.Checksum, err = reader.CopyTo(output, s.ID.Collection)
			isCopied = err == nil
			return err
		}
		if err = s.Store.Create(ctx, copied.GetObjectKey(s.ID), writeCopy); errors.Is(err, objectstore.ErrExists) {
			if err = nil; !isCopied {
				err = writeCopy(io.Discard)
			}
		}
	}
	if err != nil {
		return manifest.Segment{}, fmt.Errorf("copy %s: %w", entry.GetObjectKey(source.ID), err)
	}
	return copied, nil
}

// findCopy reads only the trailer of a stored copy, because CopySegment verifies the source before it stores one.
func (s Shard) findCopy(ctx context.Context, copied manifest.Segment) (manifest.Segment, error) {
	reader, err := s.openObject(ctx, copied.GetObjectKey(s.ID), copied.Size)
	if err != nil {
		return copied, err
	}
	copied.Checksum = reader.Checksum
	return copied, reader.Verify(s.ID, s.Dimension, s.VectorType, copied)
}
