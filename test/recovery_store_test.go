package test

import (
	"context"
	"errors"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/quorumrecovery"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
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
	holdEmptyClusterAtVersion(t, cluster, feature.Minimum)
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
	require.Equal(t, feature.Minimum, catalog.GetState().FeatureVersion)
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

// startClusterWithoutLogQuorum returns a cluster in which only log-0 holds the newest rows of the model.
func startClusterWithoutLogQuorum(t *testing.T) (*harness.Cluster, versionModel) {
	cluster, model := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), versionModel{}
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval})
	model.insertRange(t, cluster.Client, 0, 100, 1)
	collection.Flush()
	cluster.KillNodes("log-1")
	model.insertRange(t, cluster.Client, 50, 150, 2)
	cluster.KillNodes("log-2")
	cluster.DeleteNodeData("log-1", "log-2")
	require.NoError(t, cluster.LaunchNode("log-1"))
	require.NoError(t, cluster.LaunchNode("log-2"))
	return cluster, model
}

func TestRecoverKeepsTheRowsOfAFencedCollectionThatAnOldGatewayDrops(t *testing.T) {
	t.Parallel()
	cluster, model := startClusterWithoutLogQuorum(t)
	metadata, catalog := cluster.OpenMetadata()
	schema := catalog.GetState().CollectionsByName["test"]
	require.NoError(t, metadata.FenceCollection(t.Context(), schema, metastore.NewCollectionID()))

	// This record is the drop of release 0daf24f, which does not check the fence.
	now, formattedID := time.Now(), shard.FormatCollectionID(schema.Id)
	record, err := (&metapb.CollectionSnapshot{
		Id: schema.Id, Name: "drop-" + formattedID, Kind: metapb.SnapshotKind_SNAPSHOT_KIND_DROP, Settings: &metapb.CollectionSettings{Schema: schema},
		CreateUnixMs: now.Add(-2 * health.MaxDropSealDuration).UnixMilli(), ExpireUnixMs: now.Add(time.Hour).UnixMilli(),
	}).MarshalVT()
	require.NoError(t, err)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: cluster.GetMetaEndpoints()})
	require.NoError(t, err)
	defer etcd.Close()
	failureCount := cluster.SumMetric("flush", "veclog_flush_failures_total")
	_, err = etcd.Put(t.Context(), "/veclog/catalog/snapshots/test/"+formattedID, string(record))
	require.NoError(t, err)
	harness.WaitUntil(t, "an attempt to complete the drop ends", func() bool {
		return catalog.GetState().Dropped[schema.Id] || cluster.SumMetric("flush", "veclog_flush_failures_total") > failureCount
	})
	harness.WaitUntil(t, "the status names the drop", func() bool {
		output, _ := cluster.RunCommand("status")
		return strings.Contains(output, "veclog snapshot delete test drop-"+formattedID)
	})

	_, err = runRecover(t, cluster, "--accept-data-loss", "--as", "test")
	require.NoError(t, err)
	model.requireContents(t, cluster.NewClient(client.Config{}))
}

func TestRecoverKeepsTheRowsOfACollectionThatWasDroppedWithoutALogQuorum(t *testing.T) {
	t.Parallel()
	cluster, model := startClusterWithoutLogQuorum(t)
	_, err := runRecover(t, cluster, "--accept-data-loss", "--as", "other")
	require.ErrorContains(t, err, "no drop with unsealed rows")
	requireCommand(t, cluster, "collection", "drop", "test")
	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.ErrorContains(t, err, "pass --as test")
	_, err = runRecover(t, cluster, "--accept-data-loss", "--as", "a/b")
	require.ErrorContains(t, err, "expected a match")

	successor := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1})
	successor.InsertKeys(0, 10)
	_, err = runRecover(t, cluster, "--accept-data-loss", "--as", "test")
	require.ErrorContains(t, err, "choose another name")
	output, err := runRecover(t, cluster, "--as", "recovered")
	require.ErrorContains(t, err, "nothing was changed")
	require.Contains(t, output, "1 of 1 shards lost their quorum")
	_, err = runRecover(t, cluster, "--accept-data-loss", "--as", "recovered")
	require.NoError(t, err)

	expected := map[string]client.Row{}
	for key, version := range model {
		expected[key] = client.Row{Key: key, Vector: []float32{version, 0}}
	}
	requireRows(t, cluster, "recovered", expected)
	successor.VerifyHistory()
	snapshots, err := cluster.Client.ListSnapshots(t.Context(), "test")
	require.NoError(t, err)
	require.Empty(t, snapshots)
}

// At feature version 3, a flush node can be rolled back to a release that completes the drop of a fenced collection.
func TestRecoverFencesNothingWhileAFlushNodeCanBeRolledBack(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1})
	cluster.KillNodes("log")
	holdEmptyClusterAtVersion(t, cluster, feature.Version3)
	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.ErrorContains(t, err, metastore.ErrOutdatedCluster.Error())
	_, catalog := cluster.OpenMetadata()
	require.Empty(t, catalog.GetState().Fenced)
}

// The log's subscription, the flush node and the log's description must all name the same Raft entry.
func TestCheckpointNamesItsEntryInTheLog(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval})
	recovery := newRecoveryCluster(t, cluster, nil)
	collectionID := recovery.Catalog.GetState().CollectionsByName[collection.Name].Id
	describeLog := func() *peerpb.ReplicaDescription {
		report := recovery.DescribeNodes(t.Context(), []string{"log-0"}, collectionID, false)[0]
		require.NoError(t, report.Err)
		return report.Replicas[0]
	}
	collection.InsertKeys(0, 1)
	before := describeLog()
	collection.InsertKeys(1, 2)
	collection.Flush()
	after := describeLog()

	current, err := recovery.Meta.GetManifest(t.Context(), shard.ID{Collection: collectionID})
	require.NoError(t, err)
	require.Equal(t, after.LastTerm, current.CheckpointEntry.Term)
	require.Greater(t, current.CheckpointEntry.Index, before.LastIndex)
	require.LessOrEqual(t, current.CheckpointEntry.Index, after.LastIndex)
}

func TestRecoverRefusesToGiveUpALogNodeThatOnlyItCannotReach(t *testing.T) {
	t.Parallel()
	cluster, model := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), versionModel{}
	cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval})
	model.insertRange(t, cluster.Client, 0, 100, 1)
	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	recovery := newRecoveryCluster(t, cluster, store)
	recovery.Connections = rpc.NewPool(grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, errors.New("no route") }))
	defer recovery.Connections.Close()
	_, err = recovery.PlanRecovery(harness.NewContext(t), "test")
	require.ErrorContains(t, err, "is running, but did not answer this command")
	model.requireContents(t, cluster.Client)
}

func TestFlushNodesThatStartTogetherRefuseTwoStores(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	cluster.StopNodes("flush", "query")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var commands sync.WaitGroup
	defer commands.Wait()
	defer cancel()
	outputs := make(chan string, 2)
	// Both nodes wait for the meta node, and then start in step.
	cluster.PauseNodes("meta")
	for name, storeURL := range map[string]string{"first": cluster.GetObjectStoreURL(), "second": copyStore(t, filepath.Join(cluster.DataDirectory, "objects"))} {
		command := exec.CommandContext(ctx, harness.GetBinary(t), "node", "flush", "--name", name, "--data-dir", t.TempDir(),
			"--meta-endpoints", cluster.GetMetaEndpoints()[0], "--object-store", storeURL)
		commands.Go(func() {
			output, _ := command.CombinedOutput()
			outputs <- string(output)
		})
	}
	time.Sleep(time.Second)
	cluster.ResumeNodes("meta")
	require.Contains(t, <-outputs, "cannot find an object that this node has written")
}

func TestFlushNodeRefusesACopyOfTheStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1})
	collection.InsertKeys(0, 100)
	collection.Flush()
	cluster.StopNodes("flush")
	copyURL := copyStore(t, filepath.Join(cluster.DataDirectory, "objects"))
	requireRefusal := func(witnessRole string) {
		_, err := harness.RunCommand(t, "node", "flush", "--name=misconfigured", "--data-dir", t.TempDir(),
			"--meta-endpoints", cluster.GetMetaEndpoints()[0], "--object-store", copyURL)
		require.Regexp(t, witnessRole+`-\d cannot find an object that this node has written`, err)
	}
	requireRefusal("query")
	cluster.StartNodes("flush")
	requireRefusal("flush")
}
