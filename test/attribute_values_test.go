package test

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestAttributeValuesThroughBothTransports(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, Metric: client.L2, ShardCount: 2, SealInterval: manualSealInterval})
	postText := func(call, body string) string {
		response, err := harness.HTTPClient.Post(
			fmt.Sprintf("http://%s/v1/collections/%s/%s", cluster.GetHTTPAddresses()[0], collection.Name, call), "application/json", strings.NewReader(body))
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, "%s", content)
		return string(content)
	}
	postText("insert", `{"rows": [{"key": "http", "vector": [1], "attributes": {"id": 9007199254740993, "owner": null,
		"embargo": "2026-01-01T07:00:00-08:00", "camera": {"make": "Leica", "serials": [4, null, 18446744073709551615]}}}]}`)
	_, err := cluster.Client.Insert(t.Context(), collection.Name, []client.Row{{Key: "grpc", Vector: []float32{2}, Attributes: map[string]any{
		"id": 1 << 53, "owner": "a", "embargo": time.Date(2026, 1, 1, 13, 0, 0, 0, time.FixedZone("", 2*3600)), "ratio": float32(0.7),
		"camera": map[string]any{"serials": []int64{math.MinInt64}},
	}}})
	require.NoError(t, err)

	ids := make([]string, 10_000)
	for index := range ids {
		ids[index] = fmt.Sprintf(`"00000000-0000-0000-0000-%012d"`, index)
	}
	verifyReads := func() {
		for filter, expected := range map[string]string{
			`attributes.id == 9007199254740993`:                    "http",
			`attributes.id < 9007199254740993`:                     "grpc",
			`attributes.embargo <= "2026-01-01T12:00:00Z"`:         "grpc",
			`attributes.embargo == timestamp("2026-01-01T15:00")`:  "http",
			`attributes.camera.make == "Leica"`:                    "http",
			`18446744073709551615u in attributes.camera.serials`:   "http",
			`attributes.camera.serials.exists(serial, serial < 0)`: "grpc",
			`attributes.camera.serials[1] == null`:                 "http",
			`!has(attributes.owner)`:                               "http",
			`attributes.ratio >= 0.7`:                              "grpc",
			`key.matches("^h")`:                                    "http",
			`key in [` + strings.Join(ids, ", ") + `, "grpc"]`:     "grpc",
		} {
			hits := searchHits(t, cluster.Client, collection.Name, client.Query{Vector: []float32{0}, Filter: filter}, client.WithStrongConsistency())
			require.Len(t, hits, 1, "%.80s", filter)
			require.Equal(t, expected, hits[0].Key, "%.80s", filter)
		}
		expected := map[string]any{
			"id": int64(1<<53 + 1), "embargo": "2026-01-01T07:00:00-08:00",
			"camera": map[string]any{"make": "Leica", "serials": []any{4.0, nil, uint64(math.MaxUint64)}},
		}
		require.Equal(t, expected, getRows(t, cluster.Client, collection.Name, "http")[0].Attributes)
		require.Equal(t, expected, searchHits(t, cluster.Client, collection.Name, client.Query{Key: "http"})[0].Attributes)

		const expectedJSON = `"attributes":{"camera":{"serials":[-9223372036854775808]},"embargo":"2026-01-01T11:00:00.000000000Z",` +
			`"id":9007199254740992,"owner":"a","ratio":0.7}}`
		require.Contains(t, postText("get", `{"keys": ["grpc"]}`), expectedJSON)
		require.Contains(t, postText("search", `{"key": "grpc"}`), expectedJSON)
	}
	verifyReads()
	collection.Flush()
	cluster.KillNodes("query")
	cluster.DeleteNodeData("query")
	cluster.StartNodes()
	verifyReads()
}

func TestNullListElementsAreRefusedUntilTheUpgradeCompletes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	holdEmptyClusterAtVersion(t, cluster, feature.Version4)
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1, AttributeTypes: map[string]string{"shop.prices": "list<integer>", "shop.name": "string"}})
	requireCommand(t, cluster, "insert", "test", "a", "--vector", "1", "--attributes", `{"shop": {"prices": [1], "name": null}}`)
	const values = `{"shop.prices": [1, null, 3]}`
	writes := [][]string{
		{"insert", "test", "b", "--vector", "1", "--attributes", values},
		{"insert", "test", "c", "--vector", "1", "--attributes", values, "--condition", "null in new.shop.prices"},
		{"update", "test", "a", "--set", values},
	}
	for _, arguments := range writes {
		_, err := cluster.RunCommand(arguments...)
		require.ErrorContains(t, err, "rows[0]: a list has a null element, which requires feature version 5")
	}
	rows := getRows(t, cluster.Client, "test", "a", "b", "c")
	require.Len(t, rows, 1)
	require.Equal(t, map[string]any{"shop": map[string]any{"prices": []any{1.0}}}, rows[0].Attributes)

	metadata, _ := cluster.OpenMetadata()
	metadata.RegisterNode(t.Context(), &metapb.Node{Name: "old", FeatureVersion: uint32(feature.Latest)})
	harness.WaitUntil(t, "the feature version rises", func() bool {
		status, err := cluster.Client.GetStatus(t.Context())
		return err == nil && status.FeatureVersion == uint32(feature.Latest)
	})
	for _, arguments := range writes {
		requireCommand(t, cluster, arguments...)
	}
	// An update of another attribute decodes and encodes the stored list.
	requireCommand(t, cluster, "update", "test", "a", "b", "c", "--set", `{"shop.name": "n"}`, "--condition", "attributes.shop.prices[2] == 3")
	output, err := cluster.RunCommand("get", "test", "a", "b", "c", "--consistency", "strong")
	require.NoError(t, err)
	require.Equal(t, 3, strings.Count(output, `{"shop":{"name":"n","prices":[1,null,3]}}`), output)
}
