// Package restore loads the flushed rows of one cluster's object store into another cluster,
// through the public API. It only reads the store.
package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bucket"
	"github.com/gunnarsen-visual/veclog/internal/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

// Config holds the parameters of Run.
type Config struct {
	Source objectstore.Store
	Target *client.Client
	// Resume permits target collections that have rows. Every row is written again.
	Resume bool
	// Concurrency is the number of shards that load at once. It is positive.
	Concurrency int
	// OnProgress receives the number of rows of each acknowledged insert. Calls are concurrent.
	OnProgress func(rowCount int)
	// OnMissingSchema receives the ID of each collection that is skipped because it has objects but no schema.
	OnMissingSchema func(collectionID uint64)
}

// Result describes one restored collection.
type Result struct {
	Name     string `json:"name"`
	ID       string `json:"id"`
	RowCount int64  `json:"row_count"`
}

// Run creates each collection of the source under a new ID, inserts its live rows and flushes them.
func Run(ctx context.Context, config Config) ([]Result, error) {
	schemas, err := readCurrentSchemas(ctx, config.Source, config.OnMissingSchema)
	if err != nil {
		return nil, err
	}
	results := make([]Result, len(schemas))
	// Every collection is checked before the first row is written.
	for index, schema := range schemas {
		if results[index], err = prepareCollection(ctx, config, schema); err != nil {
			return nil, fmt.Errorf("collection %q: %w", schema.Name, err)
		}
	}
	for index, schema := range schemas {
		if results[index].RowCount, err = loadCollection(ctx, config, schema, results[index]); err != nil {
			return nil, fmt.Errorf("collection %q is incomplete; after resolving this error, repeat the command with --resume: %w", schema.Name, err)
		}
	}
	return results, nil
}

// readCurrentSchemas returns the latest collection of each name, in name order.
func readCurrentSchemas(ctx context.Context, source objectstore.Store, onMissingSchema func(collectionID uint64)) (schemas []bucket.Schema, err error) {
	if _, err := bucket.ReadIdentity(ctx, source); err != nil {
		return nil, fmt.Errorf("the source is not a readable veclog object store: %w", err)
	}
	collectionIDs, err := bucket.ListCollections(ctx, source)
	if err != nil {
		return nil, err
	}
	for _, id := range collectionIDs {
		switch schema, err := bucket.ReadSchema(ctx, source, id); {
		case err == nil:
			schemas = append(schemas, schema)
		case errors.Is(err, objectstore.ErrNotFound):
			onMissingSchema(id)
		default:
			return nil, err
		}
	}
	slices.SortFunc(schemas, func(left, right bucket.Schema) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(right.Revision, left.Revision))
	})
	return slices.CompactFunc(schemas, func(left, right bucket.Schema) bool { return left.Name == right.Name }), nil
}

func prepareCollection(ctx context.Context, config Config, schema bucket.Schema) (Result, error) {
	created, err := config.Target.CreateCollection(ctx, client.Collection{
		Name: schema.Name, Dimension: int(schema.Dimension), Metric: client.Metric(strings.ToLower(strings.TrimPrefix(schema.Metric, "METRIC_"))),
		ShardCount: int(schema.ShardCount), SealInterval: time.Duration(schema.SealIntervalNanos), LogGroupCount: int(schema.LogGroupCount),
	})
	if err != nil {
		return Result{}, err
	}
	existing, err := config.Target.Count(ctx, schema.Name, client.WithStrongConsistency())
	if err == nil && existing.RowCount > 0 && !config.Resume {
		err = fmt.Errorf("the target already has %d rows, which a restore could overwrite; pass --resume to complete an interrupted restore", existing.RowCount)
	}
	return Result{Name: created.Name, ID: created.ID}, err
}

func loadCollection(ctx context.Context, config Config, schema bucket.Schema, target Result) (int64, error) {
	var totalRowCount atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(config.Concurrency)
	for index := range schema.ShardCount {
		group.Go(func() error {
			objects := bucket.Shard{Store: config.Source, ID: shard.ID{Collection: schema.ID, Index: index}, Dimension: int(schema.Dimension)}
			rowCount, err := (&shardLoader{config: config, target: target}).loadShard(groupContext, objects)
			if err != nil {
				return fmt.Errorf("shard %s: %w", objects.ID, err)
			}
			totalRowCount.Add(rowCount)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	_, err := config.Target.Flush(ctx, schema.Name)
	return totalRowCount.Load(), err
}
