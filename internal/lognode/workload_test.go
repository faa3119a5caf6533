package lognode

import (
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// newWrite returns a write of a new one-request producer.
func newWrite(shardIndex uint32, keys ...string) logclient.Write {
	write := logclient.Write{Shard: shardIndex}
	rand.Read(write.Producer[:])
	for _, key := range keys {
		write.Rows = append(write.Rows, record.Row{Key: []byte(key), Vector: make([]byte, 4*testDimension)})
	}
	return write
}

// newLargeWrite returns a write of about 60 KB.
func newLargeWrite(shardIndex uint32, key string) logclient.Write {
	write := newWrite(shardIndex, key)
	write.Rows[0].Attributes = make([]byte, 60_000)
	return write
}

func (c *testCluster) tryAppend(collection *metapb.Collection, write logclient.Write) logclient.AppendResult {
	return c.client.Append(c.newContext(), collection, []logclient.Write{write})[0]
}

func (c *testCluster) appendWrite(collection *metapb.Collection, write logclient.Write) uint64 {
	c.t.Helper()
	result := c.tryAppend(collection, write)
	require.Nil(c.t, result.Err)
	return result.Position
}

// keyCollector is a consumer that keeps the keys in log order.
type keyCollector struct {
	mutex sync.Mutex
	keys  []string
	err   error
}

func (k *keyCollector) Consume(_ uint64, _ shard.EntryID, r record.Record) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, row := range r.Rows() {
		k.keys = append(k.keys, string(row.Key))
	}
	return true
}

func (k *keyCollector) Fail(err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.err = err
}

func (c *testCluster) subscribe(collection *metapb.Collection, shardIndex uint32, afterPosition uint64) *keyCollector {
	collector := &keyCollector{}
	c.t.Cleanup(c.client.Subscribe(collection, shardIndex, afterPosition, collector).Close)
	return collector
}

// waitForKeys returns once the collector has count keys or its subscription has failed.
func (c *testCluster) waitForKeys(collector *keyCollector, count int) (keys []string, err error) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("the subscription delivers %d rows", count), func() bool {
		collector.mutex.Lock()
		defer collector.mutex.Unlock()
		keys, err = slices.Clone(collector.keys), collector.err
		return len(keys) >= count || err != nil
	})
	return keys, err
}

func (c *testCluster) requireKeys(collector *keyCollector, expected ...string) {
	c.t.Helper()
	keys, err := c.waitForKeys(collector, len(expected))
	require.NoError(c.t, err)
	require.Equal(c.t, expected, keys)
}

// workload appends unique keys to every shard from several producers, while subscriptions follow the shards.
type workload struct {
	cluster      *testCluster
	collection   *metapb.Collection
	collectors   []*keyCollector
	producers    sync.WaitGroup
	stopped      atomic.Bool
	requestCount atomic.Int64

	mutex sync.Mutex
	// acknowledged maps each shard's positions to keys.
	acknowledged []map[uint64]string
}

func (c *testCluster) startWorkload(collection *metapb.Collection) *workload {
	w := &workload{cluster: c, collection: collection}
	for shardIndex := range collection.ShardCount {
		w.collectors = append(w.collectors, c.subscribe(collection, shardIndex, 0))
		w.acknowledged = append(w.acknowledged, map[uint64]string{})
	}
	for producer := range byte(4) {
		w.producers.Go(func() { w.runProducer(record.ProducerID{producer}) })
	}
	c.t.Cleanup(w.stop)
	w.waitForProgress()
	return w
}

func (w *workload) runProducer(producer record.ProducerID) {
	for sequence := uint64(1); !w.stopped.Load(); sequence++ {
		key := fmt.Sprintf("%d-%d", producer[0], sequence)
		var writes []logclient.Write
		for shardIndex := range w.collection.ShardCount {
			write := newWrite(shardIndex, key)
			write.WriteHeader = record.WriteHeader{Producer: producer, Sequence: sequence, LowestPendingSequence: sequence}
			writes = append(writes, write)
		}
		for shardIndex, result := range w.cluster.client.Append(w.cluster.t.Context(), w.collection, writes) {
			if !assert.Nil(w.cluster.t, result.Err) {
				return
			}
			w.mutex.Lock()
			assert.Empty(w.cluster.t, w.acknowledged[shardIndex][result.Position], "position %d was assigned twice", result.Position)
			w.acknowledged[shardIndex][result.Position] = key
			w.mutex.Unlock()
		}
		w.requestCount.Add(1)
	}
}

// waitForProgress returns once requests that began after the call have been acknowledged by every shard.
func (w *workload) waitForProgress() {
	w.cluster.t.Helper()
	target := w.requestCount.Load() + 20
	w.cluster.waitUntil("writes are acknowledged", func() bool { return w.requestCount.Load() >= target })
}

func (w *workload) stop() {
	w.stopped.Store(true)
	w.producers.Wait()
}

// verifyHistory checks that each log holds exactly the acknowledged writes, at the acknowledged positions.
func (w *workload) verifyHistory() {
	w.waitForProgress()
	w.stop()
	for shardIndex, head := range w.cluster.readHeads(w.collection) {
		require.Len(w.cluster.t, w.acknowledged[shardIndex], int(head))
		expected := make([]string, head)
		for position, key := range w.acknowledged[shardIndex] {
			expected[position-1] = key
		}
		w.cluster.requireKeys(w.collectors[shardIndex], expected...)
		w.cluster.requireKeys(w.cluster.subscribe(w.collection, uint32(shardIndex), 0), expected...)
	}
}
