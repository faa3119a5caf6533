// Package completeness maintains the objects from which a restore learns what a complete bucket holds: the catalog, the aliases, the
// settings and the checkpoint records. docs/formats/bucket.md specifies them. Any number of nodes may write them at once.
package completeness

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// describeConcurrency matters for the first catalog after an upgrade, to which every collection is new.
const describeConcurrency = 16

// ManifestReader has the contract of metastore.Store.ListManifests.
type ManifestReader interface {
	ListManifests(ctx context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error)
}

// Writer is safe for concurrent use.
type Writer struct {
	store        objectstore.Store
	manifests    ManifestReader
	onNewCatalog func()

	// catalogPermit is held while the catalog is written.
	catalogPermit *semaphore.Weighted
	// catalogRevision is that of a catalog known to be stored, or -1.
	catalogRevision atomic.Int64
	// aliasPermit is held while the aliases are written. aliasesRevision is that of aliases known to be stored, or -1.
	aliasPermit     *semaphore.Weighted
	aliasesRevision atomic.Int64
	// settings maps a collection ID to its *storedSettings.
	settings sync.Map
}

// NewWriter performs no I/O. The Writer calls onNewCatalog whenever it has confirmed a newer catalog.
func NewWriter(store objectstore.Store, manifests ManifestReader, onNewCatalog func()) *Writer {
	w := &Writer{store: store, manifests: manifests, onNewCatalog: onNewCatalog, catalogPermit: semaphore.NewWeighted(1), aliasPermit: semaphore.NewWeighted(1)}
	w.catalogRevision.Store(-1)
	w.aliasesRevision.Store(-1)
	return w
}

// WriteRecord stores a catalog, aliases and settings that are as recent as state, and then a record of committed checkpoints.
func (w *Writer) WriteRecord(ctx context.Context, state *metastore.CatalogState, collectionID uint64, checkpoints []uint64, completeUnixMillis int64) error {
	if err := w.WriteCatalog(ctx, state); err != nil {
		return err
	}
	if err := w.WriteAliases(ctx, state); err != nil {
		return err
	}
	if err := w.WriteSettings(ctx, state, collectionID, state.SettingsRevisions[collectionID]); err != nil {
		return err
	}
	return bucket.WriteCheckpointRecord(ctx, w.store, bucket.CheckpointRecord{
		CollectionID: collectionID, Checkpoints: checkpoints,
		RecordBounds: bucket.RecordBounds{
			CompleteUnixMillis: completeUnixMillis, CatalogRevision: state.CollectionsRevision, SettingsRevision: GetRecordedRevision(state, collectionID),
		},
	})
}

// NeedsAliases reports whether WriteAliases would make a request.
func (w *Writer) NeedsAliases(state *metastore.CatalogState) bool {
	return w.aliasesRevision.Load() < state.AliasesRevision
}

// WriteAliases returns once the bucket holds aliases that are as recent as state.
func (w *Writer) WriteAliases(ctx context.Context, state *metastore.CatalogState) error {
	if !w.NeedsAliases(state) {
		return nil
	}
	if err := w.aliasPermit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.aliasPermit.Release(1)
	if !w.NeedsAliases(state) {
		return nil
	}
	aliases := bucket.Aliases{}
	for name, alias := range state.Aliases {
		aliases[name] = alias.Collection
	}
	if err := bucket.WriteAliases(ctx, w.store, aliases, state.Revision); err != nil {
		return err
	}
	if state.AliasesRevision > 0 {
		if err := bucket.WriteAliasesCopy(ctx, w.store, aliases, state.Revision); err != nil {
			return err
		}
	}
	w.aliasesRevision.Store(state.AliasesRevision)
	return nil
}

// WriteCatalog returns once the bucket holds a catalog that is as recent as state, and the mark that requires it.
// It makes no request if an earlier call has confirmed that.
func (w *Writer) WriteCatalog(ctx context.Context, state *metastore.CatalogState) error {
	if w.catalogRevision.Load() >= state.CollectionsRevision {
		return nil
	}
	if err := w.catalogPermit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.catalogPermit.Release(1)
	confirmedRevision := w.catalogRevision.Load()
	if confirmedRevision >= state.CollectionsRevision {
		return nil
	}
	revisions, err := bucket.ListCatalogs(ctx, w.store)
	if err == nil && (len(revisions) == 0 || slices.Max(revisions) < state.CollectionsRevision) {
		err = w.createCatalog(ctx, state, revisions)
	}
	if err == nil && confirmedRevision < 0 {
		err = bucket.MarkRecordsRequired(ctx, w.store)
	}
	if err != nil {
		return err
	}
	w.catalogRevision.Store(state.CollectionsRevision)
	w.forgetDroppedSettings(state)
	w.onNewCatalog()
	return nil
}

func (w *Writer) createCatalog(ctx context.Context, state *metastore.CatalogState, earlierRevisions []int64) error {
	var previous bucket.Catalog
	if len(earlierRevisions) > 0 {
		// The previous catalog only saves requests, so a corrupt one must not prevent its replacement.
		if stored, err := bucket.ReadCatalog(ctx, w.store, slices.Max(earlierRevisions)); err == nil {
			previous = stored
		}
	}
	var entries []bucket.CatalogEntry
	var writes errgroup.Group
	writes.SetLimit(describeConcurrency)
	for id, collection := range state.Collections {
		if state.SoftDeleted[id] {
			continue
		}
		if !previous.Contains(id) {
			writes.Go(func() error { return w.describeCollection(ctx, collection, state.Revision) })
		}
		entries = append(entries, bucket.CatalogEntry{ID: id, Name: collection.Name})
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	return bucket.WriteCatalog(ctx, w.store, state.CollectionsRevision, entries)
}

// ListSupersededCatalogs returns the keys of all catalogs but the newest. They may be deleted at any later time.
func (w *Writer) ListSupersededCatalogs(ctx context.Context) (keys []string, err error) {
	revisions, err := bucket.ListCatalogs(ctx, w.store)
	for _, revision := range revisions[:max(0, len(revisions)-1)] {
		keys = append(keys, bucket.GetCatalogKey(revision))
	}
	return keys, err
}

// describeCollection stores the objects that a listed collection must have.
func (w *Writer) describeCollection(ctx context.Context, collection *metapb.Collection, revision int64) error {
	if err := bucket.WriteSchema(ctx, w.store, collection, revision); err != nil {
		return err
	}
	record, _, err := w.buildCommittedRecord(ctx, collection, bucket.RecordBounds{})
	if err != nil {
		return err
	}
	return bucket.WriteCheckpointRecord(ctx, w.store, record)
}

// buildCommittedRecord returns a record whose checkpoints are at or past those of every record stored before the call, unless
// the collection has no manifests, as after its tombstone.
func (w *Writer) buildCommittedRecord(ctx context.Context, collection *metapb.Collection, bounds bucket.RecordBounds) (_ bucket.CheckpointRecord, hasManifests bool, _ error) {
	manifests, err := w.manifests.ListManifests(ctx, collection.Id)
	record := bucket.CheckpointRecord{CollectionID: collection.Id, RecordBounds: bounds, Checkpoints: make([]uint64, collection.ShardCount)}
	for index := range collection.ShardCount {
		record.Checkpoints[index] = manifests[index].Checkpoint
	}
	return record, len(manifests) > 0, err
}

// SupersedeRecords stores one record that implies all those of a collection, and returns the keys of the others.
// They may be deleted at any later time: equal records have one key, so two nodes never return each other's record.
func (w *Writer) SupersedeRecords(ctx context.Context, collection *metapb.Collection) (supersededKeys []string, err error) {
	keys, bounds, err := bucket.ListCheckpointRecords(ctx, w.store, collection.Id)
	if err != nil || len(keys) < 2 {
		return nil, err
	}
	record, hasManifests, err := w.buildCommittedRecord(ctx, collection, bounds)
	if err != nil || !hasManifests {
		return nil, err
	}
	if index := slices.Index(keys, record.GetKey()); index >= 0 {
		return slices.Delete(keys, index, index+1), nil
	}
	if err := bucket.WriteCheckpointRecord(ctx, w.store, record); err != nil {
		return nil, err
	}
	return keys, nil
}
