package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/gatewaystore"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// copyShards uploads and commits the shards that no earlier run has committed.
func (t *targetCollection) copyShards(ctx context.Context, config Config) error {
	transfer, source := config.Target.GetObjectTransfer(), t.source
	copier := &shardcopy.Copier{
		Source: config.Source, Settings: source.settings, TargetID: t.restore.CollectionId,
		Target: gatewaystore.Store{Transfer: transfer, RestoreID: t.restore.CollectionId},
	}
	if config.TargetStore != nil {
		copier.Target = config.TargetStore
	}
	defer func() { t.indexErr = copier.GetIndexError() }()
	if err := copier.CopyCodebook(ctx); err != nil {
		return err
	}
	return runConcurrently(ctx, len(source.segments), config.Concurrency, func(ctx context.Context, index int) error {
		if slices.Contains(t.restore.CommittedShards, uint32(index)) {
			return nil
		}
		first, err := copier.CopyShard(ctx, uint32(index), manifest.Manifest{Segments: source.segments[index], Statistics: source.getStatistics(index)},
			func(entry manifest.Segment) { config.OnProgress(entry.Size) })
		if err != nil {
			return err
		}
		return transfer.CommitRestoreShard(ctx, &veclogv1.CommitRestoreShardRequest{CollectionId: copier.TargetID, Shard: uint32(index), Manifest: first.Encode()})
	})
}

// getStatistics assumes, without a snapshot, that the shard has unpurged deletes.
func (c *sourceCollection) getStatistics(index int) manifest.Statistics {
	if c.snapshot != nil {
		return c.snapshot.Manifests[index].Statistics
	}
	if len(c.segments[index]) == 0 {
		return manifest.Statistics{}
	}
	return manifest.Statistics{OldestDeleteUnixMillis: cmp.Or(c.record.CompleteUnixMillis, time.Now().UnixMilli())}
}

// publishCollection makes the copy visible, in place of an empty collection if there is one.
func (t *targetCollection) publishCollection(ctx context.Context, config Config) error {
	if t.existing.ID != "" {
		if err := t.checkExistingIsEmpty(ctx, config, "which were written during the restore; "); err != nil {
			return err
		}
		// A write that arrives after the check stays recoverable, like the rest of a dropped collection.
		if err := config.Target.DropCollectionWithID(ctx, t.name, t.existing.ID); err != nil {
			return err
		}
	}
	return config.Target.GetObjectTransfer().CompleteRestore(ctx, t.restore.CollectionId)
}

// waitUntilUsable returns the number of rows once query nodes have loaded them, which can take longer than any call's timeout.
func waitUntilUsable(ctx context.Context, target *client.Client, name string) (rowCount uint64, err error) {
	for {
		count, err := target.Count(ctx, name, client.WithStrongConsistency())
		if err == nil {
			return count.RowCount, nil
		}
		// GetStatus fails if the cause is that no gateway answers.
		if failure, _ := errors.AsType[*client.Error](err); failure == nil || !failure.Retryable {
			return 0, err
		} else if _, statusErr := target.GetStatus(ctx); statusErr != nil {
			return 0, err
		}
	}
}
