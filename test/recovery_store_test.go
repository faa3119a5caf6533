package test

import (
	"context"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/quorumrecovery"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func newRecoveryCluster(t *testing.T, cluster *harness.Cluster, store objectstore.Store) quorumrecovery.Cluster {
	recovery := quorumrecovery.Cluster{Objects: store, Connections: rpc.NewPool()}
	t.Cleanup(recovery.Connections.Close)
	recovery.Meta, recovery.Catalog = cluster.OpenMetadata()
	return recovery
}

// unmountingStore becomes an empty store at its first write. It is not safe for concurrent use.
type unmountingStore struct {
	objectstore.Store
	mountPoint objectstore.Store
}

func (s *unmountingStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	s.Store = s.mountPoint
	return s.Store.Create(ctx, key, write)
}

func TestRecoverPublishesNoCopyOutsideTheClusterStore(t *testing.T) {
	t.Parallel()
	cluster, model := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), versionModel{}
	cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval})
	// With log-1 down, log-0 holds every acknowledged row.
	cluster.KillNodes("log-1")
	model.insertRange(t, cluster.Client, 0, 100, 1)
	cluster.KillNodes("log-2")
	cluster.DeleteNodeData("log-1")
	require.NoError(t, cluster.LaunchNode("log-1"))

	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	recovery := newRecoveryCluster(t, cluster, &unmountingStore{store, objectstore.NewMemory()})
	plan, err := recovery.PlanRecovery(t.Context(), "test")
	require.NoError(t, err)
	_, err = recovery.Recover(t.Context(), plan)
	require.ErrorIs(t, err, objectstore.ErrNotFound)

	_, err = runRecover(t, cluster, "--accept-data-loss", "--object-store", copyStore(t, filepath.Join(cluster.DataDirectory, "objects")))
	require.ErrorContains(t, err, "did not find the copy")
	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	model.requireContents(t, cluster.NewClient(client.Config{}))
}

func TestRecoverWithoutFlushNodesRefusesACopyOfTheStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	holdEmptyClusterAtVersion(t, cluster, feature.Version3)
	cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval})
	versionModel{}.insertRange(t, cluster.Client, 0, 100, 1)
	requireCommand(t, cluster, "flush", "test")
	_, catalog := cluster.OpenMetadata()
	cluster.KillNodes("flush", "log-1", "log-2")
	harness.WaitUntil(t, "the killed nodes have no lease", func() bool {
		state := catalog.GetState()
		return len(state.ListUsableFlushNodes()) == 0 && !state.LiveNodes["log-1"] && !state.LiveNodes["log-2"]
	})
	copyURL := copyStore(t, filepath.Join(cluster.DataDirectory, "objects"))
	_, err := runRecover(t, cluster, "--accept-data-loss", "--object-store", copyURL)
	require.ErrorContains(t, err, "no live flush node")
	require.Empty(t, catalog.GetState().Fenced)

	// A flush node starts without a log quorum, and verifies the copy before the cluster has its feature version.
	require.NoError(t, cluster.LaunchNode("flush-0"))
	harness.WaitUntil(t, "flush-0 is usable", func() bool { return len(catalog.GetState().ListUsableFlushNodes()) == 1 })
	require.Equal(t, feature.Version3, catalog.GetState().FeatureVersion)
	_, err = runRecover(t, cluster, "--accept-data-loss", "--object-store", copyURL)
	require.ErrorContains(t, err, "did not find the copy")
	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
}

// A recovery sees a conflict if the response to its publication is lost and the copy is dropped before the retry.
func TestRecoverDeletesNoCopyThatADropRetains(t *testing.T) {
	t.Parallel()
	cluster, _, model := startClusterWithOneSegment(t)
	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	requireCommand(t, cluster, "collection", "drop", "test")
	recovery := newRecoveryCluster(t, cluster, store)
	require.NoError(t, recovery.DeleteCopy(t.Context(), recovery.Catalog.GetState().ListSnapshotsByName("test")[0].GetSchema().Id))
	requireCommand(t, cluster, "collection", "undrop", "test")
	requireRows(t, cluster, "test", model)
}

func TestRecoverFencesNothingBesideAGatewayWhoseDropIgnoresFences(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	holdEmptyClusterAtVersion(t, cluster, feature.Version2)
	cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1})
	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	recovery := newRecoveryCluster(t, cluster, store)
	recovery.Meta.RegisterNode(t.Context(), &metapb.Node{Name: "old-gateway", Role: metapb.RoleGateway, FeatureVersion: uint32(feature.Version2)})
	harness.WaitUntil(t, "the old gateway and a flush node are registered", func() bool {
		state := recovery.Catalog.GetState()
		return state.LiveNodes["old-gateway"] && len(state.ListUsableFlushNodes()) > 0
	})
	plan, err := recovery.PlanRecovery(t.Context(), "test")
	require.NoError(t, err)
	_, err = recovery.Recover(t.Context(), plan)
	require.ErrorContains(t, err, "old-gateway")
	state, err := recovery.Catalog.Sync(t.Context())
	require.NoError(t, err)
	require.Empty(t, state.Fenced)
}
