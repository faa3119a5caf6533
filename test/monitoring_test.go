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
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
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

	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1})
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
