package quorumrecovery

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// readStoredState returns committed, extended by what the object store shows beyond it. With isCommitted, that includes a lost commit.
func readStoredState(ctx context.Context, objects bucket.Shard, committed manifest.Manifest) (stored manifest.Manifest, isCommitted bool, _ error) {
	listing, err := objects.ListObjects(ctx)
	if err != nil {
		return stored, false, err
	}
	unknownKey, err := objects.FindUnknownObject(ctx, listing, committed)
	if err != nil {
		return stored, false, err
	}
	if unknownKey != "" {
		stored.Segments, stored.Statistics, err = objects.RecoverState(ctx)
		if count := len(stored.Segments); count > 0 {
			stored.Checkpoint = stored.Segments[count-1].End
		}
		if err != nil || stored.Checkpoint >= committed.Checkpoint {
			return stored, true, err
		}
	}
	seal, err := objects.FindLongestSeal(ctx, listing, committed.Checkpoint, func() {})
	if seal == nil {
		return committed, false, err
	}
	return committed.AppendSeal(*seal), false, nil
}

// mergeStoredRows plans a shard whose manifest is committed. It returns the segments to copy, and the range of the logs that follows them.
//
// If log disks have returned from old copies, the object store has rows that they lack, and they may have acknowledged other rows at the
// same positions since. Those rows are the later writes, so they follow all rows of the store.
func (c Cluster) mergeStoredRows(ctx context.Context, plan *Plan, objects bucket.Shard, committed manifest.Manifest) (manifest.Manifest, ShardPlan, error) {
	tail := plan.UpdateShard(objects.ID.Index, committed)
	stored, isCommitted, err := readStoredState(ctx, objects, committed)
	if err != nil || stored.Checkpoint == committed.Checkpoint {
		return stored, tail, err
	}
	comparedEnd := min(stored.Checkpoint, tail.LastPosition)
	if !tail.HasQuorum {
		// Later positions may hold the writes of a deposed leader, which were never acknowledged.
		comparedEnd = min(comparedEnd, tail.CommittedPosition)
	}
	var logHashes []uint64
	err = c.visitLogs(ctx, objects.ID, tail, func(position uint64, row record.Row) error {
		if position <= comparedEnd {
			logHashes = append(logHashes, bucket.HashRow(position, row))
		}
		return nil
	})
	// A log that is truncated past the committed checkpoint has taken part in the commits that the metadata lacks.
	if err != nil && (!isCommitted || !errors.Is(err, errLogTruncated)) {
		return stored, tail, err
	}
	sharedCount, err := objects.CountSharedRows(ctx, stored.Segments, committed.Checkpoint, logHashes)
	switch {
	case err != nil:
		return stored, tail, err
	case sharedCount < len(logHashes):
		tail.Checkpoint += uint64(sharedCount)
		return stored, tail, nil
	case isCommitted || stored.Checkpoint > tail.LastPosition:
		return stored, plan.UpdateShard(objects.ID.Index, stored), nil
	}
	return committed, tail, nil
}
