package test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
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

const chromiumVariable = "VECLOG_TEST_CHROMIUM"

// prepareBrowserTest skips the test unless chromiumVariable names a Chromium executable, and otherwise makes it parallel.
func prepareBrowserTest(t *testing.T) {
	if os.Getenv(chromiumVariable) == "" {
		t.Skip(chromiumVariable + " is not set")
	}
	t.Parallel()
}

func startClusterAndBrowser(t *testing.T, config devcluster.Config) (*harness.Cluster, browser) {
	prepareBrowserTest(t)
	return harness.StartCluster(t, config), startBrowser(t)
}

func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(os.Getenv(chromiumVariable)), chromedp.DisableGPU, chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP "+reboundHost+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopProcess := chromedp.NewExecAllocator(harness.NewContext(t), append(options, extraOptions...)...)
	t.Cleanup(stopProcess)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func (b browser) openPage(pageURL string) { b.runActions(chromedp.Navigate(pageURL)) }

// typeInto replaces the value of a field, and presses Enter.
func (b browser) typeInto(selector, text string) {
	b.evaluateText(fmt.Sprintf("document.querySelector(%q).focus(); document.activeElement.select()", selector))
	b.runActions(chromedp.KeyEvent(text + "\r"))
}

// evaluateText converts the result of a script to a string.
func (b browser) evaluateText(script string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("Promise.resolve(eval(%q)).then(String)", script), chromedp.EvalAwaitPromise))
	require.NoError(b.t, err, script)
	return result
}

// getText returns the rendered text of the first match of selector with single spaces, or "" if there is none.
func (b browser) getText(selector string) string {
	return strings.Join(strings.Fields(b.evaluateText(fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector))), " ")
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

// waitForText returns the first text that matches pattern.
func (b browser) waitForText(selector, pattern string) (text string) {
	b.t.Helper()
	defer func() { b.t.Logf("%s: %s", selector, text) }()
	harness.WaitUntil(b.t, selector+" matches "+pattern, func() bool {
		text = b.getText(selector)
		return regexp.MustCompile(pattern).MatchString(text)
	})
	return text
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
