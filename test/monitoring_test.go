package test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestAlertRulesUseExportedMetricsAndHaveRunbooks(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile("../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	manual, err := os.ReadFile("../docs/monitoring.md")
	require.NoError(t, err)
	ruleTests, err := os.ReadFile("../deploy/prometheus/alerts_test.yml")
	require.NoError(t, err)
	for _, alert := range regexp.MustCompile(`Veclog\w+`).FindAllString(string(rules), -1) {
		require.Contains(t, string(ruleTests), "- alertname: "+alert+"\n", "no test makes the alert fire")
		require.Contains(t, string(manual), "### "+alert+"\n")
	}

	cluster := harness.StartCluster(t, singleNodeRoles)
	// Counters with labels appear with their first increment.
	_, err = cluster.Client.DescribeCollection(t.Context(), "missing")
	require.ErrorIs(t, err, client.ErrNotFound)
	cluster.AddFaults("flush", faults.Rule{Point: "objectstore.put", Action: faults.Fail})
	cluster.CreateCollection(client.Collection{}).InsertKeys(0, 1)
	harness.WaitUntil(t, "an upload fails", func() bool { return strings.Contains(scrapeAllNodes(t, cluster), "veclog_flush_failures_total") })

	// This cluster has no certificates.
	exported := scrapeAllNodes(t, cluster) + "veclog_certificate_expiry_timestamp_seconds"
	for _, name := range regexp.MustCompile(`veclog_\w+`).FindAllString(string(rules)+string(manual), -1) {
		assert.True(t, regexp.MustCompile(`\b`+name+`\b`).MatchString(exported), "no node exports %s", name)
	}
}

func scrapeAllNodes(t *testing.T, cluster *harness.Cluster) string {
	t.Helper()
	var metrics strings.Builder
	for _, node := range cluster.Nodes() {
		response, err := http.Get("http://" + node.AdminAddress + "/metrics")
		require.NoError(t, err)
		_, err = io.Copy(&metrics, response.Body)
		response.Body.Close()
		require.NoError(t, err)
	}
	return metrics.String()
}

func TestMetricsHaveVersionsAndOnlyExistingCollections(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, singleNodeRoles), harness.NewContext(t)
	status, err := cluster.Client.GetStatus(ctx)
	require.NoError(t, err)
	version := status.Nodes[0].Version
	require.NotEmpty(t, version)
	require.Equal(t, len(status.Nodes), strings.Count(scrapeAllNodes(t, cluster), `veclog_build_info{version="`+version+`"} 1`))
	waitForOutput(t, cluster, version+"\n", len(status.Nodes), "status")

	createSmallCollection(t, cluster.Client, "photos", 1)
	setAlias(t, cluster.Client, "current", "photos")
	insertRows(t, cluster.Client, "current", client.Row{Key: "a", Vector: []float32{1}}, client.Row{Key: "b", Vector: []float32{2}})
	_, err = cluster.Client.Delete(ctx, "photos", []string{"a"})
	require.NoError(t, err)
	_, err = cluster.Client.Insert(ctx, "photos", []client.Row{{Key: "c", Vector: []float32{1, 2}}})
	require.Error(t, err)
	_, err = cluster.Client.Count(ctx, "missing")
	require.ErrorIs(t, err, client.ErrNotFound)
	metrics := scrapeAllNodes(t, cluster)
	for _, series := range []string{
		`rows_total{collection="photos",method="Insert",outcome="acknowledged"} 2`,
		`rows_total{collection="photos",method="Delete",outcome="acknowledged"} 1`,
		`request_duration_seconds_count{collection="photos",method="Delete"} 1`,
		`request_errors_total{code="InvalidArgument",collection="photos",method="Insert"} 1`,
		`request_errors_total{code="NotFound",collection="",method="Count"} 1`,
	} {
		require.Contains(t, metrics, "\nveclog_gateway_"+series+"\n")
	}
	require.NotRegexp(t, `collection="(current|missing)"`, metrics)

	require.NoError(t, cluster.Client.DeleteAlias(ctx, "current"))
	require.NoError(t, cluster.Client.DropCollection(ctx, "photos"))
	require.NotRegexp(t, `veclog_gateway_.*photos`, scrapeAllNodes(t, cluster))
}
