package shardowner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// adoption finds the longest intact seal that an earlier owner uploaded but did not commit.
type adoption struct {
	checkpoint uint64
	// result is nil if there is no such seal.
	result *manifest.Segment
}

func (a *adoption) execute(ctx context.Context, environment *Environment, objects bucket.Shard) error {
	a.result = nil
	listing, err := objects.ListObjects(ctx)
	if err != nil {
		return err
	}
	candidates := slices.DeleteFunc(listing.Segments, func(id manifest.SegmentID) bool { return !id.IsSeal() || id.Start != a.checkpoint })
	slices.SortFunc(candidates, func(left, right manifest.SegmentID) int { return cmp.Compare(right.End, left.End) })
	for _, id := range candidates {
		seal, err := objects.VerifySeal(ctx, id)
		if errors.Is(err, segment.ErrCorrupt) {
			environment.Counters.CorruptObjects.Add(1)
			continue
		} else if err != nil {
			return err
		}
		environment.Counters.AdoptedRows.Add(seal.RowCount)
		a.result = &seal
		break
	}
	return nil
}

func (a *adoption) applyResult(m *Machine, _ time.Time) {
	position := a.checkpoint
	if a.result != nil {
		m.sealing.uncommitted, position = a.result, a.result.End
	}
	m.sealing.startBuffer(position)
}
