package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// WriteManifestCopy stores a copy of a committed manifest, or verifies the copy that exists.
// The error for a corrupt copy wraps manifest.ErrMalformed.
func (s Shard) WriteManifestCopy(ctx context.Context, committed manifest.Manifest) error {
	key := manifest.GetCopyKey(s.ID, committed.Version)
	if err := objectstore.CreateFromBytes(ctx, s.Store, key, committed.Encode()); !errors.Is(err, objectstore.ErrExists) {
		return err
	}
	stored, err := s.readManifestCopy(ctx, committed.Version)
	if err == nil && !slices.Equal(stored.Segments, committed.Segments) {
		err = fmt.Errorf("%s: %w", key, ErrOtherManifest)
	}
	return err
}

func (s Shard) readManifestCopy(ctx context.Context, version uint64) (manifest.Manifest, error) {
	key := manifest.GetCopyKey(s.ID, version)
	data, err := objectstore.ReadAll(ctx, s.Store, key)
	if err != nil {
		return manifest.Manifest{}, err
	}
	stored, err := manifest.Decode(data)
	if err != nil {
		return manifest.Manifest{}, fmt.Errorf("%s: %w", key, err)
	}
	return stored, nil
}

// RecoverSegments returns, from the bucket alone, segments that tile the log through every position
// that was ever committed: those of the highest manifest copy, then the chain of seals that reaches
// furthest. If an object shows that later rows are missing, it returns those segments and ErrCorrupt.
func (s Shard) RecoverSegments(ctx context.Context) ([]manifest.Segment, error) {
	segments, _, err := s.RecoverState(ctx)
	return segments, err
}

// RecoverState is RecoverSegments, and also returns the statistics of the manifest copy.
func (s Shard) RecoverState(ctx context.Context) ([]manifest.Segment, manifest.Statistics, error) {
	listing, err := s.ListObjects(ctx)
	if err != nil {
		return nil, manifest.Statistics{}, err
	}
	var base manifest.Manifest
	if len(listing.CopyVersions) > 0 {
		if base, err = s.readManifestCopy(ctx, slices.Max(listing.CopyVersions)); err != nil {
			return nil, manifest.Statistics{}, err
		}
	}
	// A seal that starts below the checkpoint, like an output of an earlier epoch, is in base or is garbage.
	candidates := slices.DeleteFunc(listing.Segments, func(id manifest.SegmentID) bool {
		return id.End <= base.Checkpoint || id.IsSeal() && id.Start < base.Checkpoint || !id.IsSeal() && id.Epoch < base.Epoch
	})
	chain, end, err := s.findLongestChain(ctx, base.Checkpoint, candidates)
	if err != nil {
		return nil, manifest.Statistics{}, err
	}
	segments := append(base.Segments, chain...)
	for _, id := range candidates {
		if id.End > end {
			return segments, base.Statistics, fmt.Errorf("%w: intact segments end at position %d, but %s is corrupt or follows a missing object", ErrCorrupt, end, id.GetObjectKey(s.ID))
		}
	}
	return segments, base.Statistics, nil
}

// findLongestChain links candidates that hold every position of their range. That excludes a
// compaction output that dropped rows, which is correct only beside the segments of its own manifest.
func (s Shard) findLongestChain(ctx context.Context, start uint64, candidates []manifest.SegmentID) (chain []manifest.Segment, end uint64, err error) {
	slices.SortStableFunc(candidates, func(left, right manifest.SegmentID) int { return cmp.Compare(left.Start, right.Start) })
	segmentsByEnd := map[uint64]manifest.Segment{start: {}}
	end = start
	for _, id := range candidates {
		if _, reachable := segmentsByEnd[id.Start]; !reachable {
			continue
		}
		entry, err := s.VerifySeal(ctx, id)
		if errors.Is(err, segment.ErrCorrupt) {
			continue
		} else if err != nil {
			return nil, 0, err
		}
		segmentsByEnd[id.End], end = entry, max(end, id.End)
	}
	for position := end; position != start; position = segmentsByEnd[position].Start {
		chain = append(chain, segmentsByEnd[position])
	}
	slices.Reverse(chain)
	return chain, end, nil
}

// HasCopyAfter reports whether the newest manifest copy reaches past the checkpoint of current, or has intact segments in place of
// missing ones of current. It ignores versions, so current may belong to another history of the metadata.
func (s Shard) HasCopyAfter(ctx context.Context, current manifest.Manifest) (bool, error) {
	listing, err := s.ListObjects(ctx)
	if err != nil {
		return false, err
	}
	newest, err := s.FindNewestManifestCopy(ctx, listing.CopyVersions, func(manifest.Manifest) bool { return true })
	lacksCoveredSegment := func(segments []manifest.Segment) bool {
		return slices.ContainsFunc(segments, func(entry manifest.Segment) bool {
			return entry.End <= newest.Checkpoint && !slices.Contains(listing.Segments, entry.SegmentID)
		})
	}
	return newest.Checkpoint > current.Checkpoint || lacksCoveredSegment(current.Segments) && !lacksCoveredSegment(newest.Segments), err
}

// FindNewestManifestCopy returns the newest intact copy among versions that satisfies condition, or the zero value.
func (s Shard) FindNewestManifestCopy(ctx context.Context, versions []uint64, condition func(manifest.Manifest) bool) (manifest.Manifest, error) {
	for _, version := range slices.Backward(slices.Sorted(slices.Values(versions))) {
		if stored, err := s.readManifestCopy(ctx, version); err == nil && condition(stored) {
			return stored, nil
		} else if err != nil && !errors.Is(err, manifest.ErrMalformed) && !errors.Is(err, objectstore.ErrNotFound) {
			return manifest.Manifest{}, err
		}
	}
	return manifest.Manifest{}, nil
}
