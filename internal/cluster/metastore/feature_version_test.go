package metastore_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// registerStoppedNode leaves the record of a node that announced version, and returns a catalog state that has it.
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
	ctx, server := t.Context(), metatest.StartAtFeatureVersion(t, feature.Version2)
	beforeOldNode := registerStoppedNode(t, server, "log-0", feature.Version3)
	withOldNode := registerStoppedNode(t, server, "log-1", feature.Version2)
	require.ErrorIs(t, server.Store.RaiseFeatureVersion(ctx, beforeOldNode, feature.Version3), metastore.ErrConflict)
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, withOldNode, feature.Version3))
	require.Equal(t, feature.Version2, readFeatureVersion(t, server))

	upgraded := registerStoppedNode(t, server, "log-1", feature.Version3)
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, upgraded, feature.Version3))
	raised, err := server.Catalog.Sync(ctx)
	require.NoError(t, err)
	require.Equal(t, upgraded.ClusterID, raised.ClusterID)
	require.False(t, server.Store.GetHealth().ForeignCluster)

	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, raised, feature.Version2))
	_, err = server.Store.InitializeCluster(ctx, feature.Version2)
	require.NoError(t, err)
	require.Equal(t, feature.Version3, readFeatureVersion(t, server))
}

func TestStoppedVersion1ClusterIsUpgradedOnceEveryNodeHasStarted(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), metatest.StartAtFeatureVersion(t, feature.Version1)
	registerStoppedNode(t, server, "log-0", 0)
	registerStoppedNode(t, server, "log-1", 0)
	result := make(chan error, 1)
	go func() { result <- server.Catalog.UpgradeFromVersion1(ctx, "log-0") }()
	waitForCatalog(t, server.Catalog, func(state *metastore.CatalogState) bool { return state.Nodes["log-0"].FeatureVersion != 0 })
	shortContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	require.ErrorIs(t, server.Catalog.UpgradeFromVersion1(shortContext, "new"), context.DeadlineExceeded)
	require.Equal(t, feature.Version1, readFeatureVersion(t, server))
	require.Empty(t, result)

	require.NoError(t, server.Catalog.UpgradeFromVersion1(ctx, "log-1"))
	require.NoError(t, <-result)
	require.Equal(t, feature.Version2, readFeatureVersion(t, server))
}

func TestRunningVersion1ClusterIsRefusedWithoutAWrite(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), metatest.StartAtFeatureVersion(t, feature.Version1)
	registerStoppedNode(t, server, "log-0", 0)
	require.NoError(t, server.Store.RegisterNodeWithoutLease(ctx, &metapb.Node{Name: "log-1"}))
	before := waitForCatalog(t, server.Catalog, func(state *metastore.CatalogState) bool { return state.LiveNodes["log-1"] })
	err := server.Catalog.UpgradeFromVersion1(ctx, "log-0")
	require.ErrorIs(t, err, metastore.ErrVersion1Cluster)
	require.ErrorContains(t, err, "running nodes: log-1")
	require.Equal(t, before.Revision, syncCatalog(t, server).Revision)
}

func TestBuildBelowTheFeatureVersionCannotStartOrRegister(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), metatest.Start(t)
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, server.Catalog.GetState(), feature.Latest+1))
	_, err := server.OpenStore(t).OpenCatalog(ctx)
	require.ErrorContains(t, err, fmt.Sprintf("the cluster has feature version %d, but this build supports versions 1 to %d", feature.Latest+1, feature.Latest))

	// This store opened its catalog before the version was raised.
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	require.ErrorContains(t, server.Store.HoldNodeLease(ctx, &metapb.Node{Name: "late"}), "feature version above")
	state, err := server.Catalog.Sync(ctx)
	require.NoError(t, err)
	require.NotContains(t, state.Nodes, "late")
}

func TestKeyHashSecretNeedsFeatureVersion3(t *testing.T) {
	require.Zero(t, (&metastore.CatalogState{FeatureVersion: feature.Version2}).GenerateKeyHashSecret())
	upgraded := &metastore.CatalogState{FeatureVersion: feature.Version3}
	require.NotEqual(t, upgraded.GenerateKeyHashSecret(), upgraded.GenerateKeyHashSecret())
}
