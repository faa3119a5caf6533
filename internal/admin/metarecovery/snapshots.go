package metarecovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// recoverSnapshots makes the records of snapshots agree with the documents in the store. Flush nodes would delete a document without a
// record, and then its segments. A record without a document would stop the garbage collection of its collection.
// collectionIDs are those that the rebuild keeps.
func (c *Cluster) recoverSnapshots(ctx context.Context, draft *metastore.RecoveryDraft, collectionIDs []uint64, plan *Plan) error {
	keys, err := bucket.ListSnapshots(ctx, c.Objects)
	if err != nil {
		return fmt.Errorf("list the snapshots: %w", err)
	}
	// The purged document of a snapshot is listed after the first.
	latestKeys := map[uint64]bucket.SnapshotKey{}
	for _, key := range keys {
		latestKeys[key.ID] = key
	}
	// A name is unique among the snapshots of a collection name, so all but the last snapshot with it have been deleted.
	createTimes := map[[2]string]int64{}
	for _, record := range draft.State.CollectionSnapshots {
		createTimes[[2]string{record.GetSchema().Name, record.Name}] = record.CreateUnixMs
	}
	for _, key := range keys {
		name := [2]string{key.CollectionName, key.Name}
		createTimes[name] = max(createTimes[name], key.CreateUnixMillis)
	}
	maps.DeleteFunc(latestKeys, func(_ uint64, key bucket.SnapshotKey) bool {
		return key.CreateUnixMillis < createTimes[[2]string{key.CollectionName, key.Name}]
	})
	for _, record := range draft.State.ListCollectionSnapshots(func(record *metapb.CollectionSnapshot) bool { return record.IsComplete }) {
		// The record of a drop keeps all objects of its collection, which may still be restored without the document.
		if _, isStored := latestKeys[record.Id]; !isStored && record.Kind != metapb.SnapshotKind_SNAPSHOT_KIND_DROP {
			draft.DeleteSnapshot(record)
			plan.Risks = append(plan.Risks, fmt.Sprintf("Snapshot %q of %q is no longer in the object store or has been replaced, so it is removed.", record.Name, record.GetSchema().Name))
		}
	}
	slices.SortStableFunc(keys, func(left, right bucket.SnapshotKey) int {
		return cmp.Compare(left.CreateUnixMillis, right.CreateUnixMillis)
	})
	for _, key := range keys {
		known := draft.State.CollectionSnapshots[key.ID]
		if key != latestKeys[key.ID] || known.SoftDeletesCollection() || known.GetIsComplete() && known.IsPurged == key.IsPurged {
			continue
		}
		if err := c.recoverSnapshot(ctx, draft, key, collectionIDs, plan); err != nil {
			return err
		}
	}
	return nil
}

// recoverSnapshot handles a document that is later than the record in draft.State, or that has none.
func (c *Cluster) recoverSnapshot(ctx context.Context, draft *metastore.RecoveryDraft, key bucket.SnapshotKey, collectionIDs []uint64, plan *Plan) error {
	addRisk := func(format string, arguments ...any) {
		plan.Risks = append(plan.Risks, fmt.Sprintf("Snapshot %q of %q ", key.Name, key.CollectionName)+fmt.Sprintf(format, arguments...))
	}
	snapshot, err := shardcopy.ReadSnapshot(ctx, c.Objects, key)
	if bucket.IsMissingOrCorrupt(err) {
		addRisk("is lost: %v.", err)
		return nil
	} else if err != nil {
		return err
	}
	record := draft.State.CollectionSnapshots[key.ID].CloneVT()
	switch collectionID := snapshot.Settings.Schema.Id; {
	case record.GetIsComplete():
	case key.ID == collectionID:
		addRisk("is lost, because it belongs to a later drop.")
		return nil
	case draft.State.IsDropped(collectionID) && !slices.Contains(collectionIDs, collectionID):
		// No snapshot is completed after the tombstone, so this one was deleted.
		return nil
	default:
		if record == nil {
			record = newSnapshotRecord(key, snapshot.Settings)
			if record.RetentionMs == 0 {
				addRisk("is kept without its retention, and may be one that was deleted. It stays until you run `veclog snapshot delete`.")
			}
		}
		if record.ExpireUnixMs, record.ExpiryTimer = 0, nil; record.RetentionMs > 0 {
			record.ExpireUnixMs = record.CreateUnixMs + record.RetentionMs
		}
	}
	record.IsComplete, record.IsPurged, record.SizeBytes = true, key.IsPurged, snapshot.GetSize()
	return draft.PutSnapshot(record)
}

// newSnapshotRecord knows the retention only of a scheduled snapshot.
func newSnapshotRecord(key bucket.SnapshotKey, settings *metapb.CollectionSettings) *metapb.CollectionSnapshot {
	record := &metapb.CollectionSnapshot{Id: key.ID, Name: key.Name, Settings: settings, CreateUnixMs: key.CreateUnixMillis}
	// With its name as the request ID, a user's snapshot could pass for that of a running backup, which is never purged.
	record.RequestId = fmt.Sprintf("recovered-%016x", key.ID)
	if strings.HasPrefix(key.Name, bucket.ScheduledSnapshotPrefix) && settings.Schedule != nil {
		record.Kind, record.RetentionMs, record.RequestId = metapb.SnapshotKind_SNAPSHOT_KIND_SCHEDULED, settings.Schedule.RetentionMs, key.Name
	}
	return record
}
