package test

import (
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestSlowCallLogHasTheTraceparentOfEachTransport(t *testing.T) {
	const grpcTraceparent, httpTraceparent = "00-11111111111111111111111111111111-1111111111111111-01", "00-22222222222222222222222222222222-2222222222222222-01"
	config := buildIndexConfig(1)
	config.ExtraFlags["gateway"] = []string{"--slow-call-threshold=1ns"}
	c := startSyntheticCollection(t, config, client.Collection{})
	c.writeRows(0, 10, c.generator.FillRow)

	_, err := c.cluster.Client.Search(metadata.AppendToOutgoingContext(t.Context(), "traceparent", grpcTraceparent), c.Name, client.Query{Key: "7", Filter: `key != "secret"`})
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+c.cluster.GetHTTPAddresses()[0]+"/v1/collections/"+c.Name+"/count", strings.NewReader("{}"))
	require.NoError(t, err)
	request.Header.Set("traceparent", httpTraceparent)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())

	for _, pattern := range []string{
		`"slow call" .*method=Insert collection=` + c.Name + ` duration=\S+ code=OK`,
		`"slow call" .*method=Search .*traceparent=` + grpcTraceparent + ` has_filter=true top_k=10 .*profile=.*query-0`,
		`"slow call" .*method=Count .*traceparent=` + httpTraceparent + ` .*profile=.*query-0`,
	} {
		harness.WaitUntil(t, "the gateway's log matches "+pattern, func() bool {
			output, err := os.ReadFile(c.cluster.SelectNodes("gateway")[0].LogFile)
			require.NoError(t, err)
			require.NotContains(t, string(output), "secret")
			return regexp.MustCompile(pattern).Match(output)
		})
	}
}
