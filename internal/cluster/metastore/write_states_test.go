package metastore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
)

func claimStandby(t *testing.T, server *metatest.Server, collectionID, sourceID uint64, producerID string) (epoch uint64) {
	epoch, err := server.Catalog.SetWriteState(t.Context(), metastore.WriteStateChange{
		CollectionID: collectionID,
		Transition: func(*metastore.CatalogState, writestate.Collection) (*metapb.WriteState, error) {
			return &metapb.WriteState{Mode: writestate.Standby, Peer: "source", PeerId: sourceID, MirrorProducerId: []byte(producerID)}, nil
		},
	})
	require.NoError(t, err)
	return epoch
}

func TestCheckpointBelongsToOneMirrorAndOneSource(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	ctx, id := t.Context(), createCollection(t, server, "standby").Id
	firstEpoch := claimStandby(t, server, id, 1, "first")
	_, err := server.Catalog.UpdateMirrorCheckpoint(ctx, id, []byte("first"), []byte("cursor"))
	require.NoError(t, err)

	require.Greater(t, claimStandby(t, server, id, 1, "second"), firstEpoch)
	require.ErrorIs(t, server.Catalog.CompleteWriteState(ctx, id, firstEpoch), metastore.ErrConflict)
	_, err = server.Catalog.UpdateMirrorCheckpoint(ctx, id, []byte("first"), []byte("late"))
	require.ErrorIs(t, err, metastore.ErrConflict)
	stored, err := server.Catalog.UpdateMirrorCheckpoint(ctx, id, []byte("second"), nil)
	require.NoError(t, err)
	require.Equal(t, "cursor", string(stored))

	claimStandby(t, server, id, 2, "third")
	stored, err = server.Catalog.UpdateMirrorCheckpoint(ctx, id, []byte("third"), nil)
	require.NoError(t, err)
	require.Empty(t, stored)
}

func TestRecoveredStandbyStaysAStandby(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	corrupted := createCollection(t, server, "standby")
	claimStandby(t, server, corrupted.Id, 1, "mirror")
	replacement := corrupted.CloneVT()
	replacement.Id = metastore.NewCollectionID()
	require.NoError(t, server.Store.FenceCollection(t.Context(), corrupted, replacement.Id))
	require.NoError(t, metastore.SnapshotStore{Catalog: server.Catalog}.ReplaceCollection(t.Context(), corrupted, replacement))
	states := server.Catalog.GetState().WriteStates
	require.Len(t, states, 1)
	expected := &metapb.WriteState{Mode: metapb.WriteState_MODE_STANDBY, Epoch: states[replacement.Id].GetEpoch(), Peer: "source", PeerId: 1, IsPending: true}
	require.True(t, expected.EqualVT(states[replacement.Id]), "%v", states[replacement.Id])
}

func TestRecoveredSourceStaysRetired(t *testing.T) {
	t.Parallel()
	server := metatest.Start(t)
	corrupted := createCollection(t, server, "source")
	_, err := server.Catalog.SetWriteState(t.Context(), metastore.WriteStateChange{
		CollectionID: corrupted.Id,
		Transition: func(*metastore.CatalogState, writestate.Collection) (*metapb.WriteState, error) {
			return &metapb.WriteState{Mode: writestate.Retired, Peer: "successor", PeerId: 1}, nil
		},
	})
	require.NoError(t, err)
	replacement := corrupted.CloneVT()
	replacement.Id = metastore.NewCollectionID()
	require.NoError(t, server.Store.FenceCollection(t.Context(), corrupted, replacement.Id))
	require.NoError(t, metastore.SnapshotStore{Catalog: server.Catalog}.ReplaceCollection(t.Context(), corrupted, replacement))
	recovered := server.Catalog.GetState().GetCopy(replacement.Id)
	require.True(t, recovered.HasPeer(writestate.Retired, 1) && recovered.State.IsPending, "%v", recovered.State)
}
