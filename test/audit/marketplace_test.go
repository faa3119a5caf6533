package audit

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const writerCount = 6

// marketplaceAudit runs the load of a stock photo site beside a mirror and a feed consumer.
type marketplaceAudit struct {
	t        *testing.T
	cluster  *harness.Cluster
	random   *rand.Rand
	recorder *marketplaceRecorder
	// maxCounters holds the highest values that some counters of the query nodes have had between two faults.
	maxCounters map[string]float64
}

// TestMarketplaceUnderFaults checks every answer of filtered, keyword and hybrid searches, facets, ordered scans and the feed, and the
// lag and the final rows of a mirror, while new topics arrive and nodes fail. It then requires the checker to detect planted violations.
func TestMarketplaceUnderFaults(t *testing.T) {
	duration, seed := getRunParameters(t)
	config := marketplaceConfig{dimension: 64, preloadRowCount: 12_000, maxShootSize: 300, rowsPerSecond: 1500, readerCount: 24, readsPerSecond: 200, rankedSearchPeriod: 1}
	var environment []string
	if harness.IsLongRun() {
		duration = max(duration, 2*time.Minute)
		config = marketplaceConfig{dimension: 768, preloadRowCount: 60_000, maxShootSize: 3000, rowsPerSecond: 800, readerCount: 24, readsPerSecond: 200, rankedSearchPeriod: 8}
		switch seed % 3 {
		case 0:
			config.dimension, config.preloadRowCount, config.rowsPerSecond = 96, 300_000, 2000
		case 2:
			// Few cores make these reads queue, be preempted and be refused, and rows are spilled.
			config.readerCount, config.readsPerSecond, config.rankedSearchPeriod = 400, 800, 30
			environment = []string{"GOMAXPROCS=2", "VECLOG_GROWING_MEMORY_LIMIT=2MiB"}
		}
	}
	config.metric = []client.Metric{client.L2, client.Cosine}[seed%2]
	trainingRows := fmt.Sprint("--index-training-rows=", config.preloadRowCount*9/10)
	cluster := harness.StartCluster(t, devcluster.Config{QueryNodeCount: 2 + int(seed/2%2), GatewayCount: 2, Environment: environment, ExtraFlags: map[string][]string{
		"flush": {"--target-segment-count=6", "--gc-grace-period=5s", trainingRows}, "log": {"--retention-time=2s"},
		"query": {"--map-local-objects=false", trainingRows},
	}})
	audit := &marketplaceAudit{t, cluster, rand.New(rand.NewPCG(seed, 0)), &marketplaceRecorder{config: config, seed: seed, startTime: time.Now()}, map[string]float64{}}
	audit.createCollection()
	audit.recordHistory(duration)
	cluster.Stop()

	checker, calls := newMarketplaceChecker(config, audit.recorder.calls)
	violations := checker.checkCalls(calls)
	t.Logf("seed %d; %d records; %s; %v", seed, len(checker.records), summarizeMarketplace(checker, audit.recorder.calls), audit.maxCounters)
	for _, violation := range violations[:min(len(violations), 30)] {
		t.Error(violation)
	}
	require.Empty(t, len(violations), "number of violations")
	requirePlantedViolationsDetected(t, checker, calls)
}

func (a *marketplaceAudit) createCollection() {
	api, ctx, config := a.cluster.Client, a.t.Context(), a.recorder.config
	_, err := api.CreateCollection(ctx, client.Collection{
		Name: marketplaceName, Dimension: config.dimension, Metric: config.metric, VectorType: client.Float16, ShardCount: shardCount,
		SealInterval: 2 * time.Second, TombstoneRetention: time.Hour,
	})
	require.NoError(a.t, err)
	_, err = api.CreateTextIndex(ctx, marketplaceName, client.TextIndexOptions{Attributes: []string{"keywords"}})
	require.NoError(a.t, err)
	a.recorder.newestTopic.Store(trainedTopicCount - 1)
	for worker := a.recorder.newWorker(api, 0); a.recorder.keyCount.Load() < int64(config.preloadRowCount); {
		require.NoError(a.t, worker.sendWrite(ctx, worker.generateWrite(Insert, worker.allocateKeys(1000))))
	}
	_, err = api.CreateIndex(ctx, marketplaceName, client.IndexOptions{})
	require.NoError(a.t, err)
	harness.WaitUntil(a.t, "both indexes are ready", func() bool {
		index, _ := api.DescribeIndex(ctx, marketplaceName)
		textIndex, _ := api.DescribeTextIndex(ctx, marketplaceName)
		return index.State == client.IndexReady && textIndex.State == client.IndexReady
	})
}

func (a *marketplaceAudit) recordHistory(duration time.Duration) {
	ctx, recorder := a.t.Context(), a.recorder
	var load errgroup.Group
	defer recorder.isStopping.Store(true)
	// The writers share two clients, whose concurrent writes are batched.
	clients := []*client.Client{a.cluster.NewClient(client.Config{}), a.cluster.NewClient(client.Config{})}
	for index := range writerCount + recorder.config.readerCount {
		worker := recorder.newWorker(clients[index%len(clients)], 2+index)
		rate, sendCall := float64(recorder.config.rowsPerSecond)/writerCount, worker.sendRandomWrite
		if index >= writerCount {
			rate, sendCall = float64(recorder.config.readsPerSecond)/float64(recorder.config.readerCount), worker.sendRandomRead
		}
		load.Go(func() error { return recorder.runPaced(rate, func() (int, error) { return sendCall(ctx) }) })
	}
	var hasWritesEnded atomic.Bool
	var consumer sync.WaitGroup
	worker := recorder.newWorker(a.cluster.Client, 1)
	consumer.Go(func() { worker.followFeed(ctx, &hasWritesEnded) })
	stopMirror := a.startMirror()

	for start := time.Now(); time.Since(start) < duration; {
		progress := float64(time.Since(start)) / float64(duration)
		recorder.newestTopic.Store(trainedTopicCount + int64(progress*(topicCount-trainedTopicCount)))
		recorder.usesVersions.Store(progress > 1.0/3)
		a.injectFault(func() {
			stopMirror()
			stopMirror = a.startMirror()
		})
	}
	recorder.usesVersions.Store(true)
	a.waitForCalls()
	recorder.isStopping.Store(true)
	require.NoError(a.t, load.Wait())
	hasWritesEnded.Store(true)
	consumer.Wait()

	stopMirror()
	output, err := a.cluster.RunCommand(append(getMirrorArguments(), "--until-caught-up")...)
	require.NoError(a.t, err, output)
	count, err := a.cluster.Client.Count(ctx, marketplaceName, client.WithStrongConsistency())
	require.NoError(a.t, err)
	for _, collection := range []string{marketplaceName, mirrorName} {
		require.NoError(a.t, worker.scanAllRows(ctx, collection, count.Position))
	}
}

// injectFault makes one fault. Most are of query nodes, which hold the indexes.
func (a *marketplaceAudit) injectFault(restartMirror func()) {
	c, queryNodes := a.cluster, a.cluster.SelectNodes("query")
	for _, name := range []string{"list_extensions_total", "list_coded_searches_total", "list_searches_total"} {
		a.maxCounters[name] = max(a.maxCounters[name], c.SumMetric("query", "veclog_query_"+name))
	}
	switch node, draw := queryNodes[a.random.IntN(len(queryNodes))], a.random.IntN(20); {
	case draw == 0:
		a.t.Log(time.Now().Format("15:04:05.000"), "kill all nodes")
		c.RestartNodes()
	case draw < 3 && harness.IsLongRun():
		// In rare cases a bit flips between its verification and its use, which the fault model excludes.
		a.t.Log(time.Now().Format("15:04:05.000"), "corrupt the files of running", node.Name)
		corruptFiles(a.t, node.DataDirectory, a.random)
	case draw < 5:
		a.t.Log(time.Now().Format("15:04:05.000"), "corrupt the files of killed", node.Name)
		c.KillNodes(node.Name)
		corruptFiles(a.t, node.DataDirectory, a.random)
		c.StartNodes(node.Name)
	case draw < 8:
		injectNodeFault(a.t, c, a.random, c.SelectNodes("meta", "log", "flush", "gateway"), restartMirror)
	case draw < 12:
		injectNodeFault(a.t, c, a.random, c.SelectNodes("log"), func() {})
	default:
		injectNodeFault(a.t, c, a.random, queryNodes, func() {})
	}
	time.Sleep(time.Duration(a.random.Int64N(int64(2 * time.Second))))
}

// waitForCalls waits until the history has enough calls of each kind for the planted violations, however slow the machine is.
func (a *marketplaceAudit) waitForCalls() {
	harness.WaitUntil(a.t, "each planted violation has a suitable call", func() bool {
		a.recorder.mutex.Lock()
		defer a.recorder.mutex.Unlock()
		return !slices.ContainsFunc(plantedViolations, func(violation plantedViolation) bool {
			return !slices.ContainsFunc(a.recorder.calls, violation.suitsCall)
		})
	})
}

func summarizeMarketplace(checker *marketplaceChecker, calls []*marketplaceCall) string {
	var events []Event
	methodCounts, failureCounts, mirroredCount := map[string]int{}, map[string]int{}, 0
	for _, call := range calls {
		events = append(events, call.Event)
		for _, method := range call.methods {
			methodCounts[method]++
		}
		if call.mirroredRows != nil {
			mirroredCount++
		}
		if failure := call.Response.Failure; failure != nil {
			failureCounts[failure.Message[:min(len(failure.Message), 40)]]++
		}
	}
	summary := fmt.Sprintf("%s; failures: %v; methods: %v; %d reads of the mirror; recall:", SummarizeHistory(events), failureCounts, methodCounts, mirroredCount)
	for _, kind := range slices.Sorted(maps.Keys(checker.recallByKind)) {
		summary += fmt.Sprintf(" %s %.3f of %d,", kind, checker.recallByKind[kind].getRecall(), checker.recallByKind[kind].expectedCount)
	}
	return strings.TrimSuffix(summary, ",")
}
