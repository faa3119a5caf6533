package test

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// waitForProblems waits until the problems match patterns one to one. Each is matched as "SEVERITY FIRST-NODE: TEXT".
func waitForProblems(t *testing.T, cluster *harness.Cluster, patterns ...string) {
	t.Helper()
	var status *veclogv1.GetStatusResponse
	defer func() { t.Log(strings.Join(status.GetProblems(), "\n")) }()
	harness.WaitUntil(t, "the problems match "+strings.Join(patterns, ", "), func() bool {
		var err error
		status, err = cluster.Client.GetStatus(harness.NewContext(t))
		require.NoError(t, err)
		require.Len(t, status.Problems, len(status.ProblemDetails))
		for index, problem := range status.ProblemDetails {
			text := problem.Severity + " " + append(problem.Nodes, "")[0] + ": " + status.Problems[index]
			if index >= len(patterns) || !regexp.MustCompile(patterns[index]).MatchString(text) {
				return false
			}
		}
		return len(status.Problems) == len(patterns)
	})
}

func waitForReadiness(t *testing.T, cluster *harness.Cluster, nodeName string, expectedStatus int) {
	t.Helper()
	harness.WaitUntil(t, "/readyz of "+nodeName+" is "+http.StatusText(expectedStatus), func() bool {
		response, err := http.Get("http://" + cluster.SelectNodes(nodeName)[0].AdminAddress + "/readyz")
		require.NoError(t, err)
		response.Body.Close()
		return response.StatusCode == expectedStatus
	})
}

func TestHungLogDiskIsOneProblemAndFailsReadiness(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{})
	waitForProblems(t, cluster)
	checkNode := func(name string) {
		cluster.AddFaults(name, faults.Rule{Point: wal.FaultPointSync, Action: faults.Hang})
		waitForReadiness(t, cluster, name, http.StatusServiceUnavailable)
		waitForProblems(t, cluster, "^warning "+name+": .*hung disk.*8 shards of collection test, writes continue on 2 of 3 replicas; do not stop another log node$")
		cluster.ClearFaults()
		waitForProblems(t, cluster)
		waitForReadiness(t, cluster, name, http.StatusOK)
	}
	checkNode("log-0")
	background := collection.StartLoad(sparseLoad)
	checkNode("log-1")
	background.StopAndVerify()
}

func TestBrokenLinksAndStoppedNodesAreOneProblemEach(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	cluster.CreateCollection(client.Collection{}).InsertKeys(0, 20)
	cluster.PartitionNodes("log-2", "log-0")
	cluster.PartitionNodes("log-2", "log-1")
	waitForProblems(t, cluster, "^warning log-2: .*no working link with log-0, log-1.*2 of 3 replicas")
	waitForReadiness(t, cluster, "log-2", http.StatusServiceUnavailable)
	waitForReadiness(t, cluster, "log-0", http.StatusOK)
	cluster.ClearFaults()
	waitForProblems(t, cluster)
	waitForReadiness(t, cluster, "log-2", http.StatusOK)

	cluster.KillNodes("log-0", "log-1")
	waitForProblems(t, cluster, "^critical log-0: .*writes fail.*reads fail", "^critical log-1: ")
	require.Regexp(t, `test +8 +unknown +unknown +unknown\n`, waitForOutput(t, cluster, "Problem: [critical]", 2, "status"))
	require.Regexp(t, `Head +unknown\n`, waitForOutput(t, cluster, "Head", 1, "explain", "test", "a"))
	cluster.StartNodes()
	waitForProblems(t, cluster)
}

func TestFailingUploadsAreOneProblem(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{FlushNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1, SealInterval: 200 * time.Millisecond})
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: ".arrow", Action: faults.Fail})
	collection.InsertKeys(0, 20)
	waitForProblems(t, cluster, "^critical flush-0: .*upload.*new rows do not reach the object store")
	cluster.ClearFaults()
	waitForProblems(t, cluster)
}

func TestRefusedInsertsAreAProblemWithoutFurtherTraffic(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{"log": {"--max-shard-backlog", "64KiB"}}})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1, Dimension: 2, SealInterval: manualSealInterval})
	// The log would otherwise reduce the backlog by requesting a seal.
	cluster.AddFaults("flush", faults.Rule{Point: "flush.before_upload", Action: faults.Hang})
	body := `{"rows": [{"key": "a", "vector": [1, 2], "attributes": {"text": "` + strings.Repeat("x", 10_000) + `"}}]}`
	harness.WaitUntil(t, "an insert is refused", func() bool {
		response, err := http.Post("http://"+cluster.GetHTTPAddresses()[0]+"/v1/collections/test/insert", "application/json", strings.NewReader(body))
		require.NoError(t, err)
		response.Body.Close()
		return response.StatusCode == http.StatusTooManyRequests
	})
	waitForProblems(t, cluster, `^critical log-\d: inserts are refused: .*max-shard-backlog.*clients retry them$`)
	cluster.ClearFaults()
	collection.Flush()
	waitForProblems(t, cluster)
}

func TestFailedCallsAreAProblem(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1})
	cluster.CreateCollection(client.Collection{})
	cluster.KillNodes("query")
	_, err := cluster.NewClient(client.Config{Timeout: time.Second}).Count(t.Context(), "test")
	require.Error(t, err)
	waitForProblems(t, cluster, `^critical query-0: .*reads fail.*Count calls failed`)
	require.Regexp(t, `test +8 +unknown +0 +unknown\n`, waitForOutput(t, cluster, "Problem:", 1, "status"))
}

func TestIndexThatCannotBeBuiltIsAProblem(t *testing.T) {
	d := startIndexDriver(t, buildIndexConfig(1), client.Collection{ShardCount: 2})
	d.cluster.AddFaults("query", faults.Rule{Point: objectstore.FaultGet, Subject: "/index/", Action: faults.Fail})
	d.InsertKeys(0, 2*trainingRowCount)
	waitForProblems(t, d.cluster, "^warning query-0: .*cannot build the index of collection test: .*injected fault.*slower$")
	d.cluster.ClearFaults()
	waitForProblems(t, d.cluster)
}
