package harness

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
)

// Collection is a collection with a model of its contents. Requests through Session are checked
// against the model; a test that writes through a plain client cannot use Session.
type Collection struct {
	client.Collection
	Session *load.Session
	cluster *Cluster
}

// CreateCollection creates a collection. The defaults of schema are the name "test", 8 dimensions,
// the l2 metric, 8 shards and a seal interval of 200 ms.
func (c *Cluster) CreateCollection(schema client.Collection) *Collection {
	c.t.Helper()
	return c.createCollection(schema, false)
}

// CreateIndexedCollection is CreateCollection with an index, and with rows that have attributes for filters.
func (c *Cluster) CreateIndexedCollection(schema client.Collection) *Collection {
	c.t.Helper()
	collection := c.createCollection(schema, true)
	collection.CreateIndex()
	return collection
}

func (c *Cluster) createCollection(schema client.Collection, hasAttributes bool) *Collection {
	c.t.Helper()
	schema.Name = cmp.Or(schema.Name, "test")
	schema.Dimension = cmp.Or(schema.Dimension, 8)
	schema.Metric = cmp.Or(schema.Metric, client.L2)
	schema.ShardCount = cmp.Or(schema.ShardCount, 8)
	schema.SealInterval = cmp.Or(schema.SealInterval, 200*time.Millisecond)
	created, err := c.Client.CreateCollection(c.t.Context(), schema)
	require.NoError(c.t, err)
	config := checker.Config{
		Seed: 1, Dimension: schema.Dimension, ShardCount: schema.ShardCount, Metric: string(schema.Metric), VectorType: string(created.VectorType),
		KeyPrefix: "key-", HasAttributes: hasAttributes,
	}
	return &Collection{Collection: created, Session: load.NewSession(c.Client, schema.Name, config), cluster: c}
}

// CreateIndex adds an index with the default target recall.
func (c *Collection) CreateIndex() {
	c.cluster.t.Helper()
	require.NoError(c.cluster.t, c.Session.CreateIndex(c.cluster.t.Context(), client.IndexOptions{}))
}

// WaitUntilIndexReady waits until every search can use the index's latest training.
func (c *Collection) WaitUntilIndexReady() {
	c.cluster.t.Helper()
	WaitUntil(c.cluster.t, "the index is ready", func() bool {
		index, err := c.cluster.Client.DescribeIndex(c.cluster.t.Context(), c.Name)
		return err == nil && index.State == client.IndexReady
	})
}

// MeasureRecall returns the top-10 recall of queryCount checked searches for held-out queries with filter.
// No load may be running.
func (c *Collection) MeasureRecall(queryCount int, filter checker.Filter) float64 {
	t := c.cluster.t
	t.Helper()
	require.NoError(t, c.Session.SettleAllWrites(t.Context()))
	random := rand.New(rand.NewPCG(1, 1))
	for range queryCount {
		query := c.Session.NewHeldOutQuery(random, 10)
		query.Filter, query.IsSampled = filter, true
		require.NoError(t, c.Session.Search(t.Context(), query, load.Strong, nil))
	}
	evaluations, err := c.Session.EvaluateSamples(t.Context())
	require.NoError(t, err)
	var counts checker.RecallCounts
	for _, evaluation := range evaluations {
		counts.Add(evaluation.Neighbors)
	}
	require.Positive(t, counts.Expected)
	return float64(counts.Returned) / float64(counts.Expected)
}

// InsertKeys writes a new version of each key with an index in [first, end).
func (c *Collection) InsertKeys(first, end uint64) {
	c.cluster.t.Helper()
	for keys := range slices.Chunk(load.ListKeys(first, end), 1000) {
		_, err := c.Session.Insert(c.cluster.t.Context(), keys)
		require.NoError(c.cluster.t, err)
	}
}

// DeleteKeys deletes each key with an index in [first, end).
func (c *Collection) DeleteKeys(first, end uint64) {
	c.cluster.t.Helper()
	for keys := range slices.Chunk(load.ListKeys(first, end), 1000) {
		_, err := c.Session.Delete(c.cluster.t.Context(), keys)
		require.NoError(c.cluster.t, err)
	}
}

// Flush returns once every acknowledged write is in object storage.
func (c *Collection) Flush() {
	c.cluster.t.Helper()
	_, err := c.cluster.Client.Flush(c.cluster.t.Context(), c.Name)
	require.NoError(c.cluster.t, err)
}

// ListShards returns the state of every shard.
func (c *Collection) ListShards() []client.Shard {
	c.cluster.t.Helper()
	shards, err := c.cluster.Client.ListShards(c.cluster.t.Context(), c.Name)
	require.NoError(c.cluster.t, err)
	return shards
}

// WaitUntilSealed waits, without a flush call, until every shard's checkpoint is at its head.
func (c *Collection) WaitUntilSealed() {
	c.cluster.t.Helper()
	WaitUntil(c.cluster.t, "every checkpoint reaches its head", func() bool {
		return !slices.ContainsFunc(c.ListShards(), func(shard client.Shard) bool { return shard.LogLeader == "" || shard.Checkpoint < shard.Head })
	})
}

// VerifyHistory reads every key, and fails the test if that or any earlier answer contradicts the model.
func (c *Collection) VerifyHistory() {
	c.cluster.t.Helper()
	require.NoError(c.cluster.t, c.Session.Verify(NewContext(c.cluster.t)))
}

// Load is a checked background load.
type Load struct {
	*load.Background
	t          *testing.T
	collection *Collection
}

// StartLoad runs checked writes and reads in the background.
func (c *Collection) StartLoad(config load.Config) *Load {
	t := c.cluster.t
	background := c.Session.Start(t.Context(), config)
	t.Cleanup(func() { t.Logf("load on %s: %+v", c.Name, background.Stop()) })
	return &Load{background, t, c}
}

// WaitForWrites waits until rowCount more rows are acknowledged.
func (l *Load) WaitForWrites(rowCount int) {
	l.t.Helper()
	expected := l.GetStatistics().AcknowledgedRowCount + rowCount
	WaitUntil(l.t, "writes succeed", func() bool { return l.GetStatistics().AcknowledgedRowCount >= expected })
}

// WaitForReads waits until readCount more reads succeed.
func (l *Load) WaitForReads(readCount int) {
	l.t.Helper()
	expected := l.GetStatistics().ReadCount + readCount
	WaitUntil(l.t, "reads succeed", func() bool { return l.GetStatistics().ReadCount >= expected })
}

// WaitForApproximateSearches waits until searchCount more searches use the index.
func (l *Load) WaitForApproximateSearches(searchCount int) {
	l.t.Helper()
	expected := l.GetStatistics().ApproximateSearchCount + searchCount
	WaitUntil(l.t, "searches use the index", func() bool { return l.GetStatistics().ApproximateSearchCount >= expected })
}

// WaitForProgress waits until more writes and reads succeed than could have been in progress.
func (l *Load) WaitForProgress() {
	l.t.Helper()
	l.WaitForWrites(500)
	l.WaitForReads(50)
}

// StopAndVerify stops the load, verifies the history, and requires that no request failed.
func (l *Load) StopAndVerify() load.Statistics {
	l.t.Helper()
	statistics := l.Stop()
	l.collection.VerifyHistory()
	require.NoError(l.t, statistics.LastError, "%d writes and %d reads failed", statistics.FailedWriteCount, statistics.FailedReadCount)
	return statistics
}
