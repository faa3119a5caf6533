package metastore_test

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// modelChecker compares every revision of the catalog with the calls that were in progress.
type modelChecker struct {
	*modelCluster
	history []*metastore.CatalogState
	// These maps hold everything that ever existed, by ID. A snapshot is as it was first stored.
	collections map[uint64]*metapb.Collection
	snapshots   map[uint64]*metapb.CollectionSnapshot
	restores    map[uint64]*metapb.Restore
	// createRevisions holds the first revision of each snapshot and drop.
	createRevisions map[uint64]int64
}

func newModelChecker(cluster *modelCluster, history []*metastore.CatalogState) *modelChecker {
	return &modelChecker{cluster, history, map[uint64]*metapb.Collection{}, map[uint64]*metapb.CollectionSnapshot{}, map[uint64]*metapb.Restore{}, map[uint64]int64{}}
}

func (c *modelChecker) checkHistory() {
	var revision int64
	defer func() {
		for _, call := range c.calls {
			if c.t.Failed() && call.startRevision < revision && revision <= call.endRevision {
				c.t.Logf("in progress at revision %d: %s of %q, with error %v", revision, call.operation, call.name, call.err)
			}
		}
	}()
	for index, current := range c.history[1:] {
		revision = current.Revision
		c.checkAliases(current)
		c.checkRemovals(c.history[index], current)
		c.recordAdditions(c.history[index], current)
	}
	successCounts := map[string]int{}
	for _, call := range c.calls {
		if call.err == nil {
			successCounts[call.operation]++
			c.checkResult(call)
		} else if !isRefusal(call.err) && !errors.Is(call.err, context.Canceled) {
			require.ErrorIs(c.t, call.err, context.DeadlineExceeded, call.operation)
		}
	}
	c.t.Logf("%d revisions; successful calls: %v", len(c.history), successCounts)
}

func isRefusal(err error) bool {
	return errors.Is(err, metastore.ErrNotFound) || errors.Is(err, metastore.ErrConflict) || errors.Is(err, metastore.ErrInUse)
}

func (c *modelChecker) checkAliases(current *metastore.CatalogState) {
	for name, alias := range current.Aliases {
		require.Nil(c.t, current.CollectionsByName[name], "revision %d: %q is both an alias and a collection", current.Revision, name)
		require.NotNil(c.t, current.CollectionsByName[alias.Collection], "revision %d: alias %q has no target", current.Revision, name)
	}
}

// findCalls returns the calls of operation on name that may have written revision.
func (c *modelChecker) findCalls(operation, name string, revision int64) []modelCall {
	return slices.DeleteFunc(slices.Clone(c.calls), func(call modelCall) bool {
		return call.operation != operation || call.name != name || revision <= call.startRevision || revision > call.endRevision || isRefusal(call.err)
	})
}

// getMaxElapsedTime bounds the true time between two revisions.
func (c *modelChecker) getMaxElapsedTime(firstRevision, lastRevision int64) time.Duration {
	var earliest, latest time.Duration
	for _, step := range c.steps {
		if step.endRevision < firstRevision {
			earliest = step.now
		}
		if step.startRevision < lastRevision {
			latest = step.now
		}
	}
	return latest - earliest
}

// checkRemovals requires a cause for the end of each collection, drop and complete snapshot.
func (c *modelChecker) checkRemovals(previous, current *metastore.CatalogState) {
	revision := current.Revision
	isPurged := func(name string) bool {
		isCancellation := previous.FindRestoreByName(name) != nil && previous.CollectionsByName[name] == nil
		return !isCancellation && len(c.findCalls("purge", name, revision)) > 0
	}
	for name, live := range previous.CollectionsByName {
		isRetained := current.CollectionSnapshots[live.Id] != nil && len(c.findCalls("drop", name, revision)) > 0
		require.True(c.t, current.CollectionsByName[name].GetId() == live.Id || isRetained || isPurged(name), "revision %d: collection %q ended without a cause", revision, name)
	}
	for id, record := range previous.CollectionSnapshots {
		name, isDrop := record.GetSchema().Name, record.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_DROP
		if current.CollectionSnapshots[id] != nil || !record.IsComplete && !isDrop {
			continue
		}
		isDeleted := slices.ContainsFunc(c.findCalls("delete snapshot", name, revision), func(call modelCall) bool { return call.resultID == id })
		isExpired := (isDrop || c.snapshots[id].RetentionMs > 0) && c.getMaxElapsedTime(c.createRevisions[id], revision) >= modelRetention
		isUndropped := false
		for restoredID, restore := range previous.Restores {
			isUndropped = isUndropped || isDrop && restore.SnapshotId == id && current.Collections[restoredID] != nil
		}
		require.True(c.t, isDeleted || isExpired || isUndropped || isPurged(name), "revision %d: snapshot %q of %q was erased without a cause", revision, record.Name, name)
	}
}

// recordAdditions also requires that a new undrop takes the last drop.
func (c *modelChecker) recordAdditions(previous, current *metastore.CatalogState) {
	for id, collection := range current.Collections {
		require.False(c.t, previous.Dropped[id], "revision %d: collection %016x returned after its tombstone", current.Revision, id)
		c.collections[id] = collection
	}
	for id, record := range current.CollectionSnapshots {
		if c.snapshots[id] == nil {
			c.snapshots[id], c.createRevisions[id] = record, current.Revision
		}
	}
	for id, restore := range current.Restores {
		if source := c.snapshots[restore.SnapshotId]; c.restores[id] == nil && source.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_DROP {
			for otherID, other := range current.CollectionSnapshots {
				isLater := other.Kind == source.Kind && other.GetSchema().Name == source.GetSchema().Name && c.createRevisions[otherID] > c.createRevisions[source.Id]
				require.False(c.t, isLater, "revision %d: an undrop took %q instead of the later %q", current.Revision, source.Name, other.Name)
			}
		}
		c.restores[id] = restore
	}
}

// checkResult requires that a successful call returned what it asked for.
func (c *modelChecker) checkResult(call modelCall) {
	switch call.operation {
	case "create":
		require.Equal(c.t, call.name, c.collections[call.resultID].GetName(), "the created collection never existed")
	case "drop":
		require.True(c.t, call.resultID == 0 || c.snapshots[call.resultID] != nil, "a drop of %q was not retained", call.name)
	case "snapshot":
		stored, requested := c.snapshots[call.resultID], call.snapshot
		require.Equal(c.t, []any{requested.Name, requested.GetSchema().Id, requested.RetentionMs}, []any{stored.Name, stored.GetSchema().Id, stored.RetentionMs},
			"a snapshot call returned another snapshot")
	case "restore":
		restore, request := c.restores[call.resultID], call.restore
		source := c.snapshots[restore.SnapshotId]
		isSelected := source.Name == request.SnapshotName || request.IsUndrop && source.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_DROP
		require.True(c.t, isSelected && source.GetSchema().Name == request.CollectionName && restore.GetSchema().Name == request.TargetName,
			"request %+v returned the restore of snapshot %q of %q", request, source.Name, source.GetSchema().Name)
	}
}
