package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/quorumrecovery"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/waltest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// versionModel holds the expected version, which is the first vector component, of each live key.
type versionModel map[string]float32

func (m versionModel) insertRange(t *testing.T, c *client.Client, first, end int, version float32) {
	var rows []client.Row
	for index := first; index < end; index++ {
		rows = append(rows, client.Row{Key: fmt.Sprint(index), Vector: []float32{version, 0}})
		m[fmt.Sprint(index)] = version
	}
	insertRows(t, c, "test", rows...)
}

func (m versionModel) requireContents(t *testing.T, c *client.Client) {
	var keys []string
	for index := range 1000 {
		keys = append(keys, fmt.Sprint(index))
	}
	actual := versionModel{}
	for _, row := range getRows(t, c, "test", keys...) {
		actual[row.Key] = row.Vector[0]
	}
	require.Equal(t, m, actual)
}

func TestRecoverKeepsFlushedAndSurvivingRows(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, VectorType: client.Float16, LogGroupCount: 3, SealInterval: manualSealInterval})
	model := versionModel{}
	model.insertRange(t, cluster.Client, 0, 300, 1)
	collection.Flush()
	output, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	require.Contains(t, output, "Nothing was changed")

	// With log-1 down, log-0 holds every acknowledged row.
	cluster.KillNodes("log-1")
	model.insertRange(t, cluster.Client, 200, 500, 2)
	_, err = cluster.Client.Delete(t.Context(), "test", []string{"7"})
	require.NoError(t, err)
	delete(model, "7")
	cluster.KillNodes("log-2")
	cluster.DeleteNodeData("log-1")
	require.NoError(t, cluster.LaunchNode("log-1"))
	output, err = runRecover(t, cluster)
	require.ErrorContains(t, err, "--accept-data-loss")
	require.Contains(t, output, "8 of 8 shards lost their quorum")
	require.Contains(t, output, "Log node log-2 did not answer")

	output, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	require.Contains(t, output, "Recovered collection")
	session := cluster.NewClient(client.Config{})
	model.requireContents(t, session)
	model.insertRange(t, session, 450, 600, 3)

	// The absent node returns with replicas of the replaced collection.
	cluster.StartNodes("log-2")
	_, err = session.Flush(t.Context(), "test")
	require.NoError(t, err)
	cluster.RestartNodes("query", "flush")
	model.requireContents(t, session)
	model.requireContents(t, cluster.Client)
}

// The flush nodes delete the replaced collection's objects at once, whether or not the replacement has an owner.
func TestRecoverWhileTheLostNodesAreDown(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, buildEagerCompactionConfig())
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval})
	model, version := versionModel{}, float32(0)
	harness.WaitUntil(t, "a compaction has dropped rows", func() bool {
		version++
		model.insertRange(t, cluster.Client, 0, 100, version)
		collection.Flush()
		return cluster.SumMetric("flush", "veclog_flush_compactions_total") > 0
	})
	_, catalog := cluster.OpenMetadata()
	// Flush nodes verify the replacement, but add no object to it.
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "collections/", Action: faults.Hang})
	cluster.StopNodes("log-1", "log-2")
	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	cluster.KillNodes("flush")

	state, err := catalog.Sync(harness.NewContext(t))
	require.NoError(t, err)
	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	objects := bucket.Shard{Store: store, ID: shard.ID{Collection: state.CollectionsByName["test"].Id}, Dimension: 2}
	segments, err := objects.RecoverSegments(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 100*version, segments[len(segments)-1].End)

	cluster.DeleteNodeData("log-1", "log-2")
	cluster.StartNodes("flush", "log-1", "log-2")
	model.insertRange(t, cluster.Client, 50, 150, version+1)
	model.requireContents(t, cluster.Client)
}

// A killed node keeps its lease for metastore.LeaseTTL. Logs that were founded on two such nodes would never have a
// quorum, because the nodes' next disks must not create the initial voters.
func TestRecoverBeforeTheLeasesOfTheLostNodesExpire(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1})
	model := versionModel{}
	_, catalog := cluster.OpenMetadata()
	model.insertRange(t, cluster.Client, 0, 100, 1)
	collection.Flush()
	cluster.KillNodes("log-1", "log-2")
	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	harness.WaitUntil(t, "the leases have expired", func() bool {
		liveNodes := catalog.GetState().LiveNodes
		return !liveNodes["log-1"] && !liveNodes["log-2"]
	})

	cluster.DeleteNodeData("log-1")
	require.NoError(t, cluster.LaunchNode("log-1"))
	session := cluster.NewClient(client.Config{})
	model.insertRange(t, session, 50, 150, 2)
	model.requireContents(t, session)
}

func runRecover(t *testing.T, cluster *harness.Cluster, flags ...string) (string, error) {
	endpoints := strings.Join(cluster.GetMetaEndpoints(), ",")
	return harness.RunCommand(t, append([]string{"recover", "test", "--meta-endpoints", endpoints, "--object-store", cluster.GetObjectStoreURL()}, flags...)...)
}

func TestDropFreesTheNameAfterItsLogNodesAreRemoved(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 5})
	cluster.CreateCollection(client.Collection{ShardCount: 1})
	_, catalog := cluster.OpenMetadata()
	state := catalog.GetState()
	lostNodes := state.Placements[state.CollectionsByName["test"].Id].Groups[0].Nodes[1:]
	cluster.StopNodes(lostNodes...)
	require.NoError(t, cluster.Client.DropCollection(t.Context(), "test"))
	for _, name := range lostNodes {
		_, err := cluster.Client.DrainNode(t.Context(), name)
		require.NoError(t, err)
	}
	cluster.CreateCollection(client.Collection{ShardCount: 1})
}

// Nodes that return after the plan was made can together acknowledge writes that the copy lacks.
func TestRecoverKeepsTheWritesOfNodesThatReturnMeanwhile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 2})
	model := versionModel{}
	cluster.StopNodes("log-0")
	model.insertRange(t, cluster.Client, 0, 100, 1)
	cluster.StopNodes("log-1", "log-2")
	cluster.StartNodes("log-0")

	subject := connectRecovery(t, cluster)
	plan, err := subject.PlanRecovery(harness.NewContext(t), "test")
	require.NoError(t, err)
	cluster.StartNodes("log-1", "log-2")
	model.insertRange(t, cluster.Client, 50, 150, 2)
	_, err = subject.Recover(harness.NewContext(t), plan)
	require.ErrorContains(t, err, "has returned")

	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	model.requireContents(t, cluster.Client)
}

func connectRecovery(t *testing.T, cluster *harness.Cluster) quorumrecovery.Cluster {
	store, catalog := cluster.OpenMetadata()
	objects, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	subject := quorumrecovery.Cluster{Meta: store, Catalog: catalog, Objects: objects, Connections: rpc.NewPool()}
	t.Cleanup(func() { subject.Connections.Close() })
	return subject
}

// hookedStore calls beforeCreate before each upload.
type hookedStore struct {
	objectstore.Store
	beforeCreate func()
}

func (s hookedStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	s.beforeCreate()
	return s.Store.Create(ctx, key, write)
}

func TestRecoverLosesNoWriteOfNodesThatReturnAfterItsLastCheck(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	cluster.StopNodes("log-1", "log-2")
	subject := connectRecovery(t, cluster)
	// The only upload for an empty collection is its schema, which follows the last check of the absent nodes.
	var insertErr error
	subject.Objects = hookedStore{subject.Objects, func() {
		cluster.StartNodes("log-1", "log-2")
		_, insertErr = cluster.Client.Insert(newExpiringContext(t), "test", []client.Row{newerRow})
	}}
	plan, err := subject.PlanRecovery(harness.NewContext(t), "test")
	require.NoError(t, err)
	_, err = subject.Recover(harness.NewContext(t), plan)
	require.NoError(t, err)
	requireRetryable(t, insertErr)
}

func TestRecoverReadsQuarantinedWALs(t *testing.T) {
	t.Parallel()
	flags := map[string][]string{"log": {"--wal-file-size=4MiB", "--peer-grace-period=1s"}}
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: flags})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, LogGroupCount: 3, SealInterval: manualSealInterval})
	markerKeys := map[string]string{"log-0": "flushed-marker", "log-1": "later-marker"}
	model := versionModel{}
	// With log-2 down, the other two sync every write before its acknowledgement, so a marker shares its frame with no row.
	cluster.KillNodes("log-2")
	model.insertRange(t, cluster.Client, 400, 600, 3)
	insertRows(t, cluster.Client, "test", client.Row{Key: markerKeys["log-0"], Vector: []float32{0, 0}})
	model.insertRange(t, cluster.Client, 0, 300, 1)
	collection.Flush()
	insertRows(t, cluster.Client, "test", client.Row{Key: markerKeys["log-1"], Vector: []float32{0, 0}})
	model.insertRange(t, cluster.Client, 200, 500, 2)

	cluster.KillNodes("log-0", "log-1")
	cluster.DeleteNodeData("log-2")
	for name, key := range markerKeys {
		waltest.CorruptBytes(t, filepath.Join(cluster.SelectNodes(name)[0].DataDirectory, "wal"), []byte(key))
	}
	cluster.StartNodes("log")
	require.False(t, isNodeReady(t, cluster, "log-2"), "an operator would go on to replace the next disk")
	output, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	require.Contains(t, output, "log-0/quarantine-")
	harness.WaitUntil(t, "log-2 is ready", func() bool { return isNodeReady(t, cluster, "log-2") })
	model.requireContents(t, cluster.NewClient(client.Config{}))
}

func TestRecoverCombinesQuarantinedWALsWithDifferentCorruptFrames(t *testing.T) {
	t.Parallel()
	flags := map[string][]string{"log": {"--wal-file-size=4MiB", "--peer-grace-period=1s"}}
	cluster, model := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: flags}), versionModel{}
	cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval})
	// With log-2 down, the other two sync every write before its acknowledgement, so each marker has its own frame.
	cluster.KillNodes("log-2")
	markerKeys := []string{"first-marker", "second-marker", "third-marker"}
	for index, key := range markerKeys {
		model.insertRange(t, cluster.Client, 100*index, 100*index+150, 1)
		insertRows(t, cluster.Client, "test", client.Row{Key: key, Vector: []float32{0, 0}})
	}
	model.insertRange(t, cluster.Client, 50, 400, 2)
	model.insertRange(t, cluster.Client, 400, 500, 3)

	cluster.KillNodes("log-0", "log-1")
	cluster.DeleteNodeData("log-2")
	for index, key := range markerKeys {
		waltest.CorruptBytes(t, filepath.Join(cluster.SelectNodes("log")[index%2].DataDirectory, "wal"), []byte(key))
	}
	cluster.StartNodes("log")
	output, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	model.requireContents(t, cluster.NewClient(client.Config{}))
	require.Regexp(t, `log-1/quarantine-\S+,log-0/quarantine-\S+,log-1/quarantine-`, output)
}

// startClusterWithOneCopy leaves the rows of model only on log-1, and every log node down. A corrupt frame there holds the group's snapshot.
func startClusterWithOneCopy(t *testing.T) (cluster *harness.Cluster, model versionModel) {
	t.Parallel()
	flags := map[string][]string{"log": {"--wal-file-size=4MiB", "--peer-grace-period=1s"}}
	cluster, model = harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: flags}), versionModel{}
	cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval})
	cluster.KillNodes("log-2")
	model.insertRange(t, cluster.Client, 0, 100, 1)
	cluster.KillNodes("log-0", "log-1")
	cluster.DeleteNodeData("log-0", "log-2")
	// The snapshot's membership is the first mention of another node.
	waltest.CorruptBytes(t, filepath.Join(cluster.SelectNodes("log-1")[0].DataDirectory, "wal"), []byte("log-2"))
	return cluster, model
}

// launchAndPlan returns a plan in which nodes are present. They take much longer to report that they have no quorum.
func launchAndPlan(t *testing.T, cluster *harness.Cluster, subject quorumrecovery.Cluster, nodes ...string) (plan *quorumrecovery.Plan) {
	for _, name := range nodes {
		require.NoError(t, cluster.LaunchNode(name))
	}
	harness.WaitUntil(t, "the launched nodes answer", func() bool {
		var err error
		plan, err = subject.PlanRecovery(harness.NewContext(t), "test")
		require.NoError(t, err)
		return !slices.ContainsFunc(plan.AbsentNodes, func(node quorumrecovery.AbsentNode) bool { return slices.Contains(nodes, node.Name) })
	})
	return plan
}

func TestRecoverIncludesANodeThatReturnsWithAQuarantinedWAL(t *testing.T) {
	cluster, model := startClusterWithOneCopy(t)
	subject := connectRecovery(t, cluster)
	plan := launchAndPlan(t, cluster, subject, "log-0", "log-2")
	launchAndPlan(t, cluster, subject, "log-1")
	_, err := subject.Recover(harness.NewContext(t), plan)
	require.ErrorContains(t, err, "log node log-1 has returned")

	output, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
	require.Contains(t, output, "log-1/quarantine-")
	model.requireContents(t, cluster.NewClient(client.Config{}))
}

func isNodeReady(t *testing.T, cluster *harness.Cluster, name string) bool {
	response, err := harness.HTTPClient.Get("http://" + cluster.SelectNodes(name)[0].AdminAddress + "/readyz")
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// The partitioned nodes form a quorum and would acknowledge writes that the copy lacks.
func TestRecoverRequiresEveryGatewayWhileLogNodesAreAbsent(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	// To the recovery, stopped nodes look like partitioned ones.
	cluster.StopNodes("gateway-1", "log-1", "log-2")
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "the gateway has no lease", func() bool { return !catalog.GetState().LiveNodes["gateway-1"] })
	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.ErrorContains(t, err, "veclog drain gateway-1")
	_, err = cluster.Client.DrainNode(t.Context(), "gateway-1")
	require.NoError(t, err)
	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)
}
