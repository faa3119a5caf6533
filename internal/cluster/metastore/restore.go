package metastore

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

const (
	// restoreLifetime is the time without a copied shard after which a restore is abandoned.
	restoreLifetime = 24 * time.Hour
	// restoreRenewalInterval limits the writes to the catalog, which every node watches.
	restoreRenewalInterval = 10 * time.Minute
	// canceledRestoreError is the Error of a restore that a purge has canceled.
	canceledRestoreError = "a purge of its name has canceled it"
)

func (s *CatalogState) findRestore(isSelected func(*metapb.Restore) bool) *metapb.Restore {
	for _, restore := range s.Restores {
		if isSelected(restore) {
			return restore
		}
	}
	return nil
}

// FindRestoreByName returns the unfinished restore of a collection name, of which there is at most one, or nil.
func (s *CatalogState) FindRestoreByName(name string) *metapb.Restore {
	return s.findRestore(func(restore *metapb.Restore) bool { return restore.GetSchema().Name == name })
}

// CheckNameIsFree returns ErrConflict if a live collection or an alias has name.
func (s *CatalogState) CheckNameIsFree(name string) error {
	if s.CollectionsByName[name] != nil {
		return fmt.Errorf("%w: collection %q exists; drop it or choose another name", ErrConflict, name)
	}
	if s.Aliases[name] != nil {
		return fmt.Errorf("%w: %q is an alias; delete it or choose another name", ErrConflict, name)
	}
	return nil
}

func newRestoreNotFoundError(collectionID uint64) error {
	return fmt.Errorf("the restore of collection ID %s has expired, or was replaced or purged: %w", shard.FormatCollectionID(collectionID), ErrNotFound)
}

// GetRestore returns an unfinished restore, or ErrNotFound.
func (s *CatalogState) GetRestore(collectionID uint64) (*metapb.Restore, error) {
	if restore := s.Restores[collectionID]; restore != nil {
		return restore, nil
	}
	return nil, newRestoreNotFoundError(collectionID)
}

// putRestore starts the lifetime of restore again.
func (r SnapshotStore) putRestore(next *change, restore *metapb.Restore) {
	restore.ExpireUnixMs, restore.ExpiryTimer = r.store.readWallClock().Add(restoreLifetime).UnixMilli(), nil
	next.putMessage(formatCollectionKey(restorePrefix, restore.GetSchema().Id), restore)
}

// BeginUpload stores a restore of the data with the fingerprint source under a new collection ID, and returns that. If an unfinished
// restore gives the same data the same name, it returns the ID of that one. It abandons an unfinished upload of other data,
// and otherwise returns ErrConflict.
func (r SnapshotStore) BeginUpload(ctx context.Context, settings *metapb.CollectionSettings, source string, admission Admission) (collectionID uint64, err error) {
	return r.commitCall(ctx, func(next *change) (err error) {
		next.resultID, err = r.addRestore(next, &metapb.Restore{Settings: settings.CloneVT(), Source: source}, admission)
		return err
	})
}

// addRestore modifies restore.
func (r SnapshotStore) addRestore(next *change, restore *metapb.Restore, admission Admission) (collectionID uint64, _ error) {
	schema := restore.GetSchema()
	schema.Id, schema.InitialPositions, schema.KeyHashSecret = NewCollectionID(), nil, generateKeyHashSecret()
	switch other := next.readState.FindRestoreByName(schema.Name); {
	case other == nil:
	case other.Error == "" && other.SnapshotId == restore.SnapshotId && other.Source == restore.Source:
		return other.GetSchema().Id, nil
	case other.Error != "" || other.SnapshotId == 0:
		next.writes = buildDropOperations(other.GetSchema().Id)
	case other.SnapshotId == restore.SnapshotId:
		other = other.CloneVT()
		other.Source = appendSource(other.Source, restore.Source)
		r.putRestore(next, other)
		return other.GetSchema().Id, nil
	default:
		return 0, fmt.Errorf("%w: another snapshot is being restored as collection %q", ErrConflict, schema.Name)
	}
	if err := admission.admitSchema(next.readState, schema); err != nil {
		return 0, err
	}
	r.putRestore(next, restore)
	return schema.Id, nil
}

// CommitRestoredShard stores the first manifest of a shard, which has version 1, unless it has one. It returns ErrNotFound if
// the restore is abandoned, and also if it is published.
func (r SnapshotStore) CommitRestoredShard(ctx context.Context, id shard.ID, first manifest.Manifest) error {
	if isUnfinished, err := r.commitFirstManifest(ctx, formatCollectionKey(restorePrefix, id.Collection), id, first); err != nil {
		return err
	} else if !isUnfinished {
		return newRestoreNotFoundError(id.Collection)
	}
	// A renewal time in the future comes from another wall clock.
	renewalTime := time.UnixMilli(r.GetState().Restores[id.Collection].GetExpireUnixMs()).Add(-restoreLifetime)
	if r.store.readWallClock().Sub(renewalTime).Abs() < restoreRenewalInterval {
		return nil
	}
	return r.updateRestore(ctx, id.Collection, func(*metapb.Restore) {})
}

// commitFirstManifest writes nothing if the shard has a manifest, its collection has a tombstone, or recordKey, which exists
// while the copy is unfinished, is absent.
func (r SnapshotStore) commitFirstManifest(ctx context.Context, recordKey string, id shard.ID, first manifest.Manifest) (hasRecord bool, err error) {
	if err := first.Validate(); err != nil {
		return false, fmt.Errorf("commit manifest of shard %s: %w", id, err)
	}
	fenceKey := fencePrefix + id.String()
	response, err := r.store.etcd.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(recordKey), ">", 0), requireAbsent(fenceKey), requireNotDropped(id.Collection)},
		onSuccess: []clientv3.Op{
			clientv3.OpPut(manifestPrefix+id.String(), string(first.Encode())),
			clientv3.OpPut(fenceKey, fmt.Sprintf(fenceFormat, first.Epoch, first.Version)),
		},
		onFailure: []clientv3.Op{clientv3.OpGet(recordKey)},
	})
	return err == nil && (response.Succeeded || getFirstValue(response) != nil), err
}

// putCollection publishes a copy whose shards are committed.
func (c *change) putCollection(settings *metapb.CollectionSettings) {
	schema := settings.Schema
	c.putMessage(collectionPrefix+schema.Name, schema)
	if settings.Index != nil {
		c.putMessage(formatCollectionKey(indexPrefix, schema.Id), settings.Index)
	}
	if settings.TextIndex != nil {
		c.putTextIndex(schema.Id, settings.TextIndex)
	}
	if len(settings.ImportHistory) > 0 && c.readState.FeatureVersion >= feature.Version6 {
		c.putImportHistory(schema.Id, settings.ImportHistory)
	}
	if settings.Schedule != nil {
		c.putMessage(formatCollectionKey(schedulePrefix, schema.Id), settings.Schedule)
	}
}

func (c *change) putRestoredCollection(settings *metapb.CollectionSettings, restore *metapb.Restore) {
	c.putCollection(settings)
	c.deleteKey(formatCollectionKey(restorePrefix, settings.Schema.Id))
	c.writes = append(c.writes, clientv3.OpPut(formatCollectionKey(restoreSourcePrefix, settings.Schema.Id), restore.Source))
}

// FailRestore records why flush nodes have stopped a restore.
func (r SnapshotStore) FailRestore(ctx context.Context, collectionID uint64, cause error) error {
	return r.updateRestore(ctx, collectionID, func(restore *metapb.Restore) { restore.Error = cause.Error() })
}

func (r SnapshotStore) updateRestore(ctx context.Context, collectionID uint64, update func(*metapb.Restore)) error {
	return r.commitChange(ctx, func(next *change) error {
		if restore := next.readState.Restores[collectionID].CloneVT(); restore != nil && restore.Error == "" {
			update(restore)
			r.putRestore(next, restore)
		}
		return nil
	})
}

// AbandonRestore writes the tombstone of a restore, if that is unfinished. Flush nodes then delete its objects. A restore that a
// purge has canceled stays, so that a retry of the purge still erases nothing.
func (r SnapshotStore) AbandonRestore(ctx context.Context, collectionID uint64) error {
	return r.commitChange(ctx, func(next *change) error {
		if restore := next.readState.Restores[collectionID]; restore != nil && restore.Error != canceledRestoreError {
			next.writes = buildDropOperations(collectionID)
		}
		return nil
	})
}

// PublishRestore creates the collection of a restore whose shards are all committed. An undrop deletes the
// drop's snapshot. It returns ErrConflict if the name is taken, and ErrNotFound if the restore is abandoned.
func (r SnapshotStore) PublishRestore(ctx context.Context, settings *metapb.CollectionSettings) error {
	schema := settings.Schema
	return r.commitChange(ctx, func(next *change) error {
		restore := next.readState.Restores[schema.Id]
		source := next.readState.CollectionSnapshots[restore.GetSnapshotId()]
		switch {
		case next.readState.Collections[schema.Id] != nil:
			return nil
		case restore == nil || restore.Error != "" || restore.SnapshotId != 0 && source == nil:
			return newRestoreNotFoundError(schema.Id)
		case next.readState.CheckNameIsFree(schema.Name) != nil:
			return next.readState.CheckNameIsFree(schema.Name)
		case next.readState.nameHolders[schema.Name] != 0:
			return errNameReserved
		}
		next.putRestoredCollection(settings, restore)
		if source.GetKind() == metapb.SnapshotKind_SNAPSHOT_KIND_DROP && !hasSnapshotRequest(restore.Source) {
			return r.removeSnapshot(ctx, next, source)
		}
		return nil
	})
}

// GetRestoreSource returns the Source of the restore that created a live collection, or "" if none did.
func (r SnapshotStore) GetRestoreSource(ctx context.Context, collectionID uint64) (string, error) {
	stored, err := r.store.etcd.readRange(ctx, formatCollectionKey(restoreSourcePrefix, collectionID))
	if err != nil || stored.Count == 0 {
		return "", err
	}
	return string(stored.Kvs[0].Value), nil
}

// ListManifests is Store.ListManifests, but returns ErrNotFound if a tombstone has deleted the manifests.
func (r SnapshotStore) ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error) {
	manifests, err := r.store.ListManifests(ctx, collectionID)
	if err != nil {
		return nil, err
	}
	current, err := r.Sync(ctx)
	if err == nil && current.Dropped[collectionID] {
		err = fmt.Errorf("collection %s: %w", shard.FormatCollectionID(collectionID), ErrNotFound)
	}
	return manifests, err
}
