package quorumrecovery

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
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
	stored, isCommitted, err := readStoredState(ctx, objects, committed)
	if err != nil {
		return stored, ShardPlan{}, err
	}
	// The log and the store are known to be equal through shared.Checkpoint.
	shared := committed
	if committed.IsLogUnverified {
		truncatedPosition, err := c.findTruncatedPosition(ctx, plan, objects.ID, committed.Checkpoint)
		if err != nil {
			return stored, ShardPlan{}, err
		}
		shared, isCommitted = manifest.Manifest{Checkpoint: truncatedPosition}, true
	}
	tail := plan.UpdateShard(objects.ID.Index, shared)
	if stored.Checkpoint == shared.Checkpoint {
		return stored, tail, nil
	}
	comparedEnd := min(stored.Checkpoint, tail.LastPosition)
	if !tail.HasQuorum {
		// Later positions may hold the writes of a deposed leader, which were never acknowledged.
		comparedEnd = min(comparedEnd, tail.CommittedPosition)
	}
	var logHashes []uint64
	records := []recordEnd{{position: shared.Checkpoint, term: shared.CheckpointEntry.Term}}
	err = c.visitLogs(ctx, objects.ID, tail, func(firstPosition, term uint64, r record.Record) error {
		if firstPosition <= comparedEnd {
			for index, row := range r.Rows() {
				logHashes = append(logHashes, bucket.HashRow(firstPosition+uint64(index), row))
			}
			records = append(records, recordEnd{position: shared.Checkpoint + uint64(len(logHashes)), term: term})
		}
		return nil
	})
	// A log that is truncated past the committed checkpoint has taken part in the commits that the metadata lacks.
	if err != nil && (!isCommitted || !errors.Is(err, errLogTruncated)) {
		return stored, tail, err
	}
	equalPosition, differentPosition, err := objects.CompareRows(ctx, stored.Segments, shared.Checkpoint, logHashes)
	if err != nil {
		return stored, tail, err
	}
	logEnd := records[len(records)-1].position
	if differentPosition == 0 && logEnd > stored.Checkpoint {
		// In the store's history, a record ends at the checkpoint.
		differentPosition = logEnd
	}
	sharedEnd, err := c.AmbiguousRows.chooseSharedEnd(findAmbiguousRange(records, equalPosition, differentPosition))
	switch {
	case err != nil:
		return stored, tail, err
	case sharedEnd < logEnd:
		tail.Checkpoint = sharedEnd
		return stored, tail, nil
	case isCommitted || stored.Checkpoint > tail.LastPosition:
		return stored, plan.UpdateShard(objects.ID.Index, stored), nil
	}
	return committed, tail, nil
}

// findTruncatedPosition returns the position before the first record of the shard's best running replica, or checkpoint if that is lower.
func (c Cluster) findTruncatedPosition(ctx context.Context, plan *Plan, id shard.ID, checkpoint uint64) (uint64, error) {
	group, slot := plan.locateShard(id.Index)
	var best ShardPlan
	if best.extendFromSurvivors(plan.survivors[group], slot); best.SourceNode == "" {
		return checkpoint, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := c.openLog(ctx, id, LogSource{Node: best.SourceNode}, 0)
	if err != nil {
		return 0, err
	}
	first, err := call.Recv()
	if errors.Is(err, io.EOF) {
		return checkpoint, nil
	} else if err != nil {
		return 0, fmt.Errorf("read the first record from node %s: %w", best.SourceNode, err)
	}
	return min(first.FirstPosition-1, checkpoint), nil
}
