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
		{"update", 1, 1}, {"update", 1, 256}, {"update", 100, 32}, {"update", 10_000, 1}, {"hot-key-update", 1, 64},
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
	case "update", "hot-key-update":
		updates := make([]client.RowUpdate, len(keys))
		for index, key := range keys {
			if updates[index] = (client.RowUpdate{Key: key, Set: map[string]any{"licence": key}}); call == "hot-key-update" {
				updates[index].Key = t.rows[0].Key
			}
		}
		return func() error {
			_, err := t.streamClient.Update(ctx, callsCollection, updates)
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

// BenchmarkTakedown scans, counts and deletes by filter in a collection of 1.2 million rows, of which the filter matches 1 million.
func BenchmarkTakedown(b *testing.B) {
	const rowCount, matchCount, filter = 1_200_000, 1_000_000, "attributes.contributor < 10000"
	for _, shardCount := range []int{1, 256} {
		b.Run(fmt.Sprint("shards=", shardCount), func(b *testing.B) {
			c, ctx := startCallsTarget(b, nil).streamClient, b.Context()
			_, err := c.CreateCollection(ctx, client.Collection{Name: "photos", Dimension: 8, Metric: "l2", ShardCount: shardCount})
			require.NoError(b, err)
			measure := func(name string, expectedCount int, run func() (int, error)) {
				startTime := time.Now()
				count, err := run()
				require.NoError(b, err)
				require.Equal(b, expectedCount, count, name)
				b.ReportMetric(1000*time.Since(startTime).Seconds(), name+"-ms")
			}
			scan := func(filter string) func() (int, error) {
				return func() (count int, err error) {
					for page, pageErr := range c.ScanPages(ctx, "photos", client.ScanQuery{Filter: filter}) {
						count, err = count+len(page.Rows), pageErr
					}
					return count, err
				}
			}
			for b.Loop() {
				rows := make([]client.Row, client.MaxRowCount)
				for first := 0; first < rowCount; first += len(rows) {
					for offset := range rows {
						rows[offset] = client.Row{Key: strconv.Itoa(first + offset), Vector: make([]float32, 8), Attributes: map[string]any{"contributor": (first + offset) / 100}}
					}
					_, err := c.Insert(ctx, "photos", rows)
					require.NoError(b, err)
				}
				_, err := c.Flush(ctx, "photos")
				require.NoError(b, err)
				measure("count", matchCount, func() (int, error) {
					result, err := c.CountByFilter(ctx, "photos", filter)
					return int(result.RowCount), err
				})
				measure("scan", matchCount, scan(filter))
				measure("scan-100", 100, scan("attributes.contributor == 7"))
				measure("delete", matchCount, func() (int, error) {
					result, err := c.DeleteByFilter(ctx, "photos", filter)
					return int(result.DeletedCount), err
				})
			}
		})
	}
}
