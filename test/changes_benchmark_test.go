package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const (
	feedBenchmarkName      = "feed"
	feedBenchmarkDimension = 768
	feedBenchmarkRowCount  = 100_000
)

// BenchmarkChanges reads the whole feed of 100,000 rows of 768 dimensions in 256 shards, and reports each role's CPU time on Linux.
func BenchmarkChanges(b *testing.B) {
	cluster, err := devcluster.Start(b.Context(), devcluster.Config{Binary: harness.GetBinary(b), DataDirectory: b.TempDir(), NoRestart: true, MetaNodeCount: 1, LogNodeCount: 1})
	require.NoError(b, err)
	b.Cleanup(cluster.Stop)
	c, err := client.New(client.Config{Addresses: cluster.GetGRPCAddresses(), ConnectionsPerGateway: 4})
	require.NoError(b, err)
	b.Cleanup(func() { c.Close() })
	_, err = c.CreateCollection(b.Context(), client.Collection{Name: feedBenchmarkName, Dimension: feedBenchmarkDimension, Metric: client.L2, TombstoneRetention: time.Hour})
	require.NoError(b, err)
	rows := make([]client.Row, 1000)
	for index := range feedBenchmarkRowCount {
		vector := make([]float32, feedBenchmarkDimension)
		for component := range vector {
			vector[component] = float32(rand.NormFloat64())
		}
		attributes := map[string]any{"contributor": fmt.Sprint("c-", index%997), "licence": "editorial", "width": index % 4000, "tags": []string{"beach", "sunset"}}
		if rows[index%len(rows)] = (client.Row{Key: fmt.Sprint("image-", index), Vector: vector, Attributes: attributes}); (index+1)%len(rows) == 0 {
			_, err := c.Insert(b.Context(), feedBenchmarkName, rows)
			require.NoError(b, err)
		}
	}
	_, err = c.Flush(b.Context(), feedBenchmarkName)
	require.NoError(b, err)

	readPartOverGRPC := func(ctx context.Context, part, partCount int) error {
		for _, err := range c.ChangePages(ctx, feedBenchmarkName, client.ChangesQuery{Part: part, PartCount: partCount}) {
			if err != nil {
				return err
			}
		}
		return nil
	}
	readPartOverHTTP := func(ctx context.Context, part, partCount int) error {
		return readFeedOverHTTP(ctx, "http://"+cluster.GetHTTPAddresses()[0]+"/v1/collections/"+feedBenchmarkName+"/changes", part, partCount)
	}
	for _, test := range []struct {
		name      string
		readPart  func(context.Context, int, int) error
		partCount int
	}{{"grpc", readPartOverGRPC, 1}, {"grpc", readPartOverGRPC, 8}, {"http", readPartOverHTTP, 1}} {
		b.Run(fmt.Sprintf("%s/parts=%d", test.name, test.partCount), func(b *testing.B) {
			startTimes := readCPUTimes(b, cluster)
			for b.Loop() {
				consumers, ctx := errgroup.WithContext(b.Context())
				for part := range test.partCount {
					consumers.Go(func() error { return test.readPart(ctx, part, test.partCount) })
				}
				require.NoError(b, consumers.Wait())
			}
			rowCount := float64(b.N * feedBenchmarkRowCount)
			b.ReportMetric(rowCount/b.Elapsed().Seconds(), "rows/s")
			for role, cpuTime := range readCPUTimes(b, cluster) {
				b.ReportMetric(float64((cpuTime-startTimes[role]).Microseconds())/rowCount, role+"-us/row")
			}
		})
	}
}

var changesEnvelopePattern = regexp.MustCompile(`"next_cursor":"([^"]*)".*"is_caught_up":(\w+)`)

// readFeedOverHTTP parses only the end of each response, so that the server determines the rate.
func readFeedOverHTTP(ctx context.Context, url string, part, partCount int) error {
	var body bytes.Buffer
	for cursor, isCaughtUp := "", false; !isCaughtUp; {
		encoded, _ := json.Marshal(map[string]any{"cursor": cursor, "part": part, "part_count": partCount})
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encoded))
		if err != nil {
			return err
		}
		response, err := harness.HTTPClient.Do(request)
		if err != nil {
			return err
		}
		body.Reset()
		_, err = io.Copy(&body, response.Body)
		response.Body.Close()
		match := changesEnvelopePattern.FindSubmatch(body.Bytes()[max(bytes.LastIndex(body.Bytes(), []byte(`"next_cursor"`)), 0):])
		if err != nil || match == nil {
			return fmt.Errorf("response is %.200s: %w", body.Bytes(), err)
		}
		cursor, isCaughtUp = string(match[1]), string(match[2]) == "true"
	}
	return nil
}

// readCPUTimes returns the CPU time of the gateways, the query nodes and this process.
func readCPUTimes(b *testing.B, cluster *devcluster.Cluster) map[string]time.Duration {
	const tickDuration = 10 * time.Millisecond
	times, rolesByProcess := map[string]time.Duration{}, map[int]string{os.Getpid(): "client"}
	for _, node := range cluster.Nodes("gateway", "query") {
		rolesByProcess[node.PID] = node.Role
	}
	for processID, role := range rolesByProcess {
		data, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
		if err != nil {
			return nil
		}
		// These are the fields utime and stime.
		for _, field := range strings.Fields(string(data[bytes.LastIndexByte(data, ')')+1:]))[11:13] {
			tickCount, err := strconv.Atoi(field)
			require.NoError(b, err)
			times[role] += time.Duration(tickCount) * tickDuration
		}
	}
	return times
}
