package test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/devcluster"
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
	requireRefusalsUntil := func(disconnect func() error) {
		harness.WaitUntil(t, "the response is unsent", func() bool {
			_, err := cluster.Client.Get(t.Context(), "large", keys[:500], client.WithoutRetries())
			return errors.Is(err, client.ErrOverloaded)
		})
		require.Len(t, getRows(t, cluster.Client, "large", keys[0]), 1)
		require.NoError(t, disconnect())
		require.Len(t, getRows(t, cluster.Client, "large", keys[:500]...), 500)
	}

	response, err := http.Post("http://"+gateway.HTTPAddress+"/v1/collections/large/search", "", strings.NewReader(`{"vector": [0], "top_k": 2000, "consistency": "strong"}`))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	requireRefusalsUntil(response.Body.Close)

	connection, err := grpc.NewClient(gateway.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<20))
	require.NoError(t, err)
	stream, err := connection.NewStream(t.Context(), &grpc.StreamDesc{}, veclogv1.Veclog_Get_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(&veclogv1.GetRequest{Collection: "large", Keys: keys}))
	_, err = stream.Header()
	require.NoError(t, err)
	requireRefusalsUntil(connection.Close)
}
