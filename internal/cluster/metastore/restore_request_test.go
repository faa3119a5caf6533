package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

// restoreDrop sends each request before the copy of a dropped collection is published, and again afterwards.
func restoreDrop(t *testing.T, isUndrop ...bool) (isDropKept bool) {
	server := metatest.Start(t)
	ctx, snapshotStore := t.Context(), metastore.SnapshotStore{Catalog: server.Catalog}
	droppedID := createCollection(t, server, "photos").Id
	softDeleteCollection(t, snapshotStore, "photos")
	require.NoError(t, snapshotStore.CompleteSnapshot(ctx, snapshotStore.GetState().CollectionSnapshots[droppedID]))
	sendRequests := func() (ids []uint64) {
		for index := range isUndrop {
			request := metastore.RestoreRequest{RequestID: string(rune('a'+index)) + "\n\" true", CollectionName: "photos", TargetName: "copy", IsUndrop: isUndrop[index]}
			if !request.IsUndrop {
				request.SnapshotName = "drop-" + shard.FormatCollectionID(droppedID)
			}
			id, err := snapshotStore.BeginRestore(ctx, request, nil)
			require.NoError(t, err)
			ids = append(ids, id)
		}
		return ids
	}
	ids := sendRequests()
	require.NoError(t, snapshotStore.PublishRestore(ctx, snapshotStore.GetState().Restores[ids[0]].Settings))
	require.Equal(t, ids, sendRequests())
	return snapshotStore.GetState().CollectionSnapshots[droppedID] != nil
}

func TestOnlyAnUndropDeletesItsDrop(t *testing.T) {
	t.Parallel()
	require.False(t, restoreDrop(t, true))
	require.True(t, restoreDrop(t, false))
	require.True(t, restoreDrop(t, false, true))
}

func TestEachRequestThatJoinedAnUndropFindsItsResult(t *testing.T) {
	t.Parallel()
	require.False(t, restoreDrop(t, true, true))
}
