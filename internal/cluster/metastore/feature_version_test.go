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
	ctx, server := t.Context(), metatest.StartAtFeatureVersion(t, feature.Minimum)
	beforeOldNode := registerStoppedNode(t, server, "log-0", feature.Latest)
	withOldNode := registerStoppedNode(t, server, "log-1", feature.Minimum)
	require.ErrorIs(t, server.Store.RaiseFeatureVersion(ctx, beforeOldNode, feature.Latest), metastore.ErrConflict)
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, withOldNode, feature.Latest))
	require.Equal(t, feature.Minimum, readFeatureVersion(t, server))

	upgraded := registerStoppedNode(t, server, "log-1", feature.Latest)
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, upgraded, feature.Latest))
	raised, err := server.Catalog.Sync(ctx)
	require.NoError(t, err)
	require.Equal(t, upgraded.ClusterID, raised.ClusterID)
	require.False(t, server.Store.GetHealth().ForeignCluster)

	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, raised, feature.Minimum))
	_, err = server.Store.InitializeCluster(ctx, feature.Minimum)
	require.NoError(t, err)
	require.Equal(t, feature.Latest, readFeatureVersion(t, server))
}

func runForOutdatedVersions(t *testing.T, test func(*testing.T, *metatest.Server, feature.Version)) {
	t.Parallel()
	for version := feature.Version1; version < feature.Minimum; version++ {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			t.Parallel()
			test(t, metatest.StartAtFeatureVersion(t, version), version)
		})
	}
}

func TestStoppedClusterIsUpgradedOnceEveryNodeHasStarted(t *testing.T) {
	runForOutdatedVersions(t, func(t *testing.T, server *metatest.Server, version feature.Version) {
		ctx := t.Context()
		registerStoppedNode(t, server, "log-0", version)
		registerStoppedNode(t, server, "log-1", version)
		result := make(chan error, 1)
		go func() { result <- server.Catalog.UpgradeStoppedCluster(ctx, "log-0") }()
		waitForCatalog(t, server.Catalog, func(state *metastore.CatalogState) bool {
			return state.Nodes["log-0"].FeatureVersion != uint32(version)
		})
		shortContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		require.ErrorIs(t, server.Catalog.UpgradeStoppedCluster(shortContext, "new"), context.DeadlineExceeded)
		require.Equal(t, version, readFeatureVersion(t, server))
		require.Empty(t, result)

		require.NoError(t, server.Catalog.UpgradeStoppedCluster(ctx, "log-1"))
		require.NoError(t, <-result)
		require.Equal(t, feature.Minimum, readFeatureVersion(t, server))
	})
}

func TestRunningOutdatedClusterIsRefusedWithoutAWrite(t *testing.T) {
	runForOutdatedVersions(t, func(t *testing.T, server *metatest.Server, version feature.Version) {
		registerStoppedNode(t, server, "log-0", version)
		require.NoError(t, server.Store.RegisterNodeWithoutLease(t.Context(), &metapb.Node{Name: "log-1", FeatureVersion: uint32(version)}))
		before := waitForCatalog(t, server.Catalog, func(state *metastore.CatalogState) bool { return state.LiveNodes["log-1"] })
		err := server.Catalog.UpgradeStoppedCluster(t.Context(), "log-0")
		require.ErrorIs(t, err, metastore.ErrOutdatedCluster)
		require.ErrorContains(t, err, "running nodes: log-1")
		require.Equal(t, before.Revision, syncCatalog(t, server).Revision)
	})
}

func TestOnlyTheUpgradeOfAStoppedClusterDiscardsCleanStops(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), metatest.StartAtFeatureVersion(t, feature.Version3)
	recordCleanStop := func() {
		_, version, err := server.Store.RecordLogStart(ctx)
		require.NoError(t, err)
		require.NoError(t, server.Store.PutLogExclusions(ctx, "log-0", &metapb.LogExclusions{Version: version, StoppedSyncCounter: 7}))
	}
	readStoppedCounter := func() uint64 {
		records, _, err := server.Store.RecordLogStart(ctx)
		require.NoError(t, err)
		return records["log-0"].GetStoppedSyncCounter()
	}
	recordCleanStop()
	// This record is all that the rollback to release d25c06e leaves in the metadata.
	registerStoppedNode(t, server, "log-0", feature.Version3)
	require.NoError(t, server.Catalog.UpgradeStoppedCluster(ctx, "log-0"))
	require.Zero(t, readStoppedCounter())

	recordCleanStop()
	require.NoError(t, server.Store.RaiseFeatureVersion(ctx, syncCatalog(t, server), feature.Latest))
	require.Equal(t, feature.Latest, readFeatureVersion(t, server))
	require.EqualValues(t, 7, readStoppedCounter())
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
