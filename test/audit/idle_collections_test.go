package audit

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// TestManyIdleCollectionsUnderFaults records one history for each collection. Its log groups are idle between calls, and so many
// that they get only slow ticks, keep their leaders through a partition, and extend the failure timeout.
func TestManyIdleCollectionsUnderFaults(t *testing.T) {
	if !harness.IsLongRun() {
		t.Skip("it takes minutes; pass -long")
	}
	const collectionCount, callerCount = 256, 16
	duration, seed := getRunParameters(t)
	// Two cores give a log node one worker for all groups, on any machine.
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2, Environment: []string{"GOMAXPROCS=2"}})
	gateways, err := openRawEndpoints("grpc", cluster.GetGRPCAddresses(), "", openGRPCTransport)
	require.NoError(t, err)
	workers := make([]*worker, collectionCount)
	for index := range workers {
		name := fmt.Sprint("idle-", index)
		_, err := cluster.Client.CreateCollection(t.Context(), client.Collection{Name: name, Dimension: dimension, Metric: client.L2, ShardCount: shardCount, LogGroupCount: shardCount})
		require.NoError(t, err)
		workers[index] = &worker{recorder: &Recorder{start: time.Now()}, random: rand.New(rand.NewPCG(seed, uint64(index)+1))}
		for _, gateway := range gateways {
			shared := *gateway.transport.(*grpcTransport)
			shared.collection = name
			workers[index].endpoints = append(workers[index].endpoints, &endpoint{transport: &shared, name: gateway.name, gateway: gateway.gateway})
		}
	}

	var callers errgroup.Group
	var isStopping atomic.Bool
	defer isStopping.Store(true)
	for first := range callerCount {
		callers.Go(func() error {
			for random := rand.New(rand.NewPCG(seed, uint64(collectionCount+1+first))); !isStopping.Load(); time.Sleep(20 * callInterval) {
				w := workers[first+callerCount*random.IntN(collectionCount/callerCount)]
				if w.resendWrites(); w.drawChance(30) {
					w.sendWrite(w.generateRequest([]Operation{Insert, Insert, Delete}[random.IntN(3)]))
				} else {
					w.sendRequest(w.generateRequest([]Operation{Count, Search}[random.IntN(2)]))
				}
			}
			for index := first; index < collectionCount; index += callerCount {
				for _, request := range []Request{workers[index].generateRequest(Insert), {Operation: Search, Vector: generateVector("query", 0), TopK: keyCount, IsStrong: true}} {
					if err := workers[index].sendUntilSuccess(request); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for deadline := time.Now().Add(max(duration, 2*time.Minute)); time.Now().Before(deadline); time.Sleep(time.Duration(random.IntN(8)) * time.Second) {
		// The longest faults outlast the extended failure timeout and an election.
		extendFault := func() { time.Sleep(time.Duration(random.IntN(6)) * time.Second) }
		switch random.IntN(8) {
		case 0:
			t.Log(time.Now().Format("15:04:05.000"), "kill all nodes")
			cluster.RestartNodes()
		case 1:
			t.Log(time.Now().Format("15:04:05.000"), "partition all log nodes")
			cluster.BlockTraffic("log", "log")
			extendFault()
			cluster.ClearFaults()
		case 2:
			injectNodeFault(t, cluster, random, cluster.Nodes(), extendFault)
		default:
			injectNodeFault(t, cluster, random, cluster.SelectNodes("log"), extendFault)
		}
	}
	isStopping.Store(true)
	require.NoError(t, callers.Wait())

	var allEvents []Event
	for index, w := range workers {
		allEvents = append(allEvents, w.recorder.GetHistory()...)
		require.Empty(t, CheckHistory(w.recorder.GetHistory()), "collection idle-%d", index)
	}
	t.Logf("seed %d; %s", seed, SummarizeHistory(allEvents))
}
