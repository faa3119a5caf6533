package test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestQueryNodeIsNotReadyUntilAFailedLoadSucceeds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{})
	collection.InsertKeys(0, 100)
	collection.Flush()
	cluster.KillNodes("query-0", "flush")
	cluster.DeleteNodeData("query-0")
	storeDirectory := filepath.Join(cluster.DataDirectory, "objects")
	require.NoError(t, os.Rename(storeDirectory, storeDirectory+"-unmounted"))
	cluster.StartNodes("query-0")
	waitForReadiness(t, cluster, "query-0", http.StatusServiceUnavailable)

	require.NoError(t, os.Rename(storeDirectory+"-unmounted", storeDirectory))
	waitForReadiness(t, cluster, "query-0", http.StatusOK)
	cluster.KillNodes("query-1")
	collection.VerifyHistory()
}

func TestSnapshotSucceedsAfterACollectionWithFailingSealsIsPurged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	large := cluster.CreateCollection(client.Collection{Name: "large", SealInterval: time.Second})
	nodeNames := []string{"flush-0", "flush-1"}
	for _, name := range nodeNames {
		// A probe of the seal's size would fail as the seal does.
		cluster.AddFaults(name, faults.Rule{Point: objectstore.FaultPut, Subject: "seal-", Action: faults.Fail},
			faults.Rule{Point: objectstore.FaultPut, Subject: "upload-probe-", Action: faults.Fail})
	}
	large.InsertKeys(0, 1000)
	for _, name := range nodeNames {
		cluster.WaitForMetricIncrease(name, "veclog_flush_failures_total", 20)
	}
	require.NoError(t, cluster.Client.PurgeCollection(t.Context(), large.Name, ""))
	requireCommand(t, cluster, "snapshot", "create", cluster.CreateCollection(client.Collection{}).Name)
}

func TestPurgeFreesAFullStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{})
	collection.InsertKeys(0, 100)
	collection.Flush()
	hasSegments := func() bool { return slices.ContainsFunc(listStoredObjects(t, cluster), bucket.IsBulkKey) }
	require.True(t, hasSegments())
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Action: faults.NoSpace})
	require.NoError(t, cluster.Client.PurgeCollection(t.Context(), collection.Name, ""))
	harness.WaitUntil(t, "the segments are deleted", func() bool { return !hasSegments() })

	cluster.ClearFaults()
	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	harness.WaitUntil(t, "the newest catalog omits the collection", func() bool {
		revisions, err := bucket.ListCatalogs(t.Context(), store)
		require.NoError(t, err)
		catalog, err := objectstore.ReadAll(t.Context(), store, bucket.GetCatalogKey(slices.Max(revisions)))
		return err == nil && bytes.Contains(catalog, []byte(`"collections": []`))
	})
}

func TestOwnersThatLiveLessThanTheSealIntervalStillSeal(t *testing.T) {
	t.Parallel()
	const sealInterval = 6 * time.Second
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, FlushNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1, SealInterval: sealInterval})
	collection.InsertKeys(0, 100)
	harness.WaitUntil(t, "the rows are sealed", func() bool {
		cluster.KillNodes("flush")
		cluster.StartNodes("flush")
		time.Sleep(sealInterval / 3)
		return collection.ListShards()[0].Checkpoint > 0
	})
}

func TestOneFlushNodeWritesTheIdentityOfANewBucket(t *testing.T) {
	t.Parallel()
	storeURL, err := url.Parse(s3test.CreateFakeBucket(t))
	require.NoError(t, err)
	parameters := storeURL.Query()
	endpoint, err := url.Parse(parameters.Get("endpoint"))
	require.NoError(t, err)
	var activePutCount atomic.Int64
	var hasOverlap atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/cluster.json") {
			if activePutCount.Add(1) > 1 {
				hasOverlap.Store(true)
			}
			defer activePutCount.Add(-1)
			time.Sleep(500 * time.Millisecond)
		}
		httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	parameters.Set("endpoint", proxy.URL)
	storeURL.RawQuery = parameters.Encode()
	harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, FlushNodeCount: 4, ObjectStore: storeURL.String()})
	require.False(t, hasOverlap.Load())
}

func TestQueryNodeSurvivesAReadErrorInAMappedFile(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1, SealInterval: manualSealInterval})
	insertRows(t, cluster.Client, collection.Name, client.Row{Key: "photo", Vector: []float32{1}})
	collection.Flush()
	waitUntilGrowingRowsDrain(t, cluster)
	paths, err := filepath.Glob(filepath.Join(cluster.SelectNodes("query")[0].DataDirectory, "cache", "segments", "*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	// The kernel reports a missing page as it does an unreadable one, with SIGBUS.
	require.NoError(t, os.Truncate(paths[0], 0))
	result, err := cluster.Client.Get(harness.NewContext(t), collection.Name, []string{"photo"})
	require.NoError(t, err)
	require.Len(t, result.Rows, 1)
	require.Equal(t, []float32{1}, result.Rows[0].Vector)
	require.Zero(t, cluster.SelectNodes("query")[0].UnexpectedExitCount)
}

func TestStatusReportsVersionsThatCannotBeErased(t *testing.T) {
	t.Parallel()
	server := s3test.StartFaultyServer(t)
	server.SetFaults(func(request *http.Request) s3test.Fault {
		if request.URL.Query().Has("versioning") {
			return s3test.AccessDenied
		}
		return s3test.NoFault
	})
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, FlushNodeCount: 1, ObjectStore: server.URL})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1})
	collection.InsertKeys(0, 1)
	collection.Flush()
	require.NoError(t, cluster.Client.PurgeCollection(t.Context(), collection.Name, ""))
	waitForProblems(t, cluster, "warning flush-0: .*cannot erase object versions")
}

func TestFlushNodeIsNotReadyWhileItsStoreFails(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1, SealInterval: 100 * time.Millisecond})
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Action: faults.Fail})
	collection.InsertKeys(0, 1)
	waitForReadiness(t, cluster, "flush-0", http.StatusServiceUnavailable)
	cluster.ClearFaults()
	waitForReadiness(t, cluster, "flush-0", http.StatusOK)
}

func TestIndexedSearchSurvivesAReadErrorInAMappedFile(t *testing.T) {
	config := buildIndexConfig(1)
	// Without compaction, each shard keeps the one file that is truncated.
	delete(config.ExtraFlags, "flush")
	c := startSyntheticCollection(t, config, client.Collection{SealInterval: manualSealInterval})
	c.writeRows(0, trainingRowCount*3/2, c.generator.FillRow)
	c.Flush()
	c.waitForNewCodebook(nil)
	waitUntilGrowingRowsDrain(t, c.cluster)
	node := c.cluster.SelectNodes("query")[0]
	for index := uint64(0); c.cluster.SumMetric("query", "veclog_query_damaged_files_total") == 0; index++ {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "cache", "segments", "*", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			// The node replaces the files after its lists have started to serve.
			if err := os.Truncate(path, 0); !os.IsNotExist(err) {
				require.NoError(t, err)
			}
		}
		hits := c.runSearch(client.Query{Vector: buildVector(c.generator.FillRow, index), TopK: 10}).Hits
		require.Len(t, hits, 10)
		require.Equal(t, strconv.FormatUint(index, 10), hits[0].Key)
	}
	require.Zero(t, c.cluster.SelectNodes("query")[0].UnexpectedExitCount)
}
