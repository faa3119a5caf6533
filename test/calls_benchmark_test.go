package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const (
	callsCollection = "calls"
	callsDimension  = 64
	callsShardCount = 256
	callsKeyCount   = 100_000
)

// callsTarget is a cluster whose collection holds rows.
type callsTarget struct {
	streamClient, unaryClient *client.Client
	httpClient                *http.Client
	insertURL                 string
	rows                      []client.Row
}

// BenchmarkCalls measures each kind of call in a closed loop, on a new default cluster with 100,000 keys.
func BenchmarkCalls(b *testing.B) {
	for _, c := range []struct {
		call                  string
		rowCount, callerCount int
	}{
		{"insert", 1, 1}, {"insert", 1, 1024}, {"unary-insert", 1, 1024}, {"http-insert", 1, 1024},
		{"insert", 100, 128}, {"http-insert", 100, 128}, {"hot-shard-insert", 100, 128}, {"delete", 100, 128},
		{"insert", 10_000, 4}, {"http-insert", 10_000, 4}, {"get", 1, 128}, {"get", 100, 32},
	} {
		b.Run(fmt.Sprintf("%s/rows=%d/callers=%d", c.call, c.rowCount, c.callerCount), func(b *testing.B) {
			target := startCallsTarget(b, generateCallRows(c.call == "hot-shard-insert"))
			var requests []func() error
			for rows := range slices.Chunk(target.rows, c.rowCount) {
				requests = append(requests, target.prepareRequest(b, c.call, rows))
			}
			latencies := runClosedLoop(b, c.callerCount, requests)
			b.ReportMetric(float64(b.N*c.rowCount)/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), "p50-ms")
			b.ReportMetric(1000*latencies[len(latencies)*99/100].Seconds(), "p99-ms")
		})
	}
}

func generateCallRows(useOneShard bool) (rows []client.Row) {
	for index := 0; len(rows) < callsKeyCount; index++ {
		key := "image-" + strconv.Itoa(index)
		if useOneShard && shard.RouteKey(key, callsShardCount) != 0 {
			continue
		}
		vector := make([]float32, callsDimension)
		for component := range vector {
			vector[component] = float32(rand.NormFloat64())
		}
		rows = append(rows, client.Row{Key: key, Vector: vector})
	}
	return rows
}

func startCallsTarget(b *testing.B, rows []client.Row) *callsTarget {
	cluster, err := devcluster.Start(b.Context(), devcluster.Config{Binary: harness.GetBinary(b), DataDirectory: b.TempDir(), NoRestart: true})
	require.NoError(b, err)
	b.Cleanup(cluster.Stop)
	newClient := func(unaryWrites bool) *client.Client {
		result, err := client.New(client.Config{Addresses: cluster.GetGRPCAddresses(), ConnectionsPerGateway: 4, UnaryWrites: unaryWrites})
		require.NoError(b, err)
		b.Cleanup(func() { result.Close() })
		return result
	}
	target := &callsTarget{
		streamClient: newClient(false), unaryClient: newClient(true), rows: rows,
		httpClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}},
		insertURL:  "http://" + cluster.GetHTTPAddresses()[0] + "/v1/collections/" + callsCollection + "/insert",
	}
	b.Cleanup(target.httpClient.CloseIdleConnections)
	_, err = target.streamClient.CreateCollection(b.Context(),
		client.Collection{Name: callsCollection, Dimension: callsDimension, Metric: "l2", ShardCount: callsShardCount})
	require.NoError(b, err)
	for batch := range slices.Chunk(rows, client.MaxRowCount) {
		require.NoError(b, target.prepareRequest(b, "insert", batch)())
	}
	return target
}

// prepareRequest returns a function that sends the request. It encodes a JSON body in advance.
func (t *callsTarget) prepareRequest(b *testing.B, call string, rows []client.Row) func() error {
	var keys []string
	for _, row := range rows {
		keys = append(keys, row.Key)
	}
	ctx, inserter := b.Context(), t.streamClient
	switch call {
	case "http-insert":
		var objects []map[string]any
		for _, row := range rows {
			objects = append(objects, map[string]any{"key": row.Key, "vector": row.Vector})
		}
		body, err := json.Marshal(map[string]any{"rows": objects})
		require.NoError(b, err)
		return func() error { return t.postInsert(body) }
	case "delete":
		return func() error {
			_, err := t.streamClient.Delete(ctx, callsCollection, keys)
			return err
		}
	case "get":
		return func() error {
			result, err := t.streamClient.Get(ctx, callsCollection, keys)
			if err == nil && len(result.Rows) != len(keys) {
				return fmt.Errorf("get returned %d rows, expected %d", len(result.Rows), len(keys))
			}
			return err
		}
	case "unary-insert":
		inserter = t.unaryClient
	}
	return func() error {
		_, err := inserter.Insert(ctx, callsCollection, rows)
		return err
	}
}

func (t *callsTarget) postInsert(body []byte) error {
	response, err := t.httpClient.Post(t.insertURL, "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("insert returned status %d: %.200s", response.StatusCode, content)
	}
	return err
}

// runClosedLoop cycles through requests. One iteration is one completed request. It returns the sorted latencies.
func runClosedLoop(b *testing.B, callerCount int, requests []func() error) (latencies []time.Duration) {
	var sentCount atomic.Int64
	completed, stopped := make(chan time.Duration, callerCount), make(chan struct{})
	callers, ctx := errgroup.WithContext(b.Context())
	for range callerCount {
		callers.Go(func() error {
			for {
				start := time.Now()
				if err := requests[int(sentCount.Add(1))%len(requests)](); err != nil {
					return err
				}
				select {
				case completed <- time.Since(start):
				case <-stopped:
					return nil
				}
			}
		})
	}
	defer func() {
		close(stopped)
		require.NoError(b, callers.Wait())
	}()
	for b.Loop() {
		select {
		case latency := <-completed:
			latencies = append(latencies, latency)
		case <-ctx.Done():
			b.FailNow()
		}
	}
	slices.Sort(latencies)
	return latencies
}
