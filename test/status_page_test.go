package test

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const markupText = "<b>x</b>"

var singleNodeRoles = devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, FlushNodeCount: 1}

func getPageURL(cluster *harness.Cluster) string {
	return "http://" + cluster.GetHTTPAddresses()[0] + "/"
}

func TestBrowserShowsRatesAndFailures(t *testing.T) {
	cluster, page := startClusterAndBrowser(t, devcluster.Config{Zones: []string{markupText}})
	page.openPage(getPageURL(cluster))
	page.waitForText("#collections", "No collections")
	page.waitForElements("#nodes .up", len(cluster.Nodes()))
	version, err := harness.RunCommand(t, "--version")
	require.NoError(t, err)
	require.Contains(t, page.getText("#nodes tbody tr"), strings.Fields(version)[2])
	require.Contains(t, page.getText("#nodes"), markupText)

	collection := cluster.CreateCollection(client.Collection{})
	var insertsText string
	harness.WaitUntil(t, "deletes are shown", func() bool {
		collection.DeleteKeys(0, 10)
		insertsText = page.getText("#inserts")
		return strings.Contains(insertsText, "rows/s deleted")
	})
	require.Contains(t, insertsText, " 0 rows/s Also")

	background := collection.StartLoad(sparseLoad)
	page.waitForText("#inserts", "^Inserts Working [1-9].* p99")
	page.waitForText("#searches", "^Searches Working [1-9].* p99")
	page.waitForText("#freshness", "^Freshness Fresh")
	page.waitForText("#health", "Healthy")
	page.waitForElements("#plot-memory .series[d*=L]", 5)
	background.StopAndVerify()

	harness.WaitUntil(t, "the invalid insert is shown", func() bool {
		_, err := cluster.Client.Insert(harness.NewContext(t), "test", []client.Row{{Key: markupText, Vector: []float32{1}}})
		require.Error(t, err)
		return strings.Contains(page.getText("#errors"), markupText)
	})
	page.waitForText("#errors", "Insert rejected test .* InvalidArgument: .*dimension is 1")

	cluster.KillNodes("query")
	page.waitForText("#searches", "^Searches Failing .* Not possible on 8 shards")
	page.waitForText("#collections tbody", "^test Failing 8 of 8 affected shard . unknown")
	page.waitForText("#freshness .value", "^unknown$")
	page.waitForText("#map-state", "Failing: 8$")
	page.waitForText("#health", "Failing")
	page.waitForElements("#problems li", 2)
	_, err = cluster.NewClient(client.Config{Timeout: time.Second}).Count(t.Context(), "test")
	require.Error(t, err)
	page.waitForText("#errors", "Count failed test")
	require.True(t, page.evaluateCondition(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`))
	cluster.KillNodes("gateway")
	page.waitForText("#health", "Disconnected")
}

func TestBrowserKeepsStallsAfterAReloadAndShowsGaps(t *testing.T) {
	config := singleNodeRoles
	config.ExtraFlags = map[string][]string{"log": {"--max-shard-backlog", "64KiB"}}
	cluster, page := startClusterAndBrowser(t, config)
	cluster.CreateCollection(client.Collection{ShardCount: 1, Dimension: 2, SealInterval: 200 * time.Millisecond})
	page.openPage(getPageURL(cluster))
	// requireAgeAfterReload reloads the page once an indicator shows 6 s.
	requireAgeAfterReload := func(selector string) {
		const longAgePattern = `^([6-9]|\d\d+)(\.\d+)? s$`
		page.waitForText(selector, longAgePattern)
		page.runActions(chromedp.Reload())
		require.Regexp(t, longAgePattern, page.waitForText(selector, " s$"))
	}

	cluster.AddFaults("flush", faults.Rule{Point: "flush.before_upload", Action: faults.Hang})
	body := `{"rows": [{"key": "a", "vector": [1, 2], "attributes": {"text": "` + strings.Repeat("x", 10_000) + `"}}]}`
	harness.WaitUntil(t, "the refusals are shown", func() bool {
		response, err := http.Post(getPageURL(cluster)+"v1/collections/test/insert", "application/json", strings.NewReader(body))
		require.NoError(t, err)
		response.Body.Close()
		return strings.Contains(page.getText("#inserts"), "calls/s refused")
	})
	page.waitForText("#inserts", "^Inserts Refused .* Not possible on 1 shard")
	page.waitForText("#errors", "Insert refused test .*max-shard-backlog")
	requireAgeAfterReload("#checkpoints .value")
	page.waitForText("#checkpoints", "Overdue")
	page.waitForElements("#problems li", 1)
	cluster.ClearFaults()

	cluster.KillNodes("log")
	page.waitForText("#checkpoints .value", "^unknown$")
	page.waitForElements("#plot-memory .series.blue[d*=L]", 1)
	cluster.PauseNodes("gateway")
	page.waitForText("#problems", `values on this page are \d+ s old`)
	cluster.ResumeNodes("gateway")
	page.waitForElements(`main:not(.outdated) #plot-memory .gap[d^=M]`, 1)
	harness.WaitUntil(t, "the line starts again after the gap", func() bool {
		return page.evaluateCondition(`/L.*M/.test(document.querySelector("#plot-memory .series.blue").getAttribute("d"))`)
	})
	requireAgeAfterReload("#freshness .value")
}

func TestBrowserFindsShardsAndKeysByKeyboardOnAPhone(t *testing.T) {
	const shardCount, key = 64, markupText + " &#é"
	cluster, page := startClusterAndBrowser(t, devcluster.Config{})
	createSmallCollection(t, cluster.Client, "album", 1)
	createSmallCollection(t, cluster.Client, "archive", 1)
	cluster.CreateCollection(client.Collection{Name: "photos", Dimension: 1, ShardCount: shardCount})
	insertRows(t, cluster.Client, "photos", client.Row{Key: key, Vector: []float32{1}})
	_, err := cluster.Client.CreateIndex(harness.NewContext(t), "photos", client.IndexOptions{})
	require.NoError(t, err)
	page.runActions(chromedp.EmulateViewport(360, 740))
	page.openPage(getPageURL(cluster))
	page.waitForText("#collections", "archive Healthy .* none photos Healthy .* untrained until 150.* rows$")

	harness.WaitUntil(t, "the Tab key reaches the collection's link", func() bool {
		page.runActions(chromedp.KeyEvent("\t"))
		return page.evaluateText("document.activeElement.innerText") == "photos"
	})
	// The drop moves the focused row up.
	require.NoError(t, cluster.Client.DropCollection(harness.NewContext(t), "album"))
	page.waitForElements("#collections tbody tr", 2)
	require.Equal(t, "photos", page.evaluateText("document.activeElement.innerText"))
	page.runActions(chromedp.KeyEvent("\r"))
	page.waitForText("#map-state", "Healthy: 64$")

	page.typeInto("#shard", strconv.Itoa(shardCount))
	page.waitForText("#shard-detail", "^There is no shard 64: .* 0 to 63")
	page.typeInto("#shard", "41")
	page.waitForText("#shard-detail", `^Shard 41 of photos Healthy .*(log-\d (leader|synced) log ){3}(query-\d fresh query applied .*){2}flush-\d flushed flush$`)
	// A lookup is a snapshot, in which the replicas may be stale.
	waitForLookup := func(key, verdict string) {
		harness.WaitUntil(t, "the lookup returns "+verdict, func() bool {
			page.typeInto("#key", key)
			return strings.HasPrefix(page.waitForText("#lookup", `"`+key+`"`), verdict)
		})
	}
	waitForLookup("missing", "Not found")
	waitForLookup(key, "Found")

	cluster.PauseNodes("log-1")
	page.runActions(chromedp.Reload())
	page.waitForText("#lookup", fmt.Sprintf(`"%s" .* Shard %d of photos`, key, shard.RouteKey(key, shardCount)))
	page.waitForText("#shard-detail", "^Shard 41 of photos Degraded .* log-1 down log")
	page.waitForText("#problems", "^warning: node log-1 does not answer.* 68 shards of 2 collections, [^:]*$")
	require.True(t, page.evaluateCondition(`document.documentElement.scrollWidth <= 360`))
	cluster.KillNodes("query")
	waitForLookup(key, "Unknown")
	cluster.ResumeNodes("log-1")
}

func TestBrowserPollsStaySmallAndRatesUseTheGatewaysClocks(t *testing.T) {
	cluster, page := startClusterAndBrowser(t, singleNodeRoles)
	cluster.CreateCollection(client.Collection{ShardCount: 1024}).InsertKeys(0, 2000)
	page.openPage(getPageURL(cluster) + "#collection=test&shard=1000")
	page.waitForText("#shard-detail", "^Shard 1000 of test")
	largestSize, err := strconv.Atoi(page.evaluateText(
		`Math.max(...performance.getEntriesByName(location.origin + "/v1/status").map((entry) => entry.encodedBodySize))`))
	require.NoError(t, err)
	require.Positive(t, largestSize)
	require.Less(t, largestSize, 6000)

	// The browser's clock is no input of a rate. gateway-1 has restarted, and gateway-2 has missed the second poll.
	require.Equal(t, "150,2", page.evaluateText(`import("./assets/rates.js").then(({Rates}) => {
		const buildGateway = ([uptime, count], index) => ({name: "gateway-" + index, counters: uptime && {uptime_seconds: uptime, calls: [
			{method: "Insert", collection: "a", acknowledged_row_count: String(count), errors: []},
			{method: "Delete", collection: "a", acknowledged_row_count: String(7 * count), errors: []},
		]}});
		const polls = [[[10, 1000], [50, 9000], [20, 0]], [[11, 1100], [51, 9100], [null]], [[14, 1400], [2, 10], [24, 200]]];
		const rates = new Rates(polls.map((gateways) => ({nodes: gateways.map(buildGateway)})));
		return [rates.getRate({method: "Insert", field: "acknowledged_row_count"}), rates.gatewayCount];
	})`))
}

func TestBrowserAsksForAnAPIKey(t *testing.T) {
	prepareBrowserTest(t)
	cluster := startSecureCluster(t)
	address := cluster.GetHTTPAddresses()[0]
	connection, err := tls.Dial("tcp", address, cluster.tlsConfig)
	require.NoError(t, err)
	keyHash := sha256.Sum256(connection.ConnectionState().PeerCertificates[0].RawSubjectPublicKeyInfo)
	connection.Close()
	scopedKey, err := harness.RunCommand(t, "credentials", "--output-dir", string(cluster.bundle), "--add-key", "read", "--collections", "own")
	require.NoError(t, err)
	cluster.CreateCollection(client.Collection{Name: "own"})

	page := startBrowser(t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(keyHash[:])))
	page.openPage("https://" + address + "/#collection=own&shard=1&key=a")
	page.waitForElements("#login:not([hidden])", 1)
	require.Equal(t, "api-key", page.evaluateText("document.activeElement.id"))
	require.Regexp(t, "^veclog Signed out Sign in This cluster requires an API key[^:]*$", page.getText("body"))
	page.typeInto("#api-key", "wrong")
	page.waitForText("#login:not([hidden]) #login-error", "^The API key is not valid")
	// The gateway rereads its keys periodically.
	harness.WaitUntil(t, "the scoped key is denied", func() bool {
		page.typeInto("#api-key", strings.TrimSpace(scopedKey))
		return strings.Contains(page.waitForText("#login:not([hidden]) #login-error", "."), `is limited to ["own"]`)
	})

	page.typeInto("#api-key", cluster.keys[security.Read])
	page.waitForText("#shard-detail", "^Shard 1 of own")
	page.waitForText("#lookup", `"a" .* of own`)
	page.runActions(chromedp.Reload())
	page.waitForText("#health", "Healthy")
	page.evaluateText(`document.getElementById("sign-out").click()`)
	require.NotRegexp(t, `\bown\b|log-0`, page.evaluateText("document.body.outerHTML"))
	require.Empty(t, page.evaluateText(`document.getElementById("key").value`))
	page.runActions(chromedp.Reload())
	page.waitForElements("#login:not([hidden])", 1)
}

func TestBrowserNamesDeletesSlowNodesAndUnknownIndexes(t *testing.T) {
	config := singleNodeRoles
	config.ExtraFlags = map[string][]string{"query": {"--index-training-rows", "1000"}}
	cluster, page := startClusterAndBrowser(t, config)
	cluster.CreateCollection(client.Collection{ShardCount: 1, Dimension: 2}).InsertKeys(0, 2000)
	_, err := cluster.Client.CreateIndex(harness.NewContext(t), "test", client.IndexOptions{})
	require.NoError(t, err)
	insertRows(t, cluster.Client, "test", client.Row{Key: "withdrawn", Vector: []float32{1, 1}})
	_, err = cluster.Client.Delete(harness.NewContext(t), "test", []string{"withdrawn"})
	require.NoError(t, err)

	page.runActions(chromedp.EmulateViewport(360, 740))
	page.openPage(getPageURL(cluster) + "#collection=test&shard=0&key=withdrawn")
	page.waitForText("#shard-detail", "^Shard 0 of test")
	require.True(t, page.evaluateCondition(`scrollY > 0 && document.getElementById("shard-detail").getBoundingClientRect().top < innerHeight`))
	waitForDelete := func() {
		harness.WaitUntil(t, "the lookup shows the delete", func() bool {
			page.runActions(chromedp.Reload())
			return strings.HasPrefix(page.waitForText("#lookup", `"withdrawn"`), "Deleted")
		})
	}
	waitForDelete()
	_, err = cluster.Client.Flush(harness.NewContext(t), "test")
	require.NoError(t, err)
	page.waitForText("#shard-detail", "flush-0 flushed")
	waitForDelete()

	page.waitForText("#indexes", "^Indexes Ready")
	cluster.AddFaults("gateway", faults.Rule{Point: faults.NetworkSend, Subject: cluster.SelectNodes("flush-0")[0].Address, Action: faults.Delay, Delay: 1500 * time.Millisecond})
	page.waitForText("#nodes", "flush-0 slow")
	cluster.KillNodes("query")
	page.waitForText("#nodes", "query-0 down")
	page.waitForText("#indexes", "^Indexes Unknown")
}

func TestBrowserStaysHealthyWhenTheTargetRecallIsRaised(t *testing.T) {
	const dimension, rowCount, searchCount = 64, 4000, 200
	config := singleNodeRoles
	config.ExtraFlags = map[string][]string{"query": {"--index-training-rows", "1000"}, "gateway": {"--recall-cpu-share=1"}}
	cluster, page := startClusterAndBrowser(t, config)
	cluster.CreateCollection(client.Collection{ShardCount: 1, Dimension: dimension})
	rows, random := make([]client.Row, rowCount), rand.New(rand.NewPCG(1, 0))
	for index := range rows {
		rows[index] = client.Row{Key: fmt.Sprint(index), Vector: make([]float32, dimension)}
		for component := range dimension {
			rows[index].Vector[component] = float32(random.NormFloat64())
		}
	}
	insertRows(t, cluster.Client, "test", rows...)
	setTargetRecall := func(targetRecall float64) {
		_, err := cluster.Client.CreateIndex(harness.NewContext(t), "test", client.IndexOptions{TargetRecall: targetRecall})
		require.NoError(t, err)
	}
	setTargetRecall(0.1)
	page.openPage(getPageURL(cluster))
	page.waitForText("#indexes", "^Indexes Ready")
	for _, row := range rows[:searchCount] {
		_, err := cluster.Client.Search(harness.NewContext(t), "test", client.Query{Vector: row.Vector})
		require.NoError(t, err)
	}
	harness.WaitUntil(t, "the measured recall is below the next target", func() bool {
		index, err := cluster.Client.DescribeIndex(harness.NewContext(t), "test")
		require.NoError(t, err)
		return index.RecallByKind.Unfiltered.SampleCount >= searchCount/2 && index.RecallByKind.Unfiltered.Recall < 0.98
	})

	setTargetRecall(0.999)
	page.waitForText("#collections", `test Healthy .*\(target 0\.999\)`)
	require.Regexp(t, "^Healthy", page.getText("#health"))
	require.Regexp(t, "^Indexes Ready", page.getText("#indexes"))
}

func TestBrowserShowsNoFailureWhileALargeCollectionStarts(t *testing.T) {
	cluster, page := startClusterAndBrowser(t, singleNodeRoles)
	page.openPage(getPageURL(cluster))
	page.waitForText("#health", "^Healthy")
	// The partition keeps the shards from starting, and is the fault that a busy node would report.
	cluster.PartitionNodes("query-0", "log-0")
	created := make(chan error, 1)
	ctx := harness.NewContext(t)
	go func() {
		_, err := cluster.Client.CreateCollection(ctx, client.Collection{Name: "large", Dimension: 2, Metric: client.L2, ShardCount: 4096})
		created <- err
	}()
	page.waitForText("body", "Degraded .*no working link.* large Healthy")
	require.Empty(t, created)
	cluster.ClearFaults()
	require.NoError(t, <-created)
	page.waitForText("#health", "^Healthy")
}
