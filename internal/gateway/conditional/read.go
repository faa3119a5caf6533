package conditional

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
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
	maxRowSize := 2*shard.MaxKeySize + x.getReadVectorSize()
	if x.request.readsAttributes() {
		maxRowSize += attributes.MaxSize
	}
	maxKeyCount := limits.MaxMessageSize / maxRowSize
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

func (x *execution) listKeys(parts []*part) (keys []string) {
	for _, p := range parts {
		for _, rowIndex := range p.rowIndexes {
			keys = append(keys, string(x.request.Rows[rowIndex].Key))
		}
	}
	return keys
}

func (x *execution) computeGroup(ctx context.Context, parts []*part, reservation *fanout.RowReservation) error {
	stored, err := x.readKeys(ctx, parts, x.listKeys(parts), reservation)
	if err != nil {
		return err
	}
	x.computeParts(ctx, parts, &stored)
	return ctx.Err()
}

func (x *execution) computeParts(ctx context.Context, parts []*part, stored *storedRows) {
	slice := timeSlice{execution: x}
	defer slice.end()
	for _, p := range parts {
		p.write, p.computeErr = x.request.computeWrite(ctx, p.rowIndexes, stored.rows, &slice)
		p.write.Condition.ReadPosition = stored.positions[p.shardIndex]
	}
}

func (x *execution) getQueueID() queueID {
	return queueID{x.target, x.getReadVectorSize() == 0, !x.request.readsAttributes()}
}

// readKeys shares the read with other writes if it is small and need not wait for a position.
func (x *execution) readKeys(ctx context.Context, parts []*part, keys []string, reservation *fanout.RowReservation) (storedRows, error) {
	id := x.getQueueID()
	if len(keys) <= MaxBatchedRowCount && !x.readsAlone && !slices.ContainsFunc(parts, func(p *part) bool { return p.minimumPosition > 0 }) {
		if shared, err := x.batcher.read(ctx, id, keys); err != nil {
			return storedRows{}, err
		} else if shared != nil {
			return *shared, nil
		}
	}
	return x.readRows(ctx, id, keys, parts, reservation)
}

// storedRows is the result of a read.
type storedRows struct {
	// rows holds the live keys, and the deleted ones that have a version. Its values have no Key.
	rows map[string]record.Row
	// positions holds the applied position of each view, indexed by shard.
	positions []uint64
}

// readRows reads keys from views that include the minimum position of each of parts.
func (e *Executor) readRows(ctx context.Context, id queueID, keys []string, parts []*part, reservation *fanout.RowReservation) (storedRows, error) {
	positions := make([]uint64, id.target.Schema.ShardCount)
	for _, p := range parts {
		positions[p.shardIndex] = p.minimumPosition
	}
	options := &querypb.GetRequest{OmitVectors: id.omitVectors, OmitAttributes: id.omitAttributes, IncludeTombstones: true}
	responses, _, err := e.reader.ReadKeys(ctx, fanout.NewReadRoute(id.target, positions), reservation, keys, options)
	result := storedRows{make(map[string]record.Row, len(keys)), slices.Clone(positions)}
	for _, response := range responses {
		for index, shardIndex := range response.Coverage.Shards {
			result.positions[shardIndex] = response.Coverage.AppliedPositions[index]
		}
		for _, row := range response.Rows {
			stored := record.Row{Attributes: row.Attributes, Vector: row.PackedVector, Version: row.Version}
			if len(row.Vector) > 0 {
				stored.Vector = vector.AsBytes(row.Vector)
			}
			result.rows[row.Key] = stored
		}
		for _, tombstone := range response.Tombstones {
			result.rows[tombstone.Key] = record.Row{Deleted: true, Version: tombstone.Version}
		}
	}
	return result, err
}
