package diskcache

import (
	"bufio"
	"context"
	"errors"
	"io"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// ReadPositions returns a test of whether entry stores a position of its range. If compaction has dropped any, it reads
// the object's key columns, which are a few percent of its bytes.
func (c *Cache) ReadPositions(ctx context.Context, shardID shard.ID, space vector.Space, entry manifest.Segment) (isStored func(position uint64) bool, _ error) {
	if uint64(entry.RowCount) == entry.End-entry.Start {
		return func(uint64) bool { return true }, nil
	}
	ctx, cancel := context.WithTimeout(ctx, downloadStepTimeout)
	defer cancel()
	reader, err := bucket.Shard{Store: c.objects, ID: shardID, Dimension: space.Dimension, VectorType: space.Type}.OpenSegment(ctx, entry)
	if err != nil {
		return nil, err
	}
	positions := roaring64.New()
	return positions.Contains, reader.VisitKeys(func(columns *segment.KeyColumns) error {
		positions.AddMany(columns.Positions)
		return nil
	})
}

// ReencodeSegment is LoadSegment with replica.View.WriteSegment as the source, and without any fallback.
// It fails unless the result has the checksum of entry.
func (c *Cache) ReencodeSegment(ctx context.Context, shardID shard.ID, space vector.Space, entry manifest.Segment,
	view replica.View, isStored func(position uint64) bool, version feature.Version,
) (*replica.Segment, error) {
	if err := c.loadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.loadSlots.Release(1)
	return c.newSegmentLoad(shardID, space, entry).createAndMapFile(ctx, func(output io.Writer) error {
		buffered := bufio.NewWriter(output)
		return errors.Join(view.WriteSegment(buffered, shardID, entry, isStored, version), buffered.Flush())
	})
}
