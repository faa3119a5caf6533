package snapshots

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// The segments that a snapshot pins still hold the rows that were deleted or replaced since their shard's last purge. When that shard's
// next purge would have been due, a flush node therefore purges the snapshot (journal/erasure-in-snapshots.md):
//
//  1. It writes a copy of each segment that has such rows, without them, under the snapshot's own prefix.
//  2. It stores a second document, which lists those copies and the other segments.
//  3. It marks the record as purged. Garbage collection then deletes the segments that only the first document lists.
//
// A snapshot never changes, so every attempt writes the same rows under the same keys. Any number of nodes may run these steps at once.

const (
	// purgeConcurrency is the number of shards of all snapshots that a node purges at once.
	purgeConcurrency = 4
	// clockPollInterval bounds the delay of a purge after a jump of the erasure clock.
	clockPollInterval = 10 * time.Second
	purgeOperation    = "purge_snapshot"
)

// purgeBackoff is long, because each attempt scans the keys of a shard.
var purgeBackoff = wait.Backoff{Initial: time.Second, Max: 3 * time.Minute}

// RunningPurge describes the purge of one snapshot.
type RunningPurge struct {
	// DueTime is a time of the erasure clock, and StartTime one of the process's clock.
	DueTime, StartTime time.Time
}

// ListRunningPurges returns the purges of snapshots that this node has begun and not completed.
func (m *Manager) ListRunningPurges() (purges []RunningPurge) {
	for purge := range m.runningPurges.Range {
		purges = append(purges, *purge.(*RunningPurge))
	}
	return purges
}

// findOldestWrite returns the seal time of the earliest write of a snapshot that no purge has covered, or 0.
func findOldestWrite(snapshot bucket.Snapshot, createUnixMillis int64) (oldestUnixMillis int64) {
	for _, pinned := range snapshot.Manifests {
		millis := pinned.Statistics.OldestDeleteUnixMillis
		if millis == 0 && pinned.Statistics.Erasure.PurgeEnd < pinned.Checkpoint {
			// Earlier releases noted no time for a write that replaces a row.
			millis = createUnixMillis
		}
		if millis != 0 && (oldestUnixMillis == 0 || millis < oldestUnixMillis) {
			oldestUnixMillis = millis
		}
	}
	return oldestUnixMillis
}

// purgeSnapshotWhenDue returns only once the snapshot is purged, or ctx has ended.
func (m *Manager) purgeSnapshotWhenDue(ctx context.Context, record *metapb.CollectionSnapshot) error {
	var oldestWrite int64
	err := m.retryPurgeStep(ctx, record, func(ctx context.Context) error {
		snapshot, err := bucket.ReadSnapshot(ctx, m.Store, bucket.GetSnapshotKey(record))
		oldestWrite = findOldestWrite(snapshot, record.CreateUnixMs)
		return err
	})
	if err != nil || oldestWrite == 0 {
		<-ctx.Done()
		return nil
	}
	dueTime := time.UnixMilli(oldestWrite).Add(m.PurgeDelay)
	if now := m.ReadErasureClock(); oldestWrite > now.UnixMilli() {
		// The time comes from another clock, so the write can have any age.
		dueTime = now
	}
	for m.ReadErasureClock().Before(dueTime) {
		if err := wait.Sleep(ctx, min(dueTime.Sub(m.ReadErasureClock()), clockPollInterval)); err != nil {
			return err
		}
	}
	running := &RunningPurge{DueTime: dueTime, StartTime: time.Now()}
	m.runningPurges.Store(running, nil)
	defer m.runningPurges.Delete(running)
	// The snapshot may be deleted during the writes.
	defer m.RequestCleanup(record.GetSchema().Id)
	return m.purgeSnapshot(ctx, record)
}

func (m *Manager) retryPurgeStep(ctx context.Context, record *metapb.CollectionSnapshot, step task) error {
	return wait.RetryPolicy{
		Backoff: purgeBackoff, IsPermanent: func(err error) bool { return errors.Is(err, metastore.ErrConflict) },
		ReportFailure: func(err error, _ int) {
			m.ReportFailure(ctx, purgeOperation, record.Name, fmt.Errorf("snapshot %q of %q keeps deleted rows: %w", record.Name, record.GetSchema().Name, err))
		},
	}.Run(ctx, step)
}

func (m *Manager) purgeSnapshot(ctx context.Context, record *metapb.CollectionSnapshot) error {
	key := bucket.GetSnapshotKey(record)
	var snapshot bucket.Snapshot
	err := m.retryPurgeStep(ctx, record, func(ctx context.Context) (err error) {
		snapshot, err = bucket.ReadSnapshot(ctx, m.Store, key)
		return err
	})
	if err != nil {
		return err
	}
	var shards errgroup.Group
	shards.SetLimit(purgeConcurrency)
	for index, pinned := range snapshot.Manifests {
		shards.Go(func() error {
			return m.retryPurgeStep(ctx, record, func(ctx context.Context) (err error) {
				snapshot.Manifests[index], err = m.purgeShard(ctx, record, uint32(index), pinned)
				return err
			})
		})
	}
	if err := shards.Wait(); err != nil {
		return err
	}
	key.IsPurged = true
	return m.retryPurgeStep(ctx, record, func(ctx context.Context) error {
		if err := bucket.WriteSnapshot(ctx, m.Store, key, snapshot); err != nil {
			return err
		}
		// The first document is deleted next, so the stored one must be intact.
		stored, err := bucket.ReadSnapshot(ctx, m.Store, key)
		if err != nil {
			return err
		}
		return m.Metadata.CompleteSnapshotPurge(ctx, record.Id, stored.GetSize())
	})
}

// purgeShard keeps the last row of each key, and the tombstones that had not expired when the snapshot was taken.
func (m *Manager) purgeShard(ctx context.Context, record *metapb.CollectionSnapshot, index uint32, pinned manifest.Manifest) (manifest.Manifest, error) {
	if len(pinned.Segments) == 0 {
		return pinned, nil
	}
	if err := m.purgePermits.Acquire(ctx, 1); err != nil {
		return pinned, err
	}
	defer m.purgePermits.Release(1)
	objects := bucket.NewShard(m.Store, record.GetSchema(), index)
	objects.FeatureVersion = m.Metadata.GetState().FeatureVersion
	store := compaction.NewStore(objects)
	job := compaction.Job{
		Segments: pinned.Segments, Window: compaction.Window{Limit: len(pinned.Segments)}, MemoryLimit: m.JobMemoryLimit,
		Retained: compaction.SelectRetainedTombstones(pinned.Tombstones.Ages, time.Duration(record.GetSchema().TombstoneRetentionNs)),
	}
	selection, err := job.SelectRows(ctx, store)
	if err != nil {
		return pinned, err
	}
	purged := pinned
	purged.Segments = slices.Clone(pinned.Segments)
	for segmentIndex, part := range selection.SplitByInput() {
		if input := pinned.Segments[segmentIndex]; part.RowCount() < input.RowCount {
			if purged.Segments[segmentIndex], err = writePurgedSegment(ctx, store, record.Id, input, part); err != nil {
				return pinned, err
			}
		}
	}
	purged.Tombstones.CompleteSpan = min(pinned.Tombstones.CompleteSpan, pinned.Checkpoint-selection.DroppedTombstonePosition)
	purged.Statistics.OldestDeleteUnixMillis, purged.Statistics.Erasure = 0, manifest.Erasure{PurgeEnd: pinned.Checkpoint}
	return purged, nil
}

// writePurgedSegment reads the stored object back, whether this attempt or an earlier one has written it.
func writePurgedSegment(
	ctx context.Context, store compaction.Store, snapshotID uint64, input manifest.Segment, kept compaction.Selection,
) (manifest.Segment, error) {
	id := manifest.SegmentID{Start: input.Start, End: input.End, Epoch: manifest.SnapshotEpoch, Sequence: snapshotID}
	stored, err := store.Objects.VerifyUnlistedSegment(ctx, id)
	if errors.Is(err, objectstore.ErrNotFound) {
		_, err = store.CreateSegment(ctx, id, func(writer *segment.Writer) error {
			if input.HasVersions {
				writer.EnableVersions()
			}
			return kept.VisitRows(ctx, store, writer.Append)
		})
		if err == nil || errors.Is(err, objectstore.ErrExists) {
			stored, err = store.Objects.VerifyUnlistedSegment(ctx, id)
		}
	}
	if err == nil && stored.RowCount != kept.RowCount() {
		err = fmt.Errorf("%s has %d rows, expected %d", id.GetObjectKey(store.Objects.ID), stored.RowCount, kept.RowCount())
	}
	return stored, err
}
