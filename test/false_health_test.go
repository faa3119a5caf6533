package test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestGatewayThatReachesNoLogOrQueryNodeIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1, GatewayCount: 2})
	cluster.PartitionNodes("gateway-0", "log")
	cluster.PartitionNodes("gateway-0", "query")
	metaCluster{cluster, t}.waitForLogMessage("gateway-0", "reporting NOT_SERVING")
	expectLastingReadiness(t, cluster, "gateway-0")
}

// expectLastingReadiness marks as an expected failure that the node fails /readyz for a whole second. The node must
// have noticed its fault, so that a short timeout suffices.
func expectLastingReadiness(t *testing.T, cluster *harness.Cluster, nodeName string) {
	t.Helper()
	expectNoRecovery(t, 3*time.Second, func(context.Context) error {
		for range 10 {
			if isNodeReady(t, cluster, nodeName) {
				return fmt.Errorf("%s passes /readyz", nodeName)
			}
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	cluster.ClearFaults()
}

func TestQueryNodeWithOnlyStaleShardsIsNotReadyBesideAFreshReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 1})
	// The shard stays idle, so that the node learns of no later position.
	cluster.CreateCollection(client.Collection{ShardCount: 1})
	// A query node reports a stale shard as loading for 5 s after it has attached the shard.
	time.Sleep(6 * time.Second)
	cluster.PartitionNodes("query-0", "log")
	harness.WaitUntil(t, "the status reports the stale replica", func() bool {
		output, _ := cluster.RunCommand("status") // An error leaves the output empty.
		return strings.Contains(output, "do not stop another query node")
	})
	expectLastingReadiness(t, cluster, "query-0")
}

func TestFailureAlertCountsHTTPCallsThatEndAtTheCallersTimeout(t *testing.T) {
	t.Parallel()
	const errorMetric = "veclog_gateway_request_errors_total"
	rules, err := os.ReadFile("../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	match := regexp.MustCompile(`alert: VeclogRequestsFailing\s+expr: .*` + errorMetric + `\{code=~"([^"]+)"\}`).FindSubmatch(rules)
	require.NotNil(t, match, "the rule does not select %s by code", errorMetric)
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1}).InsertKeys(0, 10)
	cluster.AddFaults("query", faults.Rule{Point: scheduler.FaultReadStep, Action: faults.Hang})

	caller := http.Client{Timeout: 3 * time.Second, Transport: harness.HTTPClient.Transport}
	searchURL := "http://" + cluster.GetHTTPAddresses()[0] + "/v1/collections/test/search"
	response, err := caller.Post(searchURL, "application/json", strings.NewReader(`{"vector": [1]}`))
	if err == nil {
		response.Body.Close()
		require.NotEqual(t, http.StatusOK, response.StatusCode)
	}
	var recordedCode string
	seriesPattern := regexp.MustCompile(errorMetric + `\{code="(\w+)",[^}]*method="Search"[^}]*\} [1-9]`)
	harness.WaitUntil(t, "the gateway has counted the failed search", func() bool {
		response, err := harness.HTTPClient.Get("http://" + cluster.SelectNodes("gateway")[0].AdminAddress + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		if series := seriesPattern.FindSubmatch(metrics); series != nil {
			recordedCode = string(series[1])
		}
		return recordedCode != ""
	})
	cluster.ClearFaults()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Regexp(t, "^("+string(match[1])+")$", recordedCode) })
}
