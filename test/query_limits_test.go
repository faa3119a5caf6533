package test

import (
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestReadsKeepAQueryNodeWithinItsMemoryLimit(t *testing.T) {
	if runtime.GOOS != "linux" || racetest.IsEnabled() {
		t.Skip("RssAnon needs Linux, and nodes without the race detector's shadow memory")
	}
	t.Parallel()
	// The vectors take 62.5 MiB, which one response may hold.
	const memoryLimit, dimension, keyCount, keysPerRequest = 64 << 20, 4096, 4000, 50
	cluster := harness.StartCluster(t, devcluster.Config{
		MetaNodeCount: 1, QueryNodeCount: 1, ExtraFlags: map[string][]string{"query": {"--memory-limit=64MiB"}},
	})
	collection := cluster.CreateCollection(client.Collection{Dimension: dimension, ShardCount: 1, SealInterval: time.Hour})
	request, vector := &querypb.GetRequest{}, slices.Repeat([]float32{1}, dimension)
	for len(request.Keys) < keyCount {
		rows := make([]client.Row, keysPerRequest)
		for index := range rows {
			rows[index] = client.Row{Key: strconv.Itoa(len(request.Keys)), Vector: vector}
			request.Keys = append(request.Keys, rows[index].Key)
		}
		insertRows(t, cluster.Client, collection.Name, rows...)
	}

	// The test takes a gateway's part, so that flow control holds the response on the node while its memory is read.
	node, pool := cluster.SelectNodes("query")[0], rpc.NewPool()
	defer pool.Close()
	_, catalog := cluster.OpenMetadata()
	connection, err := pool.Get(rpc.Identity{ClusterID: catalog.GetState().ClusterID, NodeName: node.Name}, node.Address)
	require.NoError(t, err)
	nodeStatus, err := querypb.NewQueryClient(connection).GetStatus(harness.NewContext(t), &querypb.GetStatusRequest{})
	require.NoError(t, err)
	request.Selection = &querypb.Selection{
		CollectionId: nodeStatus.Shards[0].CollectionId, Shards: []uint32{0}, MinimumPositions: []uint64{keyCount},
		WaitTimeoutMs: 1000, ReservedResponseSize: limits.MaxMessageSize,
	}
	process, err := procfs.NewProc(node.PID)
	require.NoError(t, err)
	readResponse := func(method string, request, response any) {
		stream, err := connection.NewStream(harness.NewContext(t), &grpc.StreamDesc{}, method)
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(request))
		_, err = stream.Header()
		require.NoError(t, err)
		processStatus, err := process.NewStatus()
		require.NoError(t, err)
		require.Less(t, processStatus.RssAnon, uint64(memoryLimit), "anonymous memory during %s", method)
		require.NoError(t, stream.RecvMsg(response))
	}
	harness.WaitUntil(t, "the node returns every row", func() bool {
		var response querypb.GetResponse
		readResponse(querypb.Query_Get_FullMethodName, request, &response)
		return len(response.Rows) == keyCount
	})
	harness.WaitUntil(t, "the node returns every hit", func() bool {
		var response querypb.SearchResponse
		readResponse(querypb.Query_Search_FullMethodName, &querypb.SearchRequest{Selection: request.Selection, Vector: vector, TopK: keyCount, IncludeVector: true}, &response)
		return len(response.Hits) == keyCount
	})
	readResponse(querypb.Query_Scan_FullMethodName, &querypb.ScanRequest{Selection: request.Selection, Limit: keyCount, IncludeVector: true}, new(querypb.ScanResponse))
}

func TestQueryNodesThatACorruptSegmentMakesUnreadyServeOtherCollections(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	corrupt := cluster.CreateCollection(client.Collection{Name: "corrupt", ShardCount: 1, SealInterval: time.Hour})
	corrupt.InsertKeys(0, 100)
	corrupt.Flush()
	paths, err := filepath.Glob(filepath.Join(cluster.DataDirectory, "objects", "collections", "*", "0000", "seal-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	intact := cluster.CreateCollection(client.Collection{Name: "intact"})
	intact.InsertKeys(0, 100)
	intact.Flush()

	cluster.KillNodes("query")
	cluster.DeleteNodeData("query")
	flipMiddleBit(t, paths[0])
	cluster.StartNodes("query")
	intact.InsertKeys(100, 200)
	intact.VerifyHistory()
	for _, node := range cluster.SelectNodes("query") {
		waitForReadiness(t, cluster, node.Name, http.StatusServiceUnavailable)
	}

	flipMiddleBit(t, paths[0])
	for _, node := range cluster.SelectNodes("query") {
		waitForReadiness(t, cluster, node.Name, http.StatusOK)
	}
	corrupt.VerifyHistory()
}
