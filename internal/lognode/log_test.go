package lognode

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

func disableRetention(config *Config) { config.RetentionTime = 0 }

// sendRecord sends one record for shard 0 to n, without the client's routing and retries.
func (c *testCluster) sendRecord(n *testNode, collection *metapb.Collection, writes ...record.Write) logpb.Log_AppendClient {
	call, err := c.connect(n).Append(c.newContext())
	require.NoError(c.t, err)
	records := [][]byte{record.Format{Dimension: testDimension}.Build(writes).Bytes()}
	require.NoError(c.t, call.Send(&logpb.AppendRequest{CollectionId: collection.Id, Shards: []uint32{0}, Records: records}))
	return call
}

// waitForTruncation returns once n no longer holds position 1 of the shard.
func (c *testCluster) waitForTruncation(n *testNode, collection *metapb.Collection, shardIndex uint32) {
	c.waitUntil(n.name+" truncates its log", func() bool {
		call, err := c.connect(n).Subscribe(c.newContext())
		require.NoError(c.t, err)
		start := &logpb.SubscriptionStart{CollectionId: collection.Id, Shard: shardIndex}
		require.NoError(c.t, call.Send(&logpb.SubscribeRequest{Starts: []*logpb.SubscriptionStart{start}}))
		response, err := call.Recv()
		require.NoError(c.t, err)
		require.NoError(c.t, call.CloseSend())
		return len(response.Ends) > 0 && response.Ends[0].Code == logpb.Code_CODE_TRUNCATED
	})
}

func TestShardsOfOneGroupHaveTheirOwnPositions(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	collection := c.createCollection(5, 2)
	early := c.subscribe(collection, 2, 0)
	ahead := c.subscribe(collection, 2, 2)
	require.EqualValues(t, 2, c.appendWrite(collection, newWrite(2, "a", "b")))
	require.EqualValues(t, 1, c.appendWrite(collection, newWrite(4, "c")))
	require.EqualValues(t, 3, c.appendWrite(collection, newWrite(2, "d")))
	require.Equal(t, []uint64{0, 0, 3, 0, 1}, c.readHeads(collection))
	c.requireKeys(early, "a", "b", "d")
	c.requireKeys(ahead, "d")
	c.requireKeys(c.subscribe(collection, 2, 2), "d")
}

func TestRetryReturnsOriginalPositionAfterFailover(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection := c.createCollection(1, 1)
	live := c.subscribe(collection, 0, 0)
	original, binding := newWrite(0, "a"), newWrite(0)
	c.appendWrite(collection, original)
	c.appendWrite(collection, binding)
	c.appendWrite(collection, newWrite(0, "b"))
	c.killNode(c.findLeader(collection, 0))

	require.EqualValues(t, 1, c.appendWrite(collection, original))
	c.appendWrite(collection, binding)
	binding.PayloadHash++
	require.Equal(t, logpb.Code_CODE_PAYLOAD_MISMATCH, c.tryAppend(collection, binding).Err.Code)
	c.requireKeys(live, "a", "b")
	c.requireKeys(c.subscribe(collection, 0, 0), "a", "b")
	late := newWrite(0, "c")
	late.RetryAgeMillis = 290_000
	require.Equal(t, logpb.Code_CODE_EXPIRED, c.tryAppend(collection, late).Err.Code)
	require.Equal(t, []uint64{2}, c.readHeads(collection))
}

func TestDuplicateOfUncommittedWriteIsRemovedFromRecord(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	collection := c.createCollection(1, 1)
	first, second := newWrite(0, "a", "b").Write, newWrite(0, "c").Write
	call := c.sendRecord(c.findLeader(collection, 0), collection, first, first, second)
	positions := map[uint64]uint64{}
	for len(positions) < 3 {
		response, err := call.Recv()
		require.NoError(t, err)
		require.Empty(t, response.Failures)
		for index, writeID := range response.WriteIds {
			positions[writeID] = response.Positions[index]
		}
	}
	require.Equal(t, map[uint64]uint64{0: 2, 1: 2, 2: 3}, positions)
	c.requireKeys(c.subscribe(collection, 0, 0), "a", "b", "c")
}

func TestHistorySurvivesKillsAndFullRestart(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	load := c.startWorkload(c.createCollection(8, 3))
	for _, n := range c.nodes {
		c.killNode(n)
		load.waitForProgress()
		c.startNode(n)
	}
	for _, n := range c.nodes {
		c.killNode(n)
	}
	for _, n := range c.nodes {
		c.startNode(n)
	}
	load.verifyHistory()
}

func TestBlockedConsumerCatchesUpFromDisk(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	collection := c.createCollection(2, 1)
	collectors := []*keyCollector{c.subscribe(collection, 0, 0), c.subscribe(collection, 1, 0)}
	var keys []string
	func() {
		collectors[0].mutex.Lock()
		defer collectors[0].mutex.Unlock()
		// 48 MB exceed the stream's queue, the gRPC window and the WAL cache together.
		for round := range 20 {
			var writes []logclient.Write
			key := fmt.Sprint(round)
			for range 20 {
				writes = append(writes, newLargeWrite(0, key), newLargeWrite(1, key))
				keys = append(keys, key)
			}
			for _, result := range c.client.Append(c.newContext(), collection, writes) {
				require.Nil(t, result.Err)
			}
		}
	}()
	for shardIndex, collector := range collectors {
		c.appendWrite(collection, newWrite(uint32(shardIndex), "last"))
		c.requireKeys(collector, append(keys, "last")...)
	}
}

func TestPacedReplayReachesTheHeadDuringWrites(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	collection := c.createCollection(1, 1)
	var keys []string
	appendKey := func(write func(key string) logclient.Write) {
		keys = append(keys, fmt.Sprint(len(keys)))
		c.appendWrite(collection, write(keys[len(keys)-1]))
	}
	// 6 MB exceed the pacer's burst.
	for range 100 {
		appendKey(func(key string) logclient.Write { return newLargeWrite(0, key) })
	}
	time.Sleep(group.MinReplayLag)
	appendSmallWrite := func() { appendKey(func(key string) logclient.Write { return newWrite(0, key) }) }
	appendSmallWrite()
	collector := c.subscribe(collection, 0, 0)
	c.waitUntil("the backlog is replayed", func() bool {
		appendSmallWrite()
		return c.getMetric(c.nodes[0], "veclog_log_replayed_bytes_total") > 5e6
	})
	c.requireKeys(collector, keys...)
}

func TestTruncationKeepsPositionsAndRetryTable(t *testing.T) {
	c := startTestCluster(t, 3, disableRetention)
	collection := c.createCollection(2, 1)
	c.readHeads(collection)
	lagging := c.nodes[2]
	c.killNode(lagging)
	original := newLargeWrite(0, "a")
	c.advanceCheckpoint(collection, 0, c.appendWrite(collection, original))
	c.waitForTruncation(c.nodes[0], collection, 0)
	c.waitForTruncation(c.nodes[1], collection, 0)
	c.appendWrite(collection, newWrite(1, "b"))

	// The lagging node needs a snapshot, and is then the only one that can lead.
	c.startNode(lagging)
	c.killNode(c.nodes[0])
	c.appendWrite(collection, newWrite(0, "c"))
	require.Positive(t, c.getMetric(lagging, "veclog_log_snapshots_received_total"))
	c.killNode(c.nodes[1])
	c.killNode(lagging)
	c.startNode(lagging)
	c.startNode(c.nodes[0])

	require.EqualValues(t, 1, c.appendWrite(collection, original))
	_, err := c.waitForKeys(c.subscribe(collection, 0, 0), 1)
	require.ErrorIs(t, err, logclient.ErrTruncated)
	c.requireKeys(c.subscribe(collection, 0, 1), "c")
	c.requireKeys(c.subscribe(collection, 1, 0), "b")
}

func TestBacklogRefusalEndsWithCheckpoint(t *testing.T) {
	c := startTestCluster(t, 1, func(config *Config) { config.MaxShardBacklog = 200_000 })
	collection := c.createCollection(2, 1)
	original := newLargeWrite(0, "a")
	head := c.appendWrite(collection, original)
	result := c.tryAppend(collection, newLargeWrite(0, "b"))
	for ; result.Err == nil; result = c.tryAppend(collection, newLargeWrite(0, "b")) {
		head = result.Position
		require.Less(t, head, uint64(10))
	}
	require.Equal(t, logpb.Code_CODE_OVERLOADED, result.Err.Code)
	require.Contains(t, result.Err.Message, "max-shard-backlog")
	require.EqualValues(t, 1, c.appendWrite(collection, original), "a retry precedes admission")
	require.EqualValues(t, 1, c.appendWrite(collection, newWrite(1, "c")), "the limit applies per shard")

	c.advanceCheckpoint(collection, 0, head)
	c.waitUntil("the shard accepts writes", func() bool { return c.tryAppend(collection, newLargeWrite(0, "d")).Err == nil })
	c.requireKeys(c.subscribe(collection, 0, head), "d")
}

func TestDropEndsSubscriptionsAndAppends(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "a"))
	collector := c.subscribe(collection, 0, 0)
	c.requireKeys(collector, "a")
	require.NoError(t, c.meta.PurgeCollection(c.newContext(), collection.Name, collection.Id))
	_, err := c.waitForKeys(collector, 2)
	require.ErrorIs(t, err, logclient.ErrDropped)
	c.waitUntil("the replica is closed", func() bool { return c.getMetric(c.nodes[0], "veclog_log_backlog_bytes") == 0 })
	response, err := c.sendRecord(c.nodes[0], collection, newWrite(0, "b").Write).Recv()
	require.NoError(t, err)
	require.Equal(t, logpb.Code_CODE_DROPPED, response.Failures[0].Code)
}
