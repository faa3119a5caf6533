package flushnode

import (
	"context"
	"errors"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// pruneConcurrency is the number of shards of a dropped collection that are listed at once.
const pruneConcurrency = 16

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
		// The requests of a pass grow with the dropped shards, and each has its own timeout.
		policy := n.buildRetryPolicy(ctx, "remove_dropped", "")
		if policy.AttemptTimeout = 0; policy.Run(ctx, n.deleteDroppedObjects) != nil {
			return
		}
	}
}

func (n *flushNode) deleteDroppedObjects(ctx context.Context) error {
	if err := n.snapshots.DeleteUnusedDocuments(ctx); err != nil {
		return err
	}
	state := n.runtime.Catalog.GetState()
	if len(state.Dropped) == 0 {
		return nil
	}
	// On a full store the deletions must come first. A restore from it reports the collections as incomplete until the retry.
	unlistErr := n.records.unlistDroppedCollections(ctx, state)
	if unlistErr != nil && !objectstore.IsFull(unlistErr) {
		return unlistErr
	}
	collectionIDs, err := bucket.ListCollections(ctx, n.environment.Store)
	if err != nil {
		return err
	}
	state, err = n.runtime.Meta.AddArchivedTombstones(ctx, state, collectionIDs)
	// An unreadable snapshot of one collection must not keep the others in the store.
	for _, id := range collectionIDs {
		if state.Dropped[id] {
			err = errors.Join(err, n.snapshots.DeleteDroppedCollection(ctx, state, id, pruneConcurrency))
		}
	}
	return errors.Join(unlistErr, err)
}
