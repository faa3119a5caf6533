package flushnode

import (
	"context"
	"errors"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// removeDroppedCollections deletes the objects of dropped collections and the documents of deleted snapshots, until ctx ends. Every flush node
// does so, and again once its own writers have ended, so the last writer removes the last object.
// The periodic pass covers a writer that crashed in between.
func (n *flushNode) removeDroppedCollections(ctx context.Context) {
	for {
		select {
		case <-n.dropCleanupNeeded:
		case <-time.After(n.config.getIdleCollectionInterval()):
		case <-ctx.Done():
			return
		}
		if n.retryOperation(ctx, "remove_dropped", "", n.deleteDroppedObjects) != nil {
			return
		}
	}
}

func (n *flushNode) deleteDroppedObjects(ctx context.Context) error {
	if err := n.snapshots.DeleteUnusedDocuments(ctx); err != nil {
		return err
	}
	snapshot := n.runtime.Catalog.Snapshot()
	if len(snapshot.Dropped) == 0 {
		return nil
	}
	if err := n.records.unlistDroppedCollections(ctx, snapshot); err != nil {
		return err
	}
	collectionIDs, err := bucket.ListCollections(ctx, n.environment.Store)
	if err != nil {
		return err
	}
	// An unreadable snapshot of one collection must not keep the others in the store.
	for _, id := range collectionIDs {
		if snapshot.Dropped[id] {
			err = errors.Join(err, n.snapshots.DeleteDroppedCollection(ctx, snapshot, id))
		}
	}
	return err
}
