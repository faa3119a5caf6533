package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// maxSoftDeletedPerPurge tombstones fit into one transaction beside those of a live collection and a restore.
const maxSoftDeletedPerPurge = 4

// findDropTarget returns the collection that a drop of name removes, or nil if none has name and expectedID.
func (s *CatalogState) findDropTarget(name string, expectedID uint64) (*metapb.Collection, error) {
	live := s.CollectionsByName[name]
	if live == nil || expectedID != AnyCollectionID && live.Id != expectedID {
		return nil, s.CheckNotAlias(name)
	}
	return live, s.checkNotAliasTarget(name)
}

func newCollectionNotFoundError(name string) error {
	return fmt.Errorf("collection %q: %w", name, ErrNotFound)
}

// DropRequest selects what a drop or a purge applies to.
type DropRequest struct {
	Name string
	// ExpectedID, unless it is AnyCollectionID, requires a live collection with that ID.
	ExpectedID uint64
	// KeepLive spares the live collection and its snapshots.
	KeepLive bool
}

// SoftDeleteCollection drops a collection, keeps it for retention, and returns it. A flush node then seals its last rows and completes
// the drop's snapshot. Without a live collection, it abandons the unfinished restore of the name and returns nil. The error is
// ErrNotFound if there is neither, ErrConflict for an alias, and ErrInUse for the target of one or a fenced collection.
func (c *Catalog) SoftDeleteCollection(ctx context.Context, request DropRequest, retention time.Duration) (live *metapb.Collection, err error) {
	if GetCall(ctx).ID == "" {
		// Only the call's record shows a commit whose response was lost, once an undrop or a purge has removed the drop.
		id, err := c.BeginCall(ctx)
		if err != nil {
			return nil, err
		}
		ctx = AttachCall(ctx, Call{ID: id})
	}
	var restore *metapb.Restore
	droppedID, err := c.commitCall(ctx, func(next *change) (err error) {
		defer func() { next.resultID = live.GetId() }()
		// A repeated decision concerns only what the last one selected.
		switch {
		case live != nil && next.readState.CollectionSnapshots[live.Id] != nil:
			return nil
		case live != nil && next.readState.Dropped[live.Id]:
			return newCollectionNotFoundError(request.Name)
		case live == nil && restore != nil && next.readState.Dropped[restore.GetSchema().Id]:
			return nil
		}
		if !request.KeepLive {
			if live, err = next.readState.findDropTarget(request.Name, request.ExpectedID); err != nil {
				return err
			}
		}
		if live != nil && next.readState.Fenced[live.Id] {
			return fmt.Errorf("%w: collection %q is fenced, so a drop would lose its unflushed rows; complete `veclog recover`, or purge it", ErrInUse, live.Name)
		}
		if live != nil {
			now := c.store.readWallClock()
			next.putSnapshot(&metapb.CollectionSnapshot{
				Id: live.Id, Name: "drop-" + shard.FormatCollectionID(live.Id), Kind: metapb.SnapshotKind_SNAPSHOT_KIND_DROP, Settings: next.readState.GetSettings(live.Id),
				CreateUnixMs: now.UnixMilli(), ExpireUnixMs: now.Add(retention).UnixMilli(), RetentionMs: retention.Milliseconds(),
			})
			return nil
		}
		if restore = next.readState.FindRestoreByName(request.Name); restore == nil || request.ExpectedID != AnyCollectionID {
			return newCollectionNotFoundError(request.Name)
		}
		next.writes = buildDropOperations(restore.GetSchema().Id)
		return nil
	})
	if live.GetId() != droppedID {
		live = c.GetState().Collections[droppedID]
	}
	return live, err
}

// ReleaseName frees the name of a soft-deleted collection before its logs have ended. It requires that every gateway has seen the
// collection soft-deleted: another would acknowledge, into that collection, writes meant for a new one.
// It keeps a name that a retired gateway may know, because that can still read the collection until its logs end.
func (r SnapshotStore) ReleaseName(ctx context.Context, schema *metapb.Collection) error {
	return r.commitChange(ctx, func(next *change) error {
		state := next.readState
		if state.SoftDeleted[schema.Id] && state.nameHolders[schema.Name] == schema.Id && state.nameRevisions[schema.Name] > state.retirementRevision {
			next.deleteKey(collectionPrefix + schema.Name)
		}
		return nil
	})
}

// PurgeCollection erases everything that has had a name: dropped collections, snapshots, an unfinished restore and the live
// collection. Its errors are those of SoftDeleteCollection. Feature version 2 documented a purge as the way to cancel a restore, so if the
// name has a restore and snapshots but no live collection, it only cancels the restore and returns ErrInUse. So does every repeat.
func (r SnapshotStore) PurgeCollection(ctx context.Context, request DropRequest) (err error) {
	const canceledRestoreResult = 1
	var live *metapb.Collection
	var isFound, isDone, isCancellation bool
	var records []*metapb.CollectionSnapshot
	var restore *metapb.Restore
	decide := func(next *change) (err error) {
		// The last decision may have committed, and what has taken the name since is not part of this purge.
		if isDone = isFound && !isCancellation && next.readState.isErased(live, restore, records); isDone {
			return nil
		}
		if live != nil && next.readState.IsDropped(live.Id) || isFound && live == nil {
			// A successor is not part of this purge.
			request.KeepLive = true
		}
		if live = nil; !request.KeepLive {
			if live, err = next.readState.findDropTarget(request.Name, request.ExpectedID); err != nil {
				return err
			}
		}
		keptID := next.readState.CollectionsByName[request.Name].GetId()
		restore = next.readState.FindRestoreByName(request.Name)
		records = slices.DeleteFunc(next.readState.ListSnapshotsByName(request.Name), func(record *metapb.CollectionSnapshot) bool {
			return live == nil && record.GetSchema().Id == keptID
		})
		if !isFound && !next.isResumed && live == nil && (request.ExpectedID != AnyCollectionID || len(records) == 0 && restore == nil) {
			return newCollectionNotFoundError(request.Name)
		}
		isFound = true
		if isCancellation = isCancellation || live == nil && restore != nil && len(records) > 0; !isCancellation {
			isDone, err = r.addPurge(ctx, next, request.Name, records, live)
			next.isPartial = !isDone
			return err
		}
		if isDone, next.resultID = true, canceledRestoreResult; restore != nil && restore.Error == "" {
			restore = restore.CloneVT()
			restore.Error = canceledRestoreError
			r.putRestore(next, restore)
		}
		return nil
	}
	var result uint64
	for !isDone {
		// A call that is already applied makes no decision.
		isDone = true
		if result, err = r.commitCall(ctx, decide); err != nil {
			return err
		}
	}
	if result == canceledRestoreResult {
		return fmt.Errorf("%w: collection %q was being restored, so the purge only cancels that and keeps its drops and snapshots; to erase them, drop the name and then purge it",
			ErrInUse, request.Name)
	}
	return nil
}

// isErased reports whether nothing remains of records, live and restore. The last two may be nil.
func (s *CatalogState) isErased(live *metapb.Collection, restore *metapb.Restore, records []*metapb.CollectionSnapshot) bool {
	return (live == nil || s.Dropped[live.Id] && len(s.ListSnapshotsByID(live.Id)) == 0) && (restore == nil || s.Dropped[restore.GetSchema().Id]) &&
		!slices.ContainsFunc(records, func(record *metapb.CollectionSnapshot) bool { return s.CollectionSnapshots[record.Id] != nil })
}

// addPurge removes records, the restore of name, and live unless that is nil. If one transaction has no room for all that, it
// removes only some records, so that a retry still finds the live collection.
func (r SnapshotStore) addPurge(ctx context.Context, next *change, name string, records []*metapb.CollectionSnapshot, live *metapb.Collection) (isComplete bool, err error) {
	softDeleted := slices.DeleteFunc(slices.Clone(records), func(record *metapb.CollectionSnapshot) bool { return !record.SoftDeletesCollection() })
	switch {
	case len(softDeleted) > maxSoftDeletedPerPurge:
		return false, r.removeSnapshots(ctx, next, softDeleted)
	case len(records) == len(next.readState.ListSnapshotsByName(name)):
		next.writes = append(next.writes, clientv3.OpDelete(snapshotPrefix+name+"/", clientv3.WithPrefix()))
	case len(records) > 0:
		return false, r.removeSnapshots(ctx, next, records)
	}
	if restore := next.readState.FindRestoreByName(name); restore != nil {
		next.writes = append(next.writes, buildDropOperations(restore.GetSchema().Id)...)
	}
	for _, record := range softDeleted {
		err = errors.Join(err, r.addTombstone(ctx, next, record.GetSchema()))
	}
	if live != nil {
		err = errors.Join(err, r.addTombstone(ctx, next, live))
	}
	return true, err
}
