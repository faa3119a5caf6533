package test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestDeclaredStringsAscendByTheirBytesFromFeatureVersion6(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 1, QueryNodeCount: 3, GatewayCount: 1})
	holdEmptyClusterAtVersion(t, cluster, feature.Version5)
	_, err := cluster.Client.CreateCollection(t.Context(), client.Collection{
		Name: "photos", Dimension: 2, Metric: "l2", ShardCount: 4, AttributeTypes: map[string]string{"article": "string"},
	})
	require.NoError(t, err)
	// 10010101 to 10010131 are also the days of January 1001.
	var keys []string
	for _, row := range insertNumberedPhotos(t, cluster.Client, 40, func(index int) map[string]any {
		return map[string]any{"article": fmt.Sprint(10010095 + index)}
	}) {
		keys = append(keys, row.Key)
	}
	earlierOrder := slices.Concat(keys[:6], keys[37:], keys[6:37])
	api := newHTTPAPI(t, cluster)
	cursor := api.post("/photos/scan", `{"order_by": "article", "limit": 8, "consistency": "strong"}`, http.StatusOK).fields["next_cursor"]

	holdEmptyClusterAtVersion(t, cluster, feature.Version6)
	harness.WaitUntil(t, "a new scan ascends by bytes", func() bool {
		actual, _ := scanKeysInOrder(t, cluster.Client, client.ScanQuery{OrderBy: "article", Limit: 3})
		require.Contains(t, [][]string{earlierOrder, keys}, actual)
		return slices.Equal(keys, actual)
	})
	actual, _ := scanKeysInOrder(t, cluster.Client, client.ScanQuery{OrderBy: "article", Descending: true, Limit: 7})
	slices.Reverse(actual)
	require.Equal(t, keys, actual)

	var remainingKeys []string
	for _, row := range api.post("/photos/scan", fmt.Sprintf(`{"order_by": "article", "cursor": %q}`, cursor), http.StatusOK).fields["rows"].([]any) {
		remainingKeys = append(remainingKeys, row.(map[string]any)["key"].(string))
	}
	require.Equal(t, earlierOrder[8:], remainingKeys, "a scan keeps the order of its first page")
}
