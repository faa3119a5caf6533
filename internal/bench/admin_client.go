package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/bench/scrape"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
)

// adminClient reads the admin addresses of nodes with a client's credentials.
type adminClient struct {
	// tlsConfig is nil for a cluster without TLS.
	tlsConfig      *tls.Config
	apiKey, scheme string
	http           *http.Client
}

func newAdminClient(tlsConfig *tls.Config, apiKey string) adminClient {
	// Compression would add to the CPU time being measured.
	scheme, transport := "http", &http.Transport{DisableCompression: true}
	if tlsConfig != nil {
		scheme, transport.TLSClientConfig = "https", &tls.Config{RootCAs: tlsConfig.RootCAs, ServerName: security.NodeName}
	}
	return adminClient{tlsConfig, apiKey, scheme, &http.Client{Transport: transport}}
}

// scrapeNode returns the zero value if the node does not answer.
func (a adminClient) scrapeNode(ctx context.Context, adminAddress string) NodeSample {
	body, err := a.fetchPath(ctx, adminAddress, "/metrics")
	if err != nil {
		return NodeSample{}
	}
	families, err := scrape.ParseFamilies(bytes.NewReader(body))
	if err != nil {
		return NodeSample{}
	}
	values := map[string]float64{}
	for name, family := range families {
		if !strings.HasPrefix(name, "veclog_") && !strings.HasPrefix(name, "process_") {
			continue
		}
		if sum, isSummable := scrape.SumFamily(family); isSummable && !math.IsNaN(sum) && !math.IsInf(sum, 0) {
			values[name] = sum
		}
	}
	sample := NodeSample{Metrics: values, applyBuckets: map[float64]float64{}}
	for _, metric := range families[applyLatencyMetric].GetMetric() {
		for _, bucket := range metric.GetHistogram().GetBucket() {
			sample.applyBuckets[bucket.GetUpperBound()] += float64(bucket.GetCumulativeCount())
		}
	}
	return sample
}

func (a adminClient) fetchPath(ctx context.Context, adminAddress, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.scheme+"://"+adminAddress+path, nil)
	if err != nil {
		return nil, err
	}
	if a.tlsConfig != nil {
		request.Header.Set("Authorization", "Bearer "+a.apiKey)
	}
	response, err := a.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}
