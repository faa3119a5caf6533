package test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// reboundHost is the only name that the test browser resolves. Its address is 127.0.0.1.
const reboundHost = "rebound.test"

type browser struct {
	t   *testing.T
	ctx context.Context
}

// startClusterAndBrowser skips the test unless VECLOG_TEST_CHROMIUM names a Chromium executable.
func startClusterAndBrowser(t *testing.T, config devcluster.Config) (*harness.Cluster, browser) {
	executable := os.Getenv("VECLOG_TEST_CHROMIUM")
	if executable == "" {
		t.Skip("VECLOG_TEST_CHROMIUM is not set")
	}
	t.Parallel()
	cluster := harness.StartCluster(t, config)
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(executable), chromedp.DisableGPU, chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP "+reboundHost+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopProcess := chromedp.NewExecAllocator(harness.NewContext(t), options...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return cluster, browser{t, ctx}
}

func (b browser) openPage(pageURL string) {
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Navigate(pageURL)))
}

func (b browser) evaluateCondition(expression string) bool {
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression, chromedp.EvalAwaitPromise))
	require.NoError(b.t, err, expression)
	return result
}

func (b browser) waitForElements(selector string, expectedCount int) {
	expression := fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, expectedCount)
	harness.WaitUntil(b.t, expression, func() bool { return b.evaluateCondition(expression) })
}

func (b browser) waitForText(selector, pattern string) {
	expression := fmt.Sprintf("new RegExp(%q).test(document.querySelector(%q)?.textContent)", pattern, selector)
	harness.WaitUntil(b.t, expression, func() bool { return b.evaluateCondition(expression) })
}

func TestBrowserShowsLiveStatus(t *testing.T) {
	const markupZone = "<b>zone</b>"
	cluster, page := startClusterAndBrowser(t, devcluster.Config{Zones: []string{markupZone}})
	page.openPage("http://" + cluster.GetHTTPAddresses()[0])
	page.waitForText("#collection-summary", "No collections")
	page.waitForElements("#nodes .up", len(cluster.Nodes()))
	page.waitForText("#nodes", markupZone)

	background := cluster.CreateCollection(client.Collection{}).StartLoad(sparseLoad)
	page.waitForElements(".shard-grid [class^=level]", 2*8)
	page.waitForText("#plot-ingest .plot-value", "^[1-9]")
	page.waitForText("#plot-latency .plot-value", "[0-9] m?s$")
	page.waitForElements("#plot-memory path[d*=L]", 5)
	page.waitForText("#health", "Healthy")
	background.StopAndVerify()
	require.True(t, page.evaluateCondition(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`))

	cluster.KillNodes("query")
	page.waitForElements("#nodes .down", 2)
	page.waitForElements(".shard-grid .unavailable", 8)
	page.waitForText("#collection-summary", "^unknown rows")
	page.waitForText("#shard-maps h3", "maximum unknown")
	page.waitForText("#health", "Failing")
	page.waitForText("#problems", "no fresh query replica")
	cluster.KillNodes("gateway")
	page.waitForText("#health", "Disconnected")
}

func TestBrowserWritesOnlyFromGatewayOrigin(t *testing.T) {
	cluster, page := startClusterAndBrowser(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1})
	otherOrigin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "other origin") }))
	defer otherOrigin.Close()
	gatewayURL := "http://" + cluster.GetHTTPAddresses()[0]
	reboundURL := strings.Replace(gatewayURL, "127.0.0.1", reboundHost, 1)

	for _, test := range []struct {
		pageURL, targetURL string
		// expectedStatus is 0 for a cross-origin response, which a page cannot read.
		expectedStatus int
		expectedHead   uint64
	}{
		{otherOrigin.URL, gatewayURL, 0, 0},
		{reboundURL, reboundURL, http.StatusForbidden, 0},
		{gatewayURL, gatewayURL, http.StatusOK, 1},
	} {
		page.openPage(test.pageURL)
		require.True(t, page.evaluateCondition(fmt.Sprintf(
			`fetch("%s/v1/collections/test/delete", {method: "POST", mode: "no-cors", body: '{"keys": ["a"]}'}).then((response) => response.status === %d)`,
			test.targetURL, test.expectedStatus)), test.pageURL)
		require.Equal(t, test.expectedHead, collection.ListShards()[0].Head, test.pageURL)
	}
}

// A proxy stands in for a secure gateway, so that the browser needs no certificate authority.
func TestBrowserPromptsForAPIKey(t *testing.T) {
	cluster, page := startClusterAndBrowser(t, devcluster.Config{})
	gateway := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: cluster.GetHTTPAddresses()[0]})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/v1/") && request.Header.Get("Authorization") != "Bearer test-key" {
			http.Error(writer, `{"message": "an API key is required"}`, http.StatusUnauthorized)
			return
		}
		gateway.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	page.openPage(proxy.URL)
	page.waitForElements("#login:not([hidden])", 1)
	require.True(t, page.evaluateCondition(`document.getElementById("api-key").value = "test-key"; document.querySelector("#login button").click(); true`))
	page.waitForText("#health", "Healthy")
	page.waitForElements("#login[hidden]", 1)
}
