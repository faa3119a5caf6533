package flushnode

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// A rebuild of the metadata takes a checkpoint from the object store, and cannot read the log.
//
// Invariant: the log is truncated through such a checkpoint only once an owner has found no other rows before it. Otherwise:
//
//  1. The store has the positions through 200. The meta and log disks return from copies that end at position 100.
//  2. The log assigns the positions 101 to 250 to new rows, and acknowledges them.
//  3. A rebuild sets the checkpoint to 200, so no node reads the first 100 new rows, and the log deletes them.

// commitVerifiedManifest commits and returns rebuilt without IsLogUnverified. It returns rebuilt with any error, which is a
// shardowner.ConflictError if the log has another history.
func (w *shardWorker) commitVerifiedManifest(ctx context.Context, rebuilt manifest.Manifest) (manifest.Manifest, error) {
	if isEqual, err := w.compareLogWithSegments(ctx, rebuilt); err != nil {
		return rebuilt, err
	} else if !isEqual {
		return rebuilt, &shardowner.ConflictError{Key: rebuilt.Segments[len(rebuilt.Segments)-1].GetObjectKey(w.id), IsInLog: true}
	}
	next := rebuilt
	next.Version, next.IsLogUnverified = rebuilt.Version+1, false
	if err := w.node.runtime.Meta.CommitManifest(ctx, w.id, next); err != nil {
		return rebuilt, err
	}
	return next, nil
}

func (w *shardWorker) compareLogWithSegments(ctx context.Context, rebuilt manifest.Manifest) (isEqual bool, _ error) {
	if head, err := w.readHead(ctx); err != nil || head < rebuilt.Checkpoint {
		return false, err
	}
	var start uint64
	hasher, err := w.hashLog(ctx, start, rebuilt.Checkpoint)
	for err != nil {
		truncated, isTruncated := errors.AsType[*logclient.TruncatedError](err)
		if !isTruncated || truncated.Position <= start {
			return false, err
		} else if start = truncated.Position; start >= rebuilt.Checkpoint {
			return true, nil
		}
		hasher, err = w.hashLog(ctx, start, rebuilt.Checkpoint)
	}
	// Every checkpoint is the end of a record.
	if start+uint64(len(hasher.hashes)) != rebuilt.Checkpoint {
		return false, nil
	}
	if err := w.node.uploadPermits.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer w.node.uploadPermits.Release(1)
	objects := bucket.NewShard(w.node.environment.Store, w.collection.schema, w.id.Index)
	equalPosition, differentPosition, err := objects.CompareRows(ctx, rebuilt.Segments, start, hasher.hashes)
	// Compaction drops the row at the checkpoint only if it is a tombstone.
	return differentPosition == 0 && (equalPosition == rebuilt.Checkpoint || hasher.isLastRowDeleted), err
}

// hashLog reads the records after the position start, through the one that holds the position end.
func (w *shardWorker) hashLog(ctx context.Context, start, end uint64) (*logHasher, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hasher := &logHasher{end: end, cancel: cancel}
	subscription := w.node.log.Subscribe(w.collection.schema, w.id.Index, start, hasher)
	defer subscription.Close()
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, errEndReached) {
		return nil, err
	}
	return hasher, nil
}

var errEndReached = errors.New("the subscription has reached its last position")

// logHasher is a logclient.Consumer. Its fields do not change after it has passed errEndReached to cancel.
type logHasher struct {
	end              uint64
	cancel           context.CancelCauseFunc
	hashes           []uint64
	isLastRowDeleted bool
}

func (h *logHasher) Consume(position uint64, _ shard.EntryID, r record.Record) bool {
	if position > h.end {
		return false
	}
	for _, row := range r.Rows() {
		h.hashes, h.isLastRowDeleted = append(h.hashes, bucket.HashRow(position, row)), row.Deleted
		position++
	}
	if position > h.end {
		h.cancel(errEndReached)
	}
	return true
}

func (h *logHasher) Fail(err error) { h.cancel(err) }
