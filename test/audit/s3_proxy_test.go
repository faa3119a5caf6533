package audit

import (
	"bytes"
	"context"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

const s3FaultProbability = 0.15

// startClusterOnFaultyS3 puts a faultyS3Proxy between the nodes and the S3 server. The recorder reads the server directly.
func startClusterOnFaultyS3(t *testing.T, flags ...string) *devCluster {
	storeURL := s3test.CreateServerBucket(t)
	_, endpoint, _ := strings.Cut(storeURL, "endpoint=")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy := &faultyS3Proxy{backend: httputil.NewSingleHostReverseProxy(target), faultCounts: map[string]int{}}
	server := httptest.NewServer(proxy)
	t.Cleanup(func() {
		server.Close()
		proxy.lateRequests.Wait()
		t.Logf("S3 requests by fault: %v", proxy.faultCounts)
	})
	cluster := startDevCluster(t, append(flags, "--object-store", strings.Replace(storeURL, endpoint, server.URL, 1))...)
	cluster.objectStore = storeURL
	return cluster
}

// faultyS3Proxy injects faults below the S3 library, whose own retries the nodes' fault points do not reach.
type faultyS3Proxy struct {
	backend      http.Handler
	lateRequests sync.WaitGroup

	mutex       sync.Mutex
	faultCounts map[string]int
}

func (p *faultyS3Proxy) drawFault() string {
	kind, kinds := "none", []string{"throttle", "late-request", "lost-response", "truncated-response", "corrupt-object"}
	if rand.Float64() < s3FaultProbability {
		kind = kinds[rand.IntN(len(kinds))]
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faultCounts[kind]++
	return kind
}

func (p *faultyS3Proxy) ServeHTTP(output http.ResponseWriter, request *http.Request) {
	requestBody, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	request = request.Clone(context.Background())
	request.Body = io.NopCloser(bytes.NewReader(requestBody))
	kind, response := p.drawFault(), httptest.NewRecorder()
	switch kind {
	case "throttle":
		http.Error(output, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		return
	case "late-request":
		p.lateRequests.Go(func() {
			time.Sleep(rand.N(maxFaultDuration))
			p.backend.ServeHTTP(response, request)
		})
		panic(http.ErrAbortHandler)
	}
	p.backend.ServeHTTP(response, request)
	body := response.Body.Bytes()
	if kind == "lost-response" {
		panic(http.ErrAbortHandler)
	}
	if isObject := response.Code < http.StatusMultipleChoices && request.URL.RawQuery == ""; kind == "corrupt-object" && isObject && len(body) > 0 {
		body[rand.IntN(len(body))] ^= 1
	}
	maps.Copy(output.Header(), response.Header())
	output.WriteHeader(response.Code)
	// Writes fail if the node has been killed.
	if kind == "truncated-response" {
		_, _ = output.Write(body[:rand.IntN(2)*len(body)/2])
		output.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	_, _ = output.Write(body)
}
