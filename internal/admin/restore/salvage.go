package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// salvageSchema selects a collection whose schema is lost with that of its target collection, if there is one.
func (s *sourceInspector) salvageSchema(ctx context.Context, lost bucket.Schema) error {
	if !s.config.AcceptDataLoss {
		return nil
	}
	target, err := s.config.Target.DescribeCollection(ctx, cmp.Or(s.config.TargetName, lost.Name))
	if errors.Is(err, client.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	schema := bucket.Schema{
		ID: lost.ID, Name: lost.Name, Revision: lost.Revision, Dimension: uint32(target.Dimension), Metric: "METRIC_" + strings.ToUpper(string(target.Metric)),
		ShardCount: uint32(target.ShardCount), SealIntervalNanos: int64(target.SealInterval), LogGroupCount: uint32(target.LogGroupCount),
	}
	definition, err := schema.GetCollection()
	if err != nil {
		return err
	}
	vectorType, err := vectortype.Parse(string(target.VectorType))
	if err != nil {
		return err
	}
	definition.VectorType = metapb.VectorType(vectorType)
	for _, name := range slices.Sorted(maps.Keys(target.AttributeTypes)) {
		definition.AttributeDeclarations = append(definition.AttributeDeclarations, &metapb.AttributeDeclaration{Name: name, Type: target.AttributeTypes[name]})
	}
	s.collections = append(s.collections, &sourceCollection{schema: schema, settings: &metapb.CollectionSettings{Schema: definition}, hasTargetSchema: true})
	return nil
}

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
