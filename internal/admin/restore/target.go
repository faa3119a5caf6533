package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
)

// targetCollection is the collection that receives one sourceCollection.
type targetCollection struct {
	source *sourceCollection
	// schema has an ID once the collection exists.
	schema client.Collection
	state  client.RestoreState
	// writeCount is the number of inserts and deletes that the collection held before this run.
	writeCount uint64
}

// prepareTargets creates the collections and marks their restore as begun. It changes nothing unless all may be loaded.
func prepareTargets(ctx context.Context, config Config, sources []*sourceCollection) ([]*targetCollection, error) {
	status, err := config.Target.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if version := max(feature.Version(status.FeatureVersion), feature.Version1); version < feature.Version2 {
		return nil, fmt.Errorf("the target cluster has feature version %d, expected at least %d; upgrade its nodes first", version, feature.Version2)
	}
	var targets []*targetCollection
	for _, source := range sources {
		schema := source.schema
		targets = append(targets, &targetCollection{source: source, schema: client.Collection{
			Name: cmp.Or(config.TargetName, schema.Name), Dimension: int(schema.Dimension),
			Metric:     client.Metric(strings.ToLower(strings.TrimPrefix(schema.Metric, "METRIC_"))),
			ShardCount: int(schema.ShardCount), SealInterval: time.Duration(schema.SealIntervalNanos), LogGroupCount: int(schema.LogGroupCount),
		}})
	}
	checkBegun := func(target *targetCollection, _ context.Context, _ Config) error { return target.checkBegun(targets) }
	for _, step := range []func(*targetCollection, context.Context, Config) error{(*targetCollection).inspectCollection, checkBegun, (*targetCollection).beginRestore} {
		for _, target := range targets {
			if err := step(target, ctx, config); err != nil {
				return nil, fmt.Errorf("collection %q: %w", target.schema.Name, err)
			}
		}
	}
	return targets, nil
}

// inspectCollection fails if loading the source could overwrite or undo a write that another client made.
func (t *targetCollection) inspectCollection(ctx context.Context, config Config) error {
	existing, err := config.Target.DescribeCollection(ctx, t.schema.Name)
	if errors.Is(err, client.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if t.state, err = config.Target.GetRestoreState(ctx, existing.ID); err != nil {
		return err
	}
	// The count precedes the heads, so that a concurrent write cannot hide a delete.
	count, err := config.Target.Count(ctx, t.schema.Name, client.WithStrongConsistency())
	if err != nil {
		return err
	}
	shards, err := config.Target.ListShards(ctx, t.schema.Name)
	if err != nil {
		return err
	}
	for _, shard := range shards {
		t.writeCount += shard.Head
	}
	if err := t.checkWrites(count.RowCount, config.Resume); err != nil {
		return err
	}
	// For an existing name this only compares the schemas.
	t.schema, err = config.Target.CreateCollection(ctx, t.schema)
	return err
}

func (t *targetCollection) checkWrites(rowCount uint64, isResuming bool) error {
	const alternatives = "drop it, select another collection with --collection, or choose another name with --as"
	isBegun := t.state.Source == t.source.getFingerprint()
	switch {
	case !isBegun && t.state.Source != "":
		return fmt.Errorf("the target already has %d rows, from a restore of other data; %s", rowCount, alternatives)
	case t.writeCount == 0:
		return nil
	case !isBegun:
		return fmt.Errorf("the target already has %d rows from %d writes, which no restore began and a restore could undo; %s", rowCount, t.writeCount, alternatives)
	case !isResuming && t.state.IsComplete:
		return fmt.Errorf("the target already has %d rows, and its restore is complete; pass --resume to skip it, or %s", rowCount, alternatives)
	case !isResuming:
		return fmt.Errorf("the target already has %d rows from an interrupted restore; pass --resume to complete it", rowCount)
	case !t.state.IsComplete && t.writeCount != rowCount:
		// A restore writes each key once, so any other write is a delete or an overwrite.
		return fmt.Errorf("the target has %d rows from %d writes, so rows were deleted or overwritten since its restore began, which --resume could undo; %s",
			rowCount, t.writeCount, alternatives)
	}
	return nil
}

// checkBegun fails for a collection that an earlier run did not cover or that was dropped since: a run marks all
// its collections before it writes a row.
func (t *targetCollection) checkBegun(targets []*targetCollection) error {
	if t.state.Source == "" && slices.ContainsFunc(targets, func(other *targetCollection) bool { return other.writeCount > 0 }) {
		return fmt.Errorf("--resume only continues a restore that has begun; restore it with --collection %s, or select another collection", t.source.schema.Name)
	}
	return nil
}

func (t *targetCollection) beginRestore(ctx context.Context, config Config) (err error) {
	if t.schema.ID == "" {
		if t.schema, err = config.Target.CreateCollection(ctx, t.schema); err != nil {
			return err
		}
	}
	return config.Target.SetRestoreState(ctx, t.schema.ID, client.RestoreState{Source: t.source.getFingerprint()})
}
