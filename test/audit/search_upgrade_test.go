package audit

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// Three query nodes without mirrors all answer each search, and follow each other's probe sets.
func TestSearchesDuringARollingUpgrade(t *testing.T) {
	runForEachRelease(t, testSearchesDuringARollingUpgrade)
}

func testSearchesDuringARollingUpgrade(t *testing.T, release, previousBinary string) {
	t.Setenv("VECLOG_INDEX_TRAINING_ROWS", "20000")
	t.Setenv("VECLOG_QUERY_REPLICAS", "1")
	cluster := startClusterOfBinary(t, previousBinary, "--query-nodes", "3", "--gateways", "2")
	var gateways []*client.Client
	for _, address := range cluster.getGatewayFlags("--grpc-address") {
		api, err := client.New(client.Config{Addresses: []string{address}, Timeout: recoveryTimeout})
		require.NoError(t, err)
		defer api.Close()
		gateways = append(gateways, api)
	}
	require.Len(t, gateways, 2)
	generator := synthetic.New(1, indexedDimension)
	createIndexedCollection(t, gateways[0], generator)

	// Each page comes from the other gateway, and each stage continues the pages of the previous one.
	query, returnedKeys := client.Query{Vector: buildSyntheticVector(generator.FillQuery, 0), TopK: 10, TargetRecall: 0.5}, map[string]bool{}
	readPages := func(stage string) {
		for _, api := range []*client.Client{gateways[0], gateways[1], gateways[0]} {
			page, err := api.Search(t.Context(), indexedName, query)
			require.NoError(t, err, stage)
			for _, hit := range page.Hits {
				returnedKeys[hit.Key] = true
			}
			query.Offset, query.PageToken = query.Offset+query.TopK, page.NextPageToken
			require.Len(t, returnedKeys, query.Offset, stage)
		}
	}
	requireIndexedResults(t, gateways[0], generator, "before the upgrade")
	readPages("before the upgrade")
	// With one node of each role upgraded first, gateways and query nodes of both releases call each other.
	queryNodes, gatewayNodes, isUpgraded := cluster.getNodes("query"), cluster.getNodes("gateway"), map[string]bool{}
	for _, node := range slices.Concat(queryNodes[:1], gatewayNodes[:1], queryNodes[1:], gatewayNodes[1:], cluster.getNodes("meta"), cluster.getNodes("log"), cluster.getNodes("flush")) {
		node.Command[0], isUpgraded[node.Name] = harness.GetBinary(t), true
		require.NoError(t, errors.Join(node.stopProcess(syscall.SIGTERM), node.startProcess(), node.waitUntilReady()))
		for _, api := range gateways {
			requireIndexedResults(t, api, generator, node.Name)
			_, err := api.Search(t.Context(), indexedName, client.Query{Vector: query.Vector, Offset: 10})
			require.ErrorIs(t, err, client.ErrInvalidArgument, node.Name)
			require.ErrorContains(t, err, "send the next_page_token of the previous page as page_token, or set exact", node.Name)
		}
		readPages(node.Name)
		if isUpgraded[gatewayNodes[0].Name] {
			result, err := gateways[0].Search(t.Context(), indexedName, client.Query{Vector: query.Vector, Profile: true})
			require.NoError(t, err)
			require.GreaterOrEqual(t, len(result.Profile), len(queryNodes))
			for _, call := range result.Profile {
				reportsMethod := isUpgraded[call.Node] || release != "362a797c"
				require.Equal(t, call.Outcome == "answered" && reportsMethod, call.Method != "", "%+v", call)
			}
		}
	}
	for _, api := range gateways {
		require.NoError(t, waitForLatestVersion(t, api))
	}
	readPages("after the upgrade")
	query.Vector[0]++
	_, err := gateways[1].Search(t.Context(), indexedName, query)
	require.ErrorContains(t, err, "the token belongs to another query")
}
