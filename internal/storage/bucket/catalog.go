package bucket

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// CatalogPrefix sorts before the checkpoint records and the collections, so a copy in key order takes it first.
const CatalogPrefix = "catalog/"

// Catalog lists the collections that existed at one metadata revision. The highest revision is current.
// Each collection has a schema and a checkpoint record before it is listed, and until it is no longer listed.
type Catalog struct {
	documentHeader
	Revision    int64          `json:"revision"`
	Collections []CatalogEntry `json:"collections"`
}

// CatalogEntry names one collection.
type CatalogEntry struct {
	ID   uint64 `json:"id,string"`
	Name string `json:"name"`
}

// Contains reports whether c lists collectionID.
func (c Catalog) Contains(collectionID uint64) bool {
	return slices.ContainsFunc(c.Collections, func(entry CatalogEntry) bool { return entry.ID == collectionID })
}

// GetCatalogKey returns the object key of the catalog of a revision.
func GetCatalogKey(revision int64) string { return formatRevisionKey(CatalogPrefix, revision) }

func formatRevisionKey(prefix string, revision int64) string {
	return fmt.Sprintf("%s%012d.json", prefix, revision)
}

// ListCatalogs returns the revisions of the stored catalogs in ascending order.
func ListCatalogs(ctx context.Context, store objectstore.Store) ([]int64, error) {
	return listRevisions(ctx, store, CatalogPrefix)
}

// listRevisions returns those of the keys of formatRevisionKey in ascending order.
func listRevisions(ctx context.Context, store objectstore.Store, prefix string) (revisions []int64, err error) {
	keys, err := store.List(ctx, prefix)
	for _, key := range keys {
		var revision int64
		if _, err := fmt.Sscanf(key, prefix+"%d.json", &revision); err == nil && key == formatRevisionKey(prefix, revision) {
			revisions = append(revisions, revision)
		}
	}
	slices.Sort(revisions)
	return revisions, err
}

// ReadCatalog returns the catalog of a revision.
func ReadCatalog(ctx context.Context, store objectstore.Store, revision int64) (catalog Catalog, err error) {
	err = readDocument(ctx, store, GetCatalogKey(revision), &catalog)
	if err == nil && catalog.Revision != revision {
		err = fmt.Errorf("%w: %s has revision %d", ErrCorrupt, GetCatalogKey(revision), catalog.Revision)
	}
	return catalog, err
}

// WriteCatalog stores the catalog of a revision, unless it is already stored.
func WriteCatalog(ctx context.Context, store objectstore.Store, revision int64, collections []CatalogEntry) error {
	sorted := append([]CatalogEntry{}, collections...)
	slices.SortFunc(sorted, func(left, right CatalogEntry) int { return cmp.Compare(left.Name, right.Name) })
	return createDocument(ctx, store, GetCatalogKey(revision), Catalog{documentHeader{FormatVersion: recordsFormatVersion}, revision, sorted})
}
