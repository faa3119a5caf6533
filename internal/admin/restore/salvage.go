package restore

import (
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// salvageSegments stores in c.segments the most that a shard's intact objects hold, whether or not a manifest copy links them.
func (c *sourceCollection) salvageSegments(ctx context.Context, store objectstore.Store, index int) error {
	objects := c.getShard(store, index)
	listing, err := objects.ListObjects(ctx)
	if err != nil {
		return err
	}
	var intact []manifest.Segment
	for _, id := range listing.Segments {
		entry, err := shardcopy.RetryWithResult(ctx, func() (manifest.Segment, error) { return objects.VerifyUnlistedSegment(ctx, id) })
		if err == nil {
			intact = append(intact, entry)
		} else if !bucket.IsMissingOrCorrupt(err) {
			return err
		}
	}
	// The selection may hold rows that the source had purged.
	c.segments[index], c.statistics[index] = bucket.SelectSalvagedSegments(intact), manifest.Statistics{}
	return nil
}

// listMissingPositions names the ranges that a shard's segments lack, up to the position that the source proves was sealed.
func (c *sourceCollection) listMissingPositions(index int) (gaps []string) {
	var end uint64
	addGapBefore := func(start uint64) {
		if end < start {
			gaps = append(gaps, fmt.Sprintf("positions %d to %d are missing from %s", end+1, start, manifest.GetShardPrefix(c.getShard(nil, index).ID)))
		}
	}
	for _, entry := range c.segments[index] {
		addGapBefore(entry.Start)
		end = entry.End
	}
	var sealedPosition uint64
	// A restored or recovered collection has rows before its first checkpoint record.
	for _, positions := range [][]uint64{c.record.Checkpoints, c.settings.Schema.InitialPositions} {
		if index < len(positions) {
			sealedPosition = max(sealedPosition, positions[index])
		}
	}
	addGapBefore(sealedPosition)
	return gaps
}
