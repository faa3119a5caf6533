package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

const (
	insertSize    = 1 << 20
	keyTableLimit = 64 << 20
)

// shardLoader inserts the live rows of one shard. It writes each key once, also across resumed runs, so
// it cannot replace a newer version, and the target's write count shows whether another client has deleted a row.
type shardLoader struct {
	config    Config
	target    *targetCollection
	batch     []client.Row
	batchSize int
}

// selectLiveRows reads only keys. A merge of all segments keeps exactly the live rows.
func selectLiveRows(ctx context.Context, objects bucket.Shard, segments []manifest.Segment) (compaction.Selection, error) {
	job := compaction.Job{Segments: segments, Window: compaction.Window{Limit: len(segments)}, MemoryLimit: keyTableLimit}
	return job.SelectRows(ctx, compaction.NewStore(objects))
}

func (l *shardLoader) loadShard(ctx context.Context, objects bucket.Shard, segments []manifest.Segment) (rowCount int64, err error) {
	selection, err := selectLiveRows(ctx, objects, segments)
	if err != nil {
		return 0, err
	}
	if l.target.state.IsComplete {
		return selection.RowCount(), nil
	}
	if err := selection.VisitRows(ctx, compaction.NewStore(objects), func(_ uint64, row record.Row) error { return l.addRow(ctx, row) }); err != nil {
		return 0, err
	}
	return selection.RowCount(), l.insertBatch(ctx)
}

func (l *shardLoader) addRow(ctx context.Context, stored record.Row) error {
	row := client.Row{Key: string(stored.Key), Vector: make([]float32, len(stored.Vector)/4)}
	copy(vector.AsBytes(row.Vector), stored.Vector)
	if len(stored.Attributes) > 0 {
		decoded, err := attributes.DecodeMap(stored.Attributes)
		if err != nil {
			return fmt.Errorf("key %q: %w", row.Key, err)
		}
		row.Attributes = decoded
	}
	l.batch = append(l.batch, row)
	l.batchSize += len(stored.Key) + len(stored.Vector) + len(stored.Attributes)
	if l.batchSize < insertSize && len(l.batch) < client.MaxRowCount {
		return nil
	}
	return l.insertBatch(ctx)
}

// insertBatch waits out an overload of any length. The client paces the attempts.
func (l *shardLoader) insertBatch(ctx context.Context) error {
	rowCount, mayHoldRows := len(l.batch), l.target.writeCount > 0
	for len(l.batch) > 0 {
		err := l.insertRows(ctx, mayHoldRows)
		if err == nil {
			l.config.OnProgress(rowCount)
			l.batch, l.batchSize = nil, 0
		} else if !errors.Is(err, client.ErrOverloaded) || ctx.Err() != nil {
			return err
		}
		// A refused call may have written a part of the batch.
		mayHoldRows = true
	}
	return nil
}

// insertRows writes the batch. With skipsExistingKeys it omits the keys that the target holds.
func (l *shardLoader) insertRows(ctx context.Context, skipsExistingKeys bool) error {
	schema := l.target.schema
	if skipsExistingKeys {
		keys := make([]string, len(l.batch))
		for index, row := range l.batch {
			keys[index] = row.Key
		}
		existing, err := l.config.Target.Get(ctx, schema.Name, keys, client.WithStrongConsistency())
		if err != nil {
			return err
		}
		existingKeys := map[string]bool{}
		for _, row := range existing.Rows {
			existingKeys[row.Key] = true
		}
		if l.batch = slices.DeleteFunc(l.batch, func(row client.Row) bool { return existingKeys[row.Key] }); len(l.batch) == 0 {
			return nil
		}
	}
	_, err := l.config.Target.Insert(ctx, schema.Name, l.batch, client.WithExpectedID(schema.ID))
	return err
}
