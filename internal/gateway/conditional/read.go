package conditional

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// getReadVectorSize returns 0 unless the request needs the stored vectors.
func (x *execution) getReadVectorSize() int {
	if x.request.Operation != Update {
		return 0
	}
	return x.target.Space.GetVectorSize()
}

// computeWrites reads the stored rows of parts and sets their write and computeErr. The views may be stale, since the
// log leader validates them. Parts are read in groups whose rows cannot exceed a response. reservation may be nil.
func (x *execution) computeWrites(ctx context.Context, parts []*part, reservation *fanout.RowReservation) error {
	maxKeyCount := limits.MaxMessageSize / (2*shard.MaxKeySize + attributes.MaxSize + x.getReadVectorSize())
	for len(parts) > 0 {
		partCount, keyCount := 1, len(parts[0].rowIndexes)
		for ; partCount < len(parts) && keyCount+len(parts[partCount].rowIndexes) <= maxKeyCount; partCount++ {
			keyCount += len(parts[partCount].rowIndexes)
		}
		if err := x.computeGroup(ctx, parts[:partCount], reservation); err != nil {
			return err
		}
		parts = parts[partCount:]
	}
	return nil
}

func (x *execution) computeGroup(ctx context.Context, parts []*part, reservation *fanout.RowReservation) error {
	positions := make([]uint64, x.target.Schema.ShardCount)
	var keys []string
	for _, p := range parts {
		positions[p.shardIndex] = p.minimumPosition
		for _, rowIndex := range p.rowIndexes {
			keys = append(keys, string(x.request.Rows[rowIndex].Key))
		}
	}
	responses, _, err := x.reader.GetRows(ctx, fanout.NewPlan(x.target, slices.Clone(positions)), reservation, keys, x.getReadVectorSize() == 0)
	if err != nil {
		return err
	}
	liveRows := make(map[string]record.Row, len(keys))
	for _, response := range responses {
		for index, shardIndex := range response.Coverage.Shards {
			positions[shardIndex] = response.Coverage.AppliedPositions[index]
		}
		for _, row := range response.Rows {
			stored := record.Row{Attributes: row.Attributes, Vector: row.PackedVector}
			if len(row.Vector) > 0 {
				stored.Vector = vector.AsBytes(row.Vector)
			}
			liveRows[row.Key] = stored
		}
	}
	for _, p := range parts {
		p.write, p.computeErr = x.request.computeWrite(ctx, p.rowIndexes, liveRows)
		p.write.Condition.ReadPosition = positions[p.shardIndex]
	}
	return ctx.Err()
}
