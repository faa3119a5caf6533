package completeness

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// storedSettings describes the last catalog from which this node has stored the settings of one collection.
type storedSettings struct {
	// permit guards the other fields, and is held while the settings are written.
	permit   *semaphore.Weighted
	revision int64
	// version selects the settings that were written.
	version feature.Version
}

// GetRecordedRevision returns the bucket.RecordBounds.SettingsRevision of a record that is written from state.
func GetRecordedRevision(state *metastore.CatalogState, collectionID uint64) int64 {
	if state.FeatureVersion < feature.Version6 {
		return 0
	}
	return state.SettingsRevisions[collectionID]
}

// WriteSettings returns once the bucket holds the settings of one of state.Collections as of at least minRevision, which must not
// exceed state.Revision. It makes no request if an earlier call has confirmed that, or if minRevision is 0.
func (w *Writer) WriteSettings(ctx context.Context, state *metastore.CatalogState, collectionID uint64, minRevision int64) error {
	if minRevision == 0 {
		return nil
	}
	value, _ := w.settings.LoadOrStore(collectionID, &storedSettings{permit: semaphore.NewWeighted(1)})
	stored := value.(*storedSettings)
	if err := stored.permit.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for another write of the collection's settings: %w", err)
	}
	defer stored.permit.Release(1)
	if stored.revision >= minRevision && stored.version >= state.FeatureVersion {
		return nil
	}
	if err := bucket.WriteSettings(ctx, w.store, state.GetSettings(collectionID), state.Revision, state.FeatureVersion); err != nil {
		return fmt.Errorf("store the collection's settings: %w", err)
	}
	stored.revision, stored.version = state.Revision, state.FeatureVersion
	return nil
}

func (w *Writer) forgetDroppedSettings(state *metastore.CatalogState) {
	for id := range w.settings.Range {
		if state.Collections[id.(uint64)] == nil {
			w.settings.Delete(id)
		}
	}
}
