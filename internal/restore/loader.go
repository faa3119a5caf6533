package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/attributes"
	"github.com/gunnarsen-visual/veclog/internal/bucket"
	"github.com/gunnarsen-visual/veclog/internal/compaction"
	"github.com/gunnarsen-visual/veclog/internal/record"
	"github.com/gunnarsen-visual/veclog/internal/vector"
)

const (
	insertSize    = 1 << 20
	keyTableLimit = 64 << 20
)

// shardLoader inserts the live rows of one shard. It writes each key once, so a retried or repeated
// insert cannot replace a newer version.
type shardLoader struct {
	config    Config
	target    Result
	batch     []client.Row
	batchSize int
}

func (l *shardLoader) loadShard(ctx context.Context, objects bucket.Shard) (rowCount int64, err error) {
	segments, err := objects.RecoverSegments(ctx)
	if err != nil {
		return 0, err
	}
	// A merge of all segments keeps exactly the live rows.
	job := compaction.Job{Segments: segments, Window: compaction.Window{Limit: len(segments)}, MemoryLimit: keyTableLimit}
	selection, err := job.SelectRows(ctx, objects)
	if err != nil {
		return 0, err
	}
	if err := selection.VisitRows(ctx, objects, func(_ uint64, row record.Row) error { return l.addRow(ctx, row) }); err != nil {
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
	for len(l.batch) > 0 {
		if _, err := l.config.Target.Insert(ctx, l.target.Name, l.batch, client.WithExpectedID(l.target.ID)); err == nil {
			l.config.OnProgress(len(l.batch))
			l.batch, l.batchSize = nil, 0
		} else if !errors.Is(err, client.ErrOverloaded) || ctx.Err() != nil {
			return err
		}
	}
	return nil
}
