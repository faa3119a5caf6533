package metastore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// FenceReplacedCollection makes gateways acknowledge no write to the collection replacedID, which has the name of the restore
// restoreID. It keeps an existing fence. It returns nil if the name is free, and ErrConflict if it has another use.
func (r SnapshotStore) FenceReplacedCollection(ctx context.Context, restoreID, replacedID uint64) (fence *metapb.ReplacementFence, err error) {
	err = r.commitChange(ctx, func(next *change) error {
		restore, err := next.readState.GetRestore(restoreID)
		if fence = nil; err != nil {
			return err
		}
		switch name := restore.GetSchema().Name; {
		case next.readState.CollectionsByName[name].GetId() != replacedID:
			return next.readState.CheckNameIsFree(name)
		case next.readState.Fenced[replacedID]:
			return fmt.Errorf("%w: collection %q is fenced; complete `veclog recover`, or purge it", ErrConflict, name)
		case restore.Fence.GetCollectionId() != replacedID:
			restore = restore.CloneVT()
			restore.Fence = &metapb.ReplacementFence{Id: NewCollectionID(), CollectionId: replacedID}
			r.putRestore(next, restore)
		}
		fence = restore.Fence
		return nil
	})
	return fence, err
}

// RemoveReplacementFence does nothing unless the restore restoreID is unfinished and has fence.
func (r SnapshotStore) RemoveReplacementFence(ctx context.Context, restoreID uint64, fence *metapb.ReplacementFence) error {
	return r.commitChange(ctx, func(next *change) error {
		restore := next.readState.Restores[restoreID].CloneVT()
		if !restore.GetFence().EqualVT(fence) {
			return nil
		}
		restore.Fence = nil
		r.putRestore(next, restore)
		if kept := next.readState.CollectionsByName[restore.GetSchema().Name]; kept != nil {
			// The bucket may have the restore's schema. This write makes its next catalog newer than that, so the name stays with kept.
			next.putMessage(collectionPrefix+kept.Name, kept)
		}
		return nil
	})
}

// PublishReplacement is PublishRestore in place of a collection that was found empty under fence. It fails if that fence has
// been removed since. The index and the schedule of that collection remain if settings has none.
func (r SnapshotStore) PublishReplacement(ctx context.Context, settings *metapb.CollectionSettings, fence *metapb.ReplacementFence) error {
	schema := settings.Schema
	return r.commitChange(ctx, func(next *change) error {
		restore := next.readState.Restores[schema.Id]
		switch {
		case next.readState.Collections[schema.Id] != nil:
			return nil
		case restore == nil || restore.Error != "":
			return newRestoreNotFoundError(schema.Id)
		case !restore.Fence.EqualVT(fence) || next.readState.CollectionsByName[schema.Name].GetId() != fence.CollectionId || next.readState.Fenced[fence.CollectionId]:
			return errors.New("the replaced collection or its fence has changed since it was found empty")
		}
		merged, replaced := settings.CloneVT(), next.readState.GetSettings(fence.CollectionId)
		merged.TextIndex = cmp.Or(merged.TextIndex, replaced.TextIndex)
		if merged.Schedule = cmp.Or(merged.Schedule, replaced.Schedule); merged.Index == nil {
			merged.Index = newUntrainedIndex(replaced.Index)
		}
		next.writes = buildDropOperations(fence.CollectionId)
		next.deleteKey(formatCollectionKey(placementPrefix, fence.CollectionId))
		next.putRestoredCollection(merged, restore)
		if schema.TombstoneRetentionNs == 0 {
			next.inheritTombstoneRetention(schema, fence.CollectionId)
		}
		return nil
	})
}
