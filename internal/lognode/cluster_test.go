package lognode

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
	"github.com/gunnarsen-visual/veclog/internal/bench/scrape"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/lognode/wal/crashfs"
)

const (
	testTimeout   = 60 * time.Second
	testDimension = 4
	// testFailureTimeout exceeds the default, because the nodes of several clusters share one scheduler. Under the
	// race detector, the reconnections after one false timeout delay further probes, and no write commits.
	testFailureTimeout = 2 * time.Second
)

// clusterSlots limits the clusters that run at once. All share one scheduler and garbage collector, and with
// dozens of them, pauses exceed the failure timeout in tests that inject no fault.
var clusterSlots = make(chan struct{}, 4)

// testCluster runs log nodes in the test's process, with real sockets, disks and metadata.
type testCluster struct {
	t             *testing.T
	meta          *metatest.Server
	config        Config
	nodes         []*testNode
	clientRuntime *node.Runtime
	client        *logclient.Client
}

type testNode struct {
	name, directory string
	// fileSystem is nil for the real one.
	fileSystem wal.FileSystem
	// listenAddress and advertiseAddress are empty for the defaults.
	listenAddress, advertiseAddress string
	// runtime is nil while the node is stopped.
	runtime *node.Runtime
	cancel  context.CancelFunc
	result  chan error
}

func startTestCluster(t *testing.T, nodeCount int, configure func(*Config)) *testCluster {
	t.Parallel()
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
	c := &testCluster{t: t, meta: metatest.Start(t), config: DefaultConfig()}
	c.config.WorkerCount, c.config.FileSize, c.config.CacheSize = 2, 1<<20, 4<<20
	c.config.FailureTimeout = testFailureTimeout
	if configure != nil {
		configure(&c.config)
	}
	for index := range nodeCount {
		n := &testNode{name: fmt.Sprintf("log-%d", index), directory: t.TempDir()}
		c.nodes = append(c.nodes, n)
		t.Cleanup(func() { c.killNode(n) })
		c.startNode(n)
	}
	for _, n := range c.nodes {
		c.waitUntilReady(n)
	}
	c.clientRuntime = c.openRuntime("client", "gateway", t.TempDir())
	t.Cleanup(c.clientRuntime.Close)
	require.NoError(t, c.clientRuntime.ConnectMeta(t.Context()))
	c.client = logclient.New(c.clientRuntime)
	t.Cleanup(c.client.Close)
	return c
}

func (c *testCluster) openRuntime(name, role, directory string) *node.Runtime {
	runtime, err := node.Open(node.Config{Name: name, Role: role, DataDirectory: directory, MetaEndpoints: c.meta.Endpoints, FaultInjection: true})
	require.NoError(c.t, err)
	return runtime
}

func (c *testCluster) startNode(n *testNode, rules ...faults.Rule) {
	runtime := c.openRuntime(n.name, "log", n.directory)
	runtime.ListenAddress, runtime.AdvertiseAddress = cmp.Or(n.listenAddress, runtime.ListenAddress), n.advertiseAddress
	runtime.Faults.SetRules(rules...)
	adminAddress := runtime.AdminAddress
	ctx, cancel := context.WithCancel(context.Background())
	n.runtime, n.cancel, n.result = runtime, cancel, make(chan error, 1)
	config := c.config
	config.FileSystem = n.fileSystem
	go func() { n.result <- Run(ctx, runtime, config) }()
	c.waitUntil(n.name+" is registered", func() bool { return c.meta.Catalog.GetState().Nodes[n.name].GetAdminAddress() == adminAddress })
}

func (c *testCluster) isReady(n *testNode) bool {
	response, err := http.Get("http://" + n.runtime.AdminAddress + "/readyz")
	require.NoError(c.t, err)
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (c *testCluster) waitUntilReady(n *testNode) {
	c.waitUntil(n.name+" is ready", func() bool { return c.isReady(n) })
}

// stopNode acts as SIGTERM does.
func (c *testCluster) stopNode(n *testNode) {
	n.cancel()
	if err := <-n.result; !errors.Is(err, context.Canceled) && !errors.Is(err, crashfs.ErrPowerLoss) {
		require.NoError(c.t, err)
	}
	n.runtime.Close()
	n.runtime = nil
}

// killNode closes the node's connections before it stops it, so peers get no notice.
func (c *testCluster) killNode(n *testNode) {
	if n.runtime != nil {
		n.runtime.Faults.SetRules(c.buildPeerRules(faults.Fail)...)
		n.runtime.Server.Stop()
		c.stopNode(n)
	}
}

func (c *testCluster) getAddress(n *testNode) string {
	return c.meta.Catalog.GetState().Nodes[n.name].Address
}

// isolateNode blocks what n sends to the other log nodes on its own connections.
func (c *testCluster) isolateNode(n *testNode) {
	n.runtime.Faults.SetRules(c.buildPeerRules(faults.Hang)...)
}

func (c *testCluster) buildPeerRules(action faults.Action) (rules []faults.Rule) {
	for _, other := range c.nodes {
		rules = append(rules, faults.Rule{Point: faults.NetworkSend, Subject: c.getAddress(other), Action: action})
	}
	return rules
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	waittest.WaitUntil(c.t, testTimeout, 5*time.Millisecond, description, condition)
}

func (c *testCluster) createCollection(shardCount, groupCount uint32) *metapb.Collection {
	collection := c.createUnplacedCollection(shardCount, groupCount)
	c.placeCollection(collection)
	return collection
}

func (c *testCluster) createUnplacedCollection(shardCount, groupCount uint32) *metapb.Collection {
	collection, err := c.meta.Catalog.CreateCollection(c.newContext(), &metapb.Collection{
		Name: "images-" + rand.Text(), Dimension: testDimension, Metric: metapb.Metric_METRIC_L2,
		ShardCount: shardCount, LogGroupCount: groupCount, SealIntervalNs: int64(time.Second),
	}, nil)
	require.NoError(c.t, err)
	return collection
}

// placeCollection places group i on up to three of the first three nodes, starting with node i%3.
func (c *testCluster) placeCollection(collection *metapb.Collection) {
	placement := &metapb.Placement{}
	replicaCount := min(len(c.nodes), 3)
	for groupIndex := range int(collection.LogGroupCount) {
		var names []string
		for offset := range replicaCount {
			names = append(names, c.nodes[(groupIndex+offset)%replicaCount].name)
		}
		placement.Groups = append(placement.Groups, &metapb.GroupPlacement{InitialNodes: names, Nodes: names})
	}
	for range collection.ShardCount {
		placement.Shards = append(placement.Shards, &metapb.ShardPlacement{})
	}
	c.meta.PutPlacement(c.t, collection.Id, placement)
}

func (c *testCluster) advanceCheckpoint(collection *metapb.Collection, shardIndex uint32, checkpoint uint64) {
	id := shard.ID{Collection: collection.Id, Index: shardIndex}
	next, err := c.meta.Store.FenceShard(c.newContext(), id, "flush-0")
	require.NoError(c.t, err)
	if checkpoint == next.Checkpoint {
		return
	}
	next.Segments = append(next.Segments, manifest.Segment{SegmentID: manifest.SegmentID{Start: next.Checkpoint, End: checkpoint}, RowCount: 1, Size: 1})
	next.Version, next.Checkpoint = next.Version+1, checkpoint
	require.NoError(c.t, c.meta.Store.CommitManifest(c.newContext(), id, next))
}

func (c *testCluster) readHeads(collection *metapb.Collection) []uint64 {
	heads := make([]uint64, collection.ShardCount)
	request := logclient.HeadsRequest{OnHead: func(shardIndex uint32, head uint64) { heads[shardIndex] = head }}
	for shardIndex := range collection.ShardCount {
		request.Shards = append(request.Shards, shardIndex)
	}
	require.NoError(c.t, c.client.ReadHeads(c.newContext(), collection, request))
	return heads
}

func (c *testCluster) findLeader(collection *metapb.Collection, shardIndex uint32) *testNode {
	c.readHeads(collection)
	name := c.client.GetLeader(collection, shardIndex)
	return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.name == name })]
}

func (c *testCluster) connect(n *testNode) logpb.LogClient {
	connection, err := c.clientRuntime.Connections.Get(c.clientRuntime.GetIdentity(n.name), c.getAddress(n))
	require.NoError(c.t, err)
	return logpb.NewLogClient(connection)
}

// getMetric returns 0 until the node has verified its disk.
func (c *testCluster) getMetric(n *testNode, name string) float64 {
	families, err := n.runtime.Registry.Gather()
	require.NoError(c.t, err)
	for _, family := range families {
		if family.GetName() == name {
			sum, _ := scrape.SumFamily(family)
			return sum
		}
	}
	return 0
}
