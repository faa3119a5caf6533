package test

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// insertUntilRefused inserts new keys until a refusal names limitName, and returns the number of keys.
func insertUntilRefused(t *testing.T, collection *harness.Collection, limitName string, maxKeyCount uint64) (keyCount uint64) {
	t.Helper()
	const batchSize = 500
	harness.WaitUntil(t, "an insert is refused by "+limitName, func() bool {
		require.LessOrEqual(t, keyCount, maxKeyCount, "%s did not refuse an insert", limitName)
		_, err := collection.Session.Insert(t.Context(), load.ListKeys(keyCount, keyCount+batchSize), client.WithoutRetries())
		if err == nil {
			keyCount += batchSize
			return false
		}
		requireRetryable(t, err)
		failure, _ := errors.AsType[*client.Error](err)
		return strings.Contains(failure.Message, limitName) && failure.RetryDelay > 0
	})
	return keyCount
}

// measureLiveHeap returns the heap size of a node after a garbage collection.
func measureLiveHeap(t *testing.T, cluster *harness.Cluster, node devcluster.Node) float64 {
	t.Helper()
	// The second collection empties the buffer pools.
	for range 2 {
		response, err := harness.HTTPClient.Get("http://" + node.AdminAddress + "/debug/pprof/heap?gc=1")
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
	}
	return cluster.SumMetric(node.Name, "go_memstats_heap_alloc_bytes")
}

func TestEndlessStallBoundsMemoryAndEndsUnaided(t *testing.T) {
	t.Parallel()
	const memoryLimit, maxBacklog, dimension = 128 << 20, 192 << 20, 1024
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{
		"log":     {"--memory-limit", "128MiB", "--max-backlog", "192MiB"},
		"query":   {"--memory-limit", "128MiB"},
		"flush":   {"--memory-limit", "128MiB"},
		"gateway": {"--memory-limit", "128MiB"},
	}})
	collection := cluster.CreateCollection(client.Collection{Dimension: dimension})
	neighbor := cluster.CreateCollection(client.Collection{Name: "neighbor"})
	cluster.AddFaults("flush", faults.Rule{Point: "objectstore.put", Action: faults.Hang})

	// The log packs a component into 28 bits.
	const rowSize = dimension * 28 / 8
	keyCount := insertUntilRefused(t, collection, "max-backlog", maxBacklog/rowSize)
	require.Greater(t, keyCount*rowSize, uint64(memoryLimit), "the backlog must exceed the memory limit")
	for _, node := range cluster.SelectNodes("log", "query", "flush", "gateway") {
		require.Less(t, measureLiveHeap(t, cluster, node), float64(memoryLimit), node.Name)
	}
	_, err := collection.Session.Delete(t.Context(), load.ListKeys(0, 1000), client.WithoutRetries())
	require.NoError(t, err, "deletes have reserved headroom")
	neighbor.InsertKeys(0, 1000)
	require.NoError(t, collection.Session.Count(t.Context(), load.Strong))

	cluster.ClearFaults()
	collection.InsertKeys(keyCount, keyCount+2000)
	collection.WaitUntilSealed()
	harness.WaitUntil(t, "the backlog drains", func() bool { return cluster.SumMetric("log", "veclog_log_backlog_bytes") == 0 })
	collection.VerifyHistory()
	neighbor.VerifyHistory()
}

func TestSlowQueryNodesCauseRefusalsAndNoStaleAnswer(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 256})
	collection.InsertKeys(0, 100)
	require.NoError(t, collection.Session.Count(t.Context(), load.Strong))
	for _, node := range cluster.SelectNodes("log") {
		cluster.AddFaults("query", faults.Rule{Point: faults.NetworkReceive, Subject: node.Address, Action: faults.Delay, Delay: 100 * time.Millisecond})
	}
	// The slow links still carry 7 MB/s, which a writer on a slow machine does not reach.
	cluster.AddFaults("query", faults.Rule{Point: "subscription.deliver", Action: faults.Delay, Delay: 500 * time.Millisecond})
	readers := collection.StartLoad(load.Config{WriterCount: -1, ReaderCount: 2, KeyCount: 100})

	keyCount := insertUntilRefused(t, collection, "max-query-lag", 200_000)
	// The readers may all be waiting in strong reads. These reads may fail, but may not be stale.
	for range 10 {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		if err := collection.Session.Count(ctx, load.Bounded); err != nil {
			requireRetryable(t, err)
		}
		<-ctx.Done()
		cancel()
	}

	cluster.ClearFaults("query-0")
	collection.InsertKeys(keyCount, keyCount+2000) // One replica that keeps up is enough.
	readers.WaitForReads(20)
	cluster.ClearFaults()
	readers.StopAndVerify()
}
