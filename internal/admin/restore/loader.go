package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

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

// getStatistics continues the source's erasure deadline. If a store does not record that of a shard, its purge is due at once.
func (c *sourceCollection) getStatistics(index int) manifest.Statistics {
	statistics, segments := c.statistics[index], c.segments[index]
	if c.snapshot == nil && statistics.OldestDeleteUnixMillis == 0 && len(segments) > 0 && statistics.Erasure.PurgeEnd < segments[len(segments)-1].End {
		statistics.OldestDeleteUnixMillis = 1
	}
	return statistics
}

// publishCollection makes the copy visible, in place of an empty collection if there is one.
func (t *targetCollection) publishCollection(ctx context.Context, config Config) error {
	transfer := config.Target.GetObjectTransfer()
	if t.existing.ID == "" {
		return transfer.CompleteRestore(ctx, t.restore.CollectionId)
	}
	// This check only spares a collection that is in use the fence, under which the cluster repeats it.
	if err := t.checkExistingIsEmpty(ctx, config, "which were written during the restore; "); err != nil {
		return err
	}
	replacedID, err := strconv.ParseUint(t.existing.ID, 16, 64)
	if err != nil {
		return fmt.Errorf("collection ID: %w", err)
	}
	return transfer.ReplaceEmptyCollection(ctx, t.restore.CollectionId, replacedID)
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
