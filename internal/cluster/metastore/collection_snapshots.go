package metastore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// incompleteSnapshotLifetime bounds the time for which a crashed writer stops the collection's garbage collection.
const incompleteSnapshotLifetime = 2 * time.Minute

// ListCollectionSnapshots returns the snapshots that satisfy isSelected, oldest first.
func (s *CatalogState) ListCollectionSnapshots(isSelected func(*metapb.CollectionSnapshot) bool) (records []*metapb.CollectionSnapshot) {
	for _, record := range s.CollectionSnapshots {
		if isSelected(record) {
			records = append(records, record)
		}
	}
	slices.SortFunc(records, func(left, right *metapb.CollectionSnapshot) int {
		return cmp.Or(cmp.Compare(s.snapshotRevisions[left.Id], s.snapshotRevisions[right.Id]), cmp.Compare(left.Id, right.Id))
	})
	return records
}

// GetLastLiveRevision returns the last known revision at which one of Collections was not dropped.
func (s *CatalogState) GetLastLiveRevision(collectionID uint64) int64 {
	if s.SoftDeleted[collectionID] {
		return s.snapshotRevisions[collectionID] - 1
	}
	return s.Revision
}

// ListSnapshotsByName returns the snapshots of all collections that have had collectionName, oldest first.
func (s *CatalogState) ListSnapshotsByName(collectionName string) []*metapb.CollectionSnapshot {
	return s.ListCollectionSnapshots(func(record *metapb.CollectionSnapshot) bool { return record.GetSchema().Name == collectionName })
}

// ListSnapshotsByID returns the snapshots of one collection, oldest first.
func (s *CatalogState) ListSnapshotsByID(collectionID uint64) []*metapb.CollectionSnapshot {
	return s.ListCollectionSnapshots(func(record *metapb.CollectionSnapshot) bool { return record.GetSchema().Id == collectionID })
}

// FindCollectionSnapshot returns a complete snapshot or that of a soft-deleted collection, or else ErrNotFound.
func (s *CatalogState) FindCollectionSnapshot(collectionName, name string) (*metapb.CollectionSnapshot, error) {
	for _, record := range s.ListSnapshotsByName(collectionName) {
		if record.Name == name && (record.IsComplete || record.SoftDeletesCollection()) {
			return record, nil
		}
	}
	return nil, fmt.Errorf("snapshot %.80q of collection %.80q: %w", name, collectionName, ErrNotFound)
}

// ListSnapshots reads the snapshots of a collection linearizably.
func (r SnapshotStore) ListSnapshots(ctx context.Context, collectionID uint64) ([]*metapb.CollectionSnapshot, error) {
	current, err := r.Sync(ctx)
	if err != nil {
		return nil, err
	}
	return current.ListSnapshotsByID(collectionID), nil
}

func (c *change) putSnapshot(record *metapb.CollectionSnapshot) {
	c.putMessage(formatSnapshotKey(record.GetSchema().Name, record.Id), record)
}

func (s *CatalogState) checkLive(collectionID uint64) error {
	if s.Collections[collectionID] == nil || s.SoftDeleted[collectionID] {
		return fmt.Errorf("collection %s: %w", shard.FormatCollectionID(collectionID), ErrNotFound)
	}
	return nil
}

// CheckSnapshotLimit returns ErrConflict if a collection name has no room for requested. The snapshots of running backups
// are counted separately, so that the others cannot stop a backup.
func (s *CatalogState) CheckSnapshotLimit(collectionName string, requested *metapb.CollectionSnapshot) error {
	count := len(s.ListCollectionSnapshots(func(record *metapb.CollectionSnapshot) bool {
		return record.GetSchema().Name == collectionName && isBackupSnapshot(record) == isBackupSnapshot(requested)
	}))
	if count >= limits.MaxSnapshotCount {
		return fmt.Errorf("%w: collection %q has %d snapshots, and the limit is %d; delete some", ErrConflict, collectionName, count, limits.MaxSnapshotCount)
	}
	return nil
}

func isBackupSnapshot(record *metapb.CollectionSnapshot) bool {
	return record.Name == record.RequestId && strings.HasPrefix(record.Name, "backup-")
}

// isSameRequest compares a stored snapshot with a requested one that has its request ID.
func isSameRequest(stored, requested *metapb.CollectionSnapshot) bool {
	// An older node stores no retention.
	isRetentionUnknown := stored.RetentionMs == 0 && stored.IsComplete && stored.ExpireUnixMs != 0
	return stored.GetSchema().Id == requested.GetSchema().Id && stored.Kind == requested.Kind &&
		(stored.Name == requested.Name || stored.HasDefaultName && requested.HasDefaultName) &&
		(stored.RetentionMs == requested.RetentionMs || isRetentionUnknown && requested.RetentionMs != 0)
}

// BeginSnapshot stores an incomplete snapshot with the name, kind, creation time, retention and request ID of requested, and returns
// it. It replaces an incomplete one with that name or request ID. If a complete one has the request ID, it returns that one.
// It returns ErrRequestReused if a snapshot of the collection's name has the request ID, but came from another request.
// If the outcome of its commit is unknown, it returns the record together with the error.
func (r SnapshotStore) BeginSnapshot(ctx context.Context, collectionID uint64, requested *metapb.CollectionSnapshot) (record *metapb.CollectionSnapshot, err error) {
	id := NewCollectionID()
	resultID, err := r.commitCall(ctx, func(next *change) error {
		// CompleteSnapshot ends the call.
		next.isPartial = true
		if record = next.readState.CollectionSnapshots[id]; record != nil {
			return nil
		}
		if err := next.readState.checkLive(collectionID); err != nil {
			return err
		}
		record = requested.CloneVT()
		record.Id, record.Settings, record.ExpireUnixMs = id, next.readState.GetSettings(collectionID), r.store.readWallClock().Add(incompleteSnapshotLifetime).UnixMilli()
		schema := record.GetSchema()
		schema.InitialPositions = nil
		others := next.readState.ListSnapshotsByName(schema.Name)
		if index := slices.IndexFunc(others, func(other *metapb.CollectionSnapshot) bool { return other.RequestId == record.RequestId }); index >= 0 {
			if first := others[index]; !isSameRequest(first, record) {
				return fmt.Errorf("%w %.64q was already used for snapshot %q of collection ID %s, with another name, retention or collection ID",
					ErrRequestReused, record.RequestId, first.Name, shard.FormatCollectionID(first.GetSchema().Id))
			} else if first.IsComplete {
				record = first
				return nil
			}
		}
		for _, other := range others {
			switch {
			case other.RequestId != record.RequestId && other.Name != record.Name:
			case other.IsComplete || other.SoftDeletesCollection():
				return fmt.Errorf("%w: collection %q already has a snapshot %q", ErrConflict, schema.Name, record.Name)
			default:
				next.deleteKey(formatSnapshotKey(schema.Name, other.Id))
			}
		}
		next.putSnapshot(record)
		return next.readState.CheckSnapshotLimit(schema.Name, record)
	})
	if err == nil && resultID != 0 {
		if record = r.GetState().CollectionSnapshots[resultID]; record == nil {
			return nil, fmt.Errorf("the snapshot was created, and has since been deleted: %w", ErrNotFound)
		}
	}
	return record, err
}

// CompleteSnapshot stores the size and the expiry of a snapshot whose document is in the bucket, and for a drop the collection's
// tombstone. It returns ErrNotFound if the snapshot was deleted, or if its collection lost its manifests before.
func (r SnapshotStore) CompleteSnapshot(ctx context.Context, completed *metapb.CollectionSnapshot) error {
	resultID, err := r.commitCall(ctx, func(next *change) error {
		next.resultID = completed.Id
		stored := next.readState.CollectionSnapshots[completed.Id]
		if stored == nil && next.isResumed {
			// This error is retryable, because a refusal would also end the attempt that has replaced the record.
			return fmt.Errorf("snapshot %q was replaced before it was complete", completed.Name)
		}
		if stored == nil {
			return fmt.Errorf("snapshot %q was deleted before it was complete: %w", completed.Name, ErrNotFound)
		}
		if !stored.IsComplete && next.readState.Dropped[stored.GetSchema().Id] {
			return fmt.Errorf("the collection of snapshot %q was dropped before it was complete: %w", completed.Name, ErrNotFound)
		}
		record := stored.CloneVT()
		record.IsComplete, record.SizeBytes, record.ExpireUnixMs = true, completed.SizeBytes, completed.ExpireUnixMs
		if record.Kind != metapb.SnapshotKind_SNAPSHOT_KIND_DROP {
			// The retention starts again.
			record.ExpiryTimer = nil
		}
		if record.GetSchema().InitialPositions = nil; !record.EqualVT(stored) {
			next.putSnapshot(record)
		}
		if stored.SoftDeletesCollection() {
			return r.addTombstone(ctx, next, stored.GetSchema())
		}
		return nil
	})
	if err == nil && resultID != completed.Id {
		return fmt.Errorf("another attempt has completed snapshot %q", completed.Name)
	}
	return err
}

// AbandonSnapshot deletes the incomplete record of one request, whose calls of BeginSnapshot have returned attemptedIDs.
// Each call replaces the record of the one before, so at most one exists.
func (r SnapshotStore) AbandonSnapshot(ctx context.Context, attemptedIDs ...uint64) error {
	return r.commitChange(ctx, func(next *change) error {
		for _, snapshotID := range attemptedIDs {
			if record := next.readState.CollectionSnapshots[snapshotID]; record != nil && !record.IsComplete {
				return r.removeSnapshot(ctx, next, record)
			}
		}
		return nil
	})
}

// DeleteSnapshot deletes a snapshot, if it exists. Flush nodes then delete the objects that only it needed.
func (r SnapshotStore) DeleteSnapshot(ctx context.Context, snapshotID uint64) error {
	_, err := r.commitCall(ctx, func(next *change) error {
		if record := next.readState.CollectionSnapshots[snapshotID]; record != nil {
			return r.removeSnapshot(ctx, next, record)
		}
		return nil
	})
	return err
}

func (r SnapshotStore) removeSnapshot(ctx context.Context, next *change, record *metapb.CollectionSnapshot) error {
	next.deleteKey(formatSnapshotKey(record.GetSchema().Name, record.Id))
	if record.SoftDeletesCollection() {
		return r.addTombstone(ctx, next, record.GetSchema())
	}
	return nil
}

// removeSnapshots removes as many of records as one transaction has room for.
func (r SnapshotStore) removeSnapshots(ctx context.Context, next *change, records []*metapb.CollectionSnapshot) error {
	for _, record := range records[:min(len(records), maxBatchSize)] {
		if err := r.removeSnapshot(ctx, next, record); err != nil || record.SoftDeletesCollection() {
			return err
		}
	}
	return nil
}

// SetSchedule replaces the snapshot schedule of a collection. A nil schedule removes it.
func (r SnapshotStore) SetSchedule(ctx context.Context, collectionID uint64, schedule *metapb.SnapshotSchedule) error {
	_, err := r.commitCall(ctx, func(next *change) error {
		if key := formatCollectionKey(schedulePrefix, collectionID); schedule == nil {
			next.deleteKey(key)
			next.recordSettingChange(collectionID)
		} else {
			next.putMessage(key, schedule)
		}
		return next.readState.checkLive(collectionID)
	})
	return err
}
