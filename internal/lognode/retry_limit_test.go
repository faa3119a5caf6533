package lognode

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func newDelete(shardIndex uint32, key string) logclient.Write {
	write := newWrite(shardIndex)
	write.Rows = []record.Row{{Key: []byte(key), Deleted: true}}
	return write
}

func TestFullRetryTablesRefuseOnlyTheirCollection(t *testing.T) {
	const maxEntryCount, shardCount = 360, 4
	c := startTestCluster(t, 1, func(config *Config) { config.MaxRetryEntries = maxEntryCount })
	busy, neighbor := c.createCollection(shardCount, 2), c.createCollection(1, 1)
	appendUntilRefused := func(buildWrite func(shardIndex uint32) logclient.Write) (count int) {
		for ; ; count++ {
			require.Less(t, count, maxEntryCount)
			if failure := c.tryAppend(busy, buildWrite(uint32(count%shardCount))).Err; failure != nil {
				require.Contains(t, failure.Message, "max-retry-entries")
				return count
			}
		}
	}
	original := newWrite(0, "original")
	c.appendWrite(busy, original)
	require.Greater(t, appendUntilRefused(func(shardIndex uint32) logclient.Write { return newWrite(shardIndex, "a") }), maxEntryCount*3/4)
	require.Zero(t, appendUntilRefused(func(shardIndex uint32) logclient.Write {
		binding := newWrite(shardIndex)
		binding.WriteHeader = record.NewBinding(binding.Producer, 0, true)
		return binding
	}), "refused inserts must not take the entries that are reserved for deletes")
	require.Positive(t, appendUntilRefused(func(shardIndex uint32) logclient.Write { return newDelete(shardIndex, "a") }))

	require.EqualValues(t, 1, c.appendWrite(busy, original))
	for range 10 {
		c.appendWrite(neighbor, newWrite(0, "b"))
	}
}

func TestClosedProducerKeepsOneEntryAndRejectsLateAttempts(t *testing.T) {
	const shardCount = 16
	c := startTestCluster(t, 3, disableRetention)
	collection := c.createCollection(shardCount, 1)
	writes := make([]logclient.Write, shardCount)
	for index := range writes {
		writes[index] = newWrite(uint32(index), "a")
		writes[index].Producer, writes[index].Sequence = record.ProducerID{1}, 1
		c.appendWrite(collection, writes[index])
	}
	for _, id := range []record.ProducerID{{1}, {1}, {2}} {
		c.appendWrite(collection, logclient.Write{Write: record.Write{WriteHeader: record.NewOptionalProducerClose(id)}})
	}
	requireClosed := func() {
		for _, late := range writes {
			require.Equal(t, logpb.Code_CODE_EXPIRED, c.tryAppend(collection, late).Err.Code)
		}
		for _, n := range c.nodes {
			c.waitUntil(n.name+" holds only the close", func() bool { return c.getMetric(n, "veclog_log_retry_entries") == 1 })
		}
	}
	requireClosed()

	for shardIndex := range uint32(shardCount) {
		c.advanceCheckpoint(collection, shardIndex, 1)
	}
	for _, n := range c.nodes {
		c.waitForTruncation(n, collection, 0)
	}
	for _, n := range c.nodes {
		c.stopNode(n)
		c.startNode(n)
		c.waitUntilReady(n)
	}
	requireClosed()
}

func TestClosedLogAnswersRetriesButRefusesNewWritesAfterRestarts(t *testing.T) {
	c := startTestCluster(t, 3, disableRetention)
	collection := c.createCollection(2, 1)
	// The log is truncated only if that frees more bytes than its snapshot takes.
	const rowCount = 200
	committed := newWrite(0, slices.Repeat([]string{"a"}, rowCount)...)
	c.appendWrite(collection, committed)
	closeLogAndRetry := func() {
		c.appendWrite(collection, logclient.BuildProducerClose(collection, record.AllProducers)[0])
		require.EqualValues(t, rowCount, c.appendWrite(collection, committed))
	}
	closeLogAndRetry()
	c.advanceCheckpoint(collection, 0, rowCount)
	for _, n := range c.nodes {
		c.waitForTruncation(n, collection, 0)
	}
	// After the second round, every replica has the close from a Raft snapshot.
	for _, losesDisk := range []bool{false, true} {
		for _, n := range c.nodes {
			if c.stopNode(n); losesDisk {
				n.directory = t.TempDir()
				t.Cleanup(func() { c.killNode(n) })
			}
			c.startNode(n)
			c.waitUntilReady(n)
			require.Equal(t, logpb.Code_CODE_DROPPED, c.tryAppend(collection, newWrite(1, "b")).Err.Code)
		}
	}
	closeLogAndRetry()
}
