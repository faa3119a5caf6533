package snapshots

import (
	"context"
	"path"
	"strconv"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// isUnused reports whether the snapshot of a document is deleted, or has replaced that document by its purged one.
func isUnused(key bucket.SnapshotKey, records map[uint64]*metapb.CollectionSnapshot) bool {
	return records[key.ID] == nil || records[key.ID].IsPurged && !key.IsPurged
}

// DeleteUnusedDocuments deletes the documents that are unused, and the segments that only a deleted snapshot had. A snapshot is begun
// before its objects are written, so a catalog that is read after the listings knows every listed one that is in use.
func (m *Manager) DeleteUnusedDocuments(ctx context.Context) error {
	if err := m.evictDeleted(ctx, m.Metadata.GetState().CollectionSnapshots); err != nil {
		return err
	}
	keys, err := bucket.ListSnapshots(ctx, m.Store)
	if err != nil {
		return err
	}
	prefixes, err := m.Store.List(ctx, manifest.SnapshotSegmentsPrefix)
	if err != nil || len(keys)+len(prefixes) == 0 {
		return err
	}
	catalog, err := m.Metadata.Sync(ctx)
	if err != nil {
		return err
	}
	laterIDs := map[uint64]bool{}
	for _, key := range keys {
		if !isUnused(key, catalog.CollectionSnapshots) {
			continue
		}
		if isLater, err := m.isLaterThanMetadata(ctx, catalog, key); err != nil {
			return err
		} else if isLater {
			laterIDs[key.ID] = true
		} else if err := m.Store.Delete(ctx, key.String()); err != nil {
			return err
		}
	}
	for _, prefix := range prefixes {
		id, _ := strconv.ParseUint(path.Base(prefix), 16, 64)
		if prefix == manifest.GetSnapshotSegmentsPrefix(id) && catalog.CollectionSnapshots[id] == nil && !laterIDs[id] {
			if err := m.Store.DeleteAll(ctx, prefix); err != nil {
				return err
			}
		}
	}
	return nil
}

// isLaterThanMetadata reports whether a snapshot has a manifest that the metadata lacks. Such a snapshot was not deleted:
// the meta disks are copies from before its creation.
func (m *Manager) isLaterThanMetadata(ctx context.Context, catalog *metastore.CatalogState, key bucket.SnapshotKey) (bool, error) {
	snapshot, err := bucket.ReadSnapshot(ctx, m.Store, key)
	if bucket.IsMissingOrCorrupt(err) {
		return false, nil
	}
	collectionID := snapshot.Settings.GetSchema().GetId()
	if err != nil || catalog.Collections[collectionID] == nil {
		return false, err
	}
	committed, err := m.Metadata.ListManifests(ctx, collectionID)
	for index, pinned := range snapshot.Manifests {
		if pinned.Version > committed[uint32(index)].Version {
			return true, err
		}
	}
	return false, err
}

// DeleteDroppedCollection deletes what no snapshot needs of a collection that has a tombstone in catalog. No snapshot
// is completed after the tombstone, so catalog may be outdated. concurrency is that of bucket.PruneCollection.
func (p *Pins) DeleteDroppedCollection(ctx context.Context, catalog *metastore.CatalogState, collectionID uint64, concurrency int) error {
	keptKeys := map[string]bool{}
	records := catalog.ListSnapshotsByID(collectionID)
	for _, record := range records {
		if record.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_DROP {
			// The whole collection stays, so that it can also be restored from the bucket alone.
			return nil
		}
	}
	for _, record := range records {
		if !record.IsComplete {
			continue
		}
		snapshot, err := bucket.ReadSnapshot(ctx, p.store, bucket.GetSnapshotKey(record))
		if err != nil {
			return err
		}
		addObjectKeys(keptKeys, snapshot)
	}
	if len(keptKeys) == 0 {
		return bucket.DeleteCollection(ctx, p.store, collectionID)
	}
	return bucket.PruneCollection(ctx, p.store, collectionID, keptKeys, concurrency)
}

// addObjectKeys adds the keys of a snapshot's segments, of its codebook, and of the index files that it may have.
func addObjectKeys(keys map[string]bool, snapshot bucket.Snapshot) {
	collectionID, codebook := snapshot.Settings.Schema.Id, snapshot.Settings.Index.GetCodebook()
	if codebook != nil {
		keys[indexfile.GetCodebookKey(collectionID, codebook.Id)] = true
	}
	for index, pinned := range snapshot.Manifests {
		id := shard.ID{Collection: collectionID, Index: uint32(index)}
		for _, entry := range pinned.Segments {
			keys[entry.GetObjectKey(id)] = true
			if codebook != nil {
				keys[indexfile.Shard{ID: id, Layout: indexfile.Layout{CodebookID: codebook.Id}}.GetKey(entry.SegmentID)] = true
			}
		}
	}
}
