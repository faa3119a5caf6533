package metastore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// registerStoppedNode leaves the record of a node that announced version, and returns a snapshot that has it.
func registerStoppedNode(t *testing.T, server *metatest.Server, name string, version feature.Version) *metastore.CatalogState {
	store := server.OpenStore(t)
	_, err := store.OpenCatalog(t.Context())
	require.NoError(t, err)
	store.RegisterNode(t.Context(), &metapb.Node{Name: name, FeatureVersion: uint32(version)})
	_, err = server.Catalog.WaitUntil(t.Context(), func(state *metastore.CatalogState) bool { return state.LiveNodes[name] })
	require.NoError(t, err)
	store.Close()
	state, err := server.Catalog.WaitUntil(t.Context(), func(state *metastore.CatalogState) bool { return !state.LiveNodes[name] })
	require.NoError(t, err)
	return state
}

func readFeatureVersion(t *testing.T, server *metatest.Server) feature.Version {
	state, err := server.Catalog.Sync(t.Context())
	require.NoError(t, err)
	return state.FeatureVersion
}

func TestFeatureVersionRisesOnlyWhenEveryRegisteredNodeSupportsIt(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), metatest.StartAtFeatureVersion(t, feature.Version1)
	beforeOldNode := registerStoppedNode(t, server, "log-0", feature.Version2)
	withOldNode := registerStoppedNode(t, server, "log-1", 0)
	require.ErrorIs(t, server.Store.RaiseFeatureVersion(ctx, beforeOldNode, feature.Version2), metastore.ErrConflict)
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, withOldNode, feature.Version2))
	require.Equal(t, feature.Version1, readFeatureVersion(t, server))
	err := server.Catalog.RequireFeatureVersion(ctx, feature.Version2, "an index")
	require.ErrorIs(t, err, metastore.ErrConflict)
	require.ErrorContains(t, err, "an index needs cluster feature version 2, but the cluster has version 1; upgrade or drain these nodes: log-1")

	upgraded := registerStoppedNode(t, server, "log-1", feature.Version2)
	required := make(chan error)
	go func() { required <- server.Catalog.RequireFeatureVersion(ctx, feature.Version2, "an index") }()
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, upgraded, feature.Version2))
	require.NoError(t, <-required)
	raised, err := server.Catalog.Sync(ctx)
	require.NoError(t, err)
	require.Equal(t, upgraded.ClusterID, raised.ClusterID)
	require.False(t, server.Store.GetHealth().ForeignCluster)

	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, raised, feature.Version1))
	_, err = server.Store.InitializeCluster(ctx, feature.Version1)
	require.NoError(t, err)
	require.Equal(t, feature.Version2, readFeatureVersion(t, server))
}

func TestBuildBelowTheFeatureVersionCannotStartOrRegister(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), metatest.Start(t)
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, server.Catalog.GetState(), feature.Latest+1))
	_, err := server.OpenStore(t).OpenCatalog(ctx)
	require.ErrorContains(t, err, fmt.Sprintf("the cluster has feature version %d, but this build supports versions 1 to %d", feature.Latest+1, feature.Latest))

	// This store opened its catalog before the version was raised.
	server.Store.RegisterNode(ctx, &metapb.Node{Name: "late"})
	require.Never(t, func() bool { return server.Catalog.GetState().Nodes["late"] != nil }, 500*time.Millisecond, 10*time.Millisecond)
}

func TestKeyHashSecretNeedsFeatureVersion3(t *testing.T) {
	require.Zero(t, (&metastore.CatalogState{FeatureVersion: feature.Version2}).GenerateKeyHashSecret())
	upgraded := &metastore.CatalogState{FeatureVersion: feature.Version3}
	require.NotEqual(t, upgraded.GenerateKeyHashSecret(), upgraded.GenerateKeyHashSecret())
}
