package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// Shard accesses the objects of one shard.
type Shard struct {
	Store      objectstore.Store
	ID         shard.ID
	Dimension  int
	VectorType vectortype.Type
	// FeatureVersion selects the format of new segments. Zero selects the first.
	FeatureVersion feature.Version
}

// NewShard returns the shard of a collection at index, with a zero FeatureVersion.
func NewShard(store objectstore.Store, schema *metapb.Collection, index uint32) Shard {
	return Shard{Store: store, ID: shard.ID{Collection: schema.Id, Index: index}, Dimension: int(schema.Dimension), VectorType: vectortype.Type(schema.VectorType)}
}

// ListObjects returns the shard's segments and manifest copies.
func (s Shard) ListObjects(ctx context.Context) (manifest.Listing, error) {
	keys, err := s.Store.List(ctx, manifest.GetShardPrefix(s.ID))
	return manifest.ParseListing(keys), err
}

// CheckSegmentsListed returns objectstore.ErrNotFound unless a listing of the shard has all of segments.
func (s Shard) CheckSegmentsListed(ctx context.Context, segments []manifest.Segment) error {
	if len(segments) == 0 {
		return nil
	}
	keys, err := s.Store.List(ctx, manifest.GetShardPrefix(s.ID))
	if err != nil {
		return err
	}
	for _, entry := range segments {
		if _, isListed := slices.BinarySearch(keys, entry.GetObjectKey(s.ID)); !isListed {
			return fmt.Errorf("%s: %w", entry.GetObjectKey(s.ID), objectstore.ErrNotFound)
		}
	}
	return nil
}

// CreateSegment stores the rows that appendRows writes, with the semantics of objectstore.Store.Create.
func (s Shard) CreateSegment(ctx context.Context, id manifest.SegmentID, appendRows func(*segment.Writer) error) (entry manifest.Segment, err error) {
	err = s.Store.Create(ctx, id.GetObjectKey(s.ID), func(output io.Writer) (err error) {
		writer := segment.NewWriter(output, segment.Header{Shard: s.ID, Dimension: s.Dimension, VectorType: s.VectorType, Start: id.Start, End: id.End}, s.FeatureVersion)
		if err := appendRows(writer); err != nil {
			return err
		}
		entry, err = writer.Close()
		return err
	})
	entry.SegmentID = id
	return entry, err
}

// OpenSegment returns a reader of the segment that entry describes. The reader uses ctx.
func (s Shard) OpenSegment(ctx context.Context, entry manifest.Segment) (*segment.StreamReader, error) {
	key := entry.GetObjectKey(s.ID)
	reader, err := s.openObject(ctx, key, entry.Size)
	if err != nil {
		// A read past the end of a truncated object looks like an I/O error.
		if size, sizeErr := s.Store.GetSize(ctx, key); sizeErr == nil && size != entry.Size {
			err = fmt.Errorf("%w: size is %d bytes, expected %d", segment.ErrCorrupt, size, entry.Size)
		}
		return nil, err
	}
	return reader, reader.Verify(s.ID, s.Dimension, s.VectorType, entry)
}

func (s Shard) openObject(ctx context.Context, key string, size int64) (*segment.StreamReader, error) {
	return segment.NewStreamReader(func(buffer []byte, offset int64) error { return s.Store.ReadAt(ctx, key, buffer, offset) }, size)
}

// VerifySeal checks that a seal which no manifest describes is intact and holds every position of
// its range. It returns a manifest entry with the checksum of the stored object.
func (s Shard) VerifySeal(ctx context.Context, id manifest.SegmentID) (manifest.Segment, error) {
	return s.verifyObject(ctx, id, true)
}

// FindLongestSeal returns the longest intact seal of listing that starts at the position start, or nil if there is none.
// It calls onCorrupt for each longer seal that is corrupt.
func (s Shard) FindLongestSeal(ctx context.Context, listing manifest.Listing, start uint64, onCorrupt func()) (*manifest.Segment, error) {
	candidates := slices.DeleteFunc(slices.Clone(listing.Segments), func(id manifest.SegmentID) bool { return !id.IsSeal() || id.Start != start })
	slices.SortFunc(candidates, func(left, right manifest.SegmentID) int { return cmp.Compare(right.End, left.End) })
	for _, id := range candidates {
		seal, err := s.VerifySeal(ctx, id)
		if err == nil {
			return &seal, nil
		}
		if !errors.Is(err, segment.ErrCorrupt) {
			return nil, err
		}
		onCorrupt()
	}
	return nil, nil
}

// VerifyUnlistedSegment is VerifySeal for any segment. It accepts a compaction output that has dropped rows.
func (s Shard) VerifyUnlistedSegment(ctx context.Context, id manifest.SegmentID) (manifest.Segment, error) {
	return s.verifyObject(ctx, id, id.IsSeal())
}

func (s Shard) verifyObject(ctx context.Context, id manifest.SegmentID, requiresEveryPosition bool) (manifest.Segment, error) {
	key := id.GetObjectKey(s.ID)
	size, err := s.Store.GetSize(ctx, key)
	if err != nil {
		return manifest.Segment{}, err
	}
	entry := manifest.Segment{SegmentID: id, RowCount: int64(id.End - id.Start), Size: size}
	reader, err := s.openObject(ctx, key, size)
	if err == nil {
		if entry.Checksum, entry.HasVersions = reader.Checksum, reader.HasVersions; !requiresEveryPosition {
			entry.RowCount = reader.RowCount
		}
		err = reader.Verify(s.ID, s.Dimension, s.VectorType, entry)
	}
	if err == nil {
		err = reader.VerifyFile()
	}
	if err != nil {
		return manifest.Segment{}, fmt.Errorf("verify %s: %w", key, err)
	}
	return entry, nil
}
