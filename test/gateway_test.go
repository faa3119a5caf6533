package test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const largeAttributeSize = 16_000

func buildLargeRows(rowCount int) (rows []client.Row, keys []string) {
	for index := range rowCount {
		keys = append(keys, fmt.Sprint(index))
		rows = append(rows, client.Row{Key: keys[index], Vector: []float32{1}, Attributes: map[string]any{"text": strings.Repeat("a", largeAttributeSize)}})
	}
	return rows, keys
}

func TestReadReservesMemoryForLargeRows(t *testing.T) {
	t.Parallel()
	const rowCount = 500
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 1})
	rows, keys := buildLargeRows(rowCount)
	for name, readRows := range map[string]func() (int, error){
		"get": func() (int, error) {
			result, err := cluster.Client.Get(t.Context(), "get", keys)
			return len(result.Rows), err
		},
		"search": func() (int, error) {
			result, err := cluster.Client.Search(t.Context(), "search", client.Query{Vector: []float32{0}, TopK: rowCount})
			return len(result.Hits), err
		},
	} {
		cluster.CreateCollection(client.Collection{Name: name, Dimension: 1})
		insertRows(t, cluster.Client, name, rows...)
		count, err := readRows()
		require.NoError(t, err)
		require.Equal(t, rowCount, count)

		cluster.PauseNodes("query")
		result := make(chan error, 1)
		go func() {
			_, err := readRows()
			result <- err
		}()
		harness.WaitUntil(t, "the waiting read has reserved half of its rows' bytes", func() bool {
			return cluster.SumMetric("gateway", "veclog_gateway_in_flight_bytes") >= rowCount*largeAttributeSize/2
		})
		cluster.ResumeNodes("query")
		require.NoError(t, <-result)
	}
}

func TestUnreadResponsesAreLimited(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"gateway": {"--max-in-flight-bytes", "16MiB"}}})
	gateway := cluster.SelectNodes("gateway")[0]
	rows, keys := buildLargeRows(2000)
	cluster.CreateCollection(client.Collection{Name: "large", Dimension: 1})
	insertRows(t, cluster.Client, "large", rows...)
	query := client.Query{Vector: []float32{0}, TopK: len(keys)}
	// Only a second read that is too large for the limit, and of the same class, waits for the unread one.
	requireRefusalsUntil := func(disconnect func() error, repeatRead func(...client.ReadOption) error) {
		require.ErrorIs(t, repeatRead(client.WithoutRetries()), client.ErrOverloaded)
		_, err := cluster.Client.Get(t.Context(), "large", keys[:100], client.WithoutRetries())
		require.NoError(t, err)
		_, err = cluster.Client.Search(t.Context(), "large", client.Query{Vector: query.Vector, TopK: 100}, client.WithoutRetries())
		require.NoError(t, err)
		require.NoError(t, disconnect())
		require.NoError(t, repeatRead())
	}

	response, err := http.Post("http://"+gateway.HTTPAddress+"/v1/collections/large/search", "", strings.NewReader(`{"vector": [0], "top_k": 2000, "consistency": "strong"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	requireRefusalsUntil(response.Body.Close, func(options ...client.ReadOption) error {
		_, err := cluster.Client.Search(t.Context(), "large", query, options...)
		return err
	})

	connection, err := grpc.NewClient(gateway.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<20))
	require.NoError(t, err)
	stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, veclogv1.Veclog_Get_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(&veclogv1.GetRequest{Collection: "large", Keys: keys}))
	_, err = stream.Header()
	require.NoError(t, err)
	requireRefusalsUntil(connection.Close, func(options ...client.ReadOption) error {
		_, err := cluster.Client.Get(t.Context(), "large", keys, options...)
		return err
	})
}

func TestConcurrentLargeSearchesAreRefusedOnlyBeforeTheyRun(t *testing.T) {
	t.Parallel()
	// The gateway admits about eight such searches at a time, and a query node has memory for the response of one.
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ExtraFlags: map[string][]string{
		"gateway": {"--max-in-flight-bytes", "64MiB"}, "query": {"--memory-limit", "512MiB"},
	}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 4})
	const rowCount = 5000
	collection.InsertKeys(0, rowCount)
	var servedCount atomic.Int64
	var searchers sync.WaitGroup
	for range 32 {
		searchers.Go(func() {
			for servedCount.Load() < 40 && !t.Failed() {
				result, err := cluster.Client.Search(t.Context(), collection.Name, client.Query{Vector: make([]float32, 8), TopK: limits.MaxTopK}, client.WithoutRetries())
				if err == nil {
					assert.NotEmpty(t, result.Hits)
					servedCount.Add(1)
				} else if assert.ErrorContains(t, err, "--max-in-flight-bytes") {
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	searchers.Wait()
	require.Zero(t, cluster.SumMetric("query", "veclog_query_refused_reads_total"))
}
