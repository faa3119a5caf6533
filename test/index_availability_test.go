package test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/indexer"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestMirrorsBuildAndSweepInTurn(t *testing.T) {
	const rowCount = 60_000
	c := startSyntheticCollection(t, buildIndexConfig(2), client.Collection{})
	c.writeRows(0, rowCount/3, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	hasNoHolder := func(index *metapb.Index) bool { return len(index.MaintenanceLockHolders) == 0 }
	c.waitForIndex(hasNoHolder)

	c.cluster.AddFaults("query", faults.Rule{Point: liveindex.FaultBeforeBuild, Action: faults.Hang})
	c.writeRows(rowCount/3, rowCount, c.generator.FillRow)
	holders := c.waitForIndex(func(index *metapb.Index) bool {
		return 2*index.Codebook.RowCount > rowCount && len(index.MaintenanceLockHolders) > 0
	}).MaintenanceLockHolders
	require.Len(t, holders, 1)
	require.False(t, c.isSearchExact())

	// The holder's mirror proceeds once the holder has lost its lease, and the holder releases the lock after its restart.
	c.cluster.KillNodes(holders[0])
	c.cluster.StartNodes(holders[0])
	c.waitForIndex(func(index *metapb.Index) bool {
		return len(index.MaintenanceLockHolders) == 1 && index.MaintenanceLockHolders[0] != holders[0]
	})
	c.cluster.ClearFaults("query")
	c.WaitUntilIndexReady()
	c.waitForIndex(hasNoHolder)

	// These dead entries are due for a sweep, and too few for one that does not wait for its turn.
	const deletedRowCount = rowCount / 40
	c.deleteRows(0, deletedRowCount)
	harness.WaitUntil(t, "both mirrors have swept", func() bool {
		require.LessOrEqual(t, len(c.getIndex().MaintenanceLockHolders), 1)
		return c.sumListMetric("rows") <= 2*(rowCount-deletedRowCount*3/4)
	})
	c.waitForIndex(hasNoHolder)
}

func TestMirrorsEvictInTurn(t *testing.T) {
	const batchSize = 500
	d := startIndexDriver(t, buildIndexConfig(2, "--memory-limit=12MiB"), client.Collection{Dimension: 2048, ShardCount: 2})
	var rowCount uint64
	insertBatch := func() {
		d.InsertKeys(rowCount, rowCount+batchSize)
		rowCount += batchSize
	}
	for rowCount < trainingRowCount {
		insertBatch()
	}
	d.WaitUntilIndexReady()
	d.cluster.AddFaults("flush", faults.Rule{Point: indexer.FaultBeforeTraining, Action: faults.Hang})
	getListLimit := func() float64 {
		require.NoError(t, d.Session.Count(t.Context(), load.Strong))
		return d.cluster.SumMetric("query", "veclog_query_index_limit_bytes") - d.cluster.SumMetric("query", "veclog_query_index_bytes")
	}
	getFreeBytes := func() float64 {
		return liveindex.ServingMemoryShare*getListLimit() - d.sumListMetric("bytes")
	}
	for getFreeBytes() >= 0 && d.sumListMetric("evictions_total") == 0 {
		insertBatch()
	}
	harness.WaitUntil(t, "a node has evicted its lists and cannot build them again", func() bool {
		index, err := d.cluster.Client.DescribeIndex(t.Context(), d.Name)
		return err == nil && strings.Contains(index.Error, "--memory-limit")
	})
	previousCount := d.sumListMetric("searches_total")
	harness.WaitUntil(t, "its mirror answers from its lists", func() bool {
		d.isSearchExact()
		return d.sumListMetric("searches_total") >= previousCount+50
	})
	require.Equal(t, 1.0, d.sumListMetric("evictions_total"))

	// A drain of the node with the only lists could never finish.
	for _, node := range d.cluster.SelectNodes("query") {
		if d.cluster.SumMetric(node.Name, "veclog_query_list_evictions_total") == 0 {
			harness.WaitUntil(t, "the drain fails", func() bool {
				remainingCount, err := d.cluster.Client.DrainNode(t.Context(), node.Name)
				require.True(t, err != nil || remainingCount == 2, "%d shards remain", remainingCount)
				return err != nil && strings.Contains(err.Error(), "cannot finish") && strings.Contains(err.Error(), "--memory-limit")
			})
			require.NoError(t, d.cluster.Client.CancelDrain(t.Context(), node.Name))
		}
	}

	for getListLimit()/2 >= d.sumListMetric("bytes") && d.sumListMetric("evictions_total") == 1 {
		insertBatch()
	}
	harness.WaitUntil(t, "the mirror evicts the lists that exceed its limit", func() bool { return d.sumListMetric("evictions_total") == 2 })
}

func TestAnyReplicaRequestsTheReplacementOfALostCodebook(t *testing.T) {
	d := startIndexDriver(t, buildIndexConfig(2), client.Collection{ShardCount: 4})
	d.InsertKeys(0, trainingRowCount)
	codebook := d.waitForNewCodebook(nil)
	for _, path := range d.listIndexKeys() {
		if strings.Contains(path, indexfile.GetCodebookKey(d.id, codebook.Id)) {
			require.NoError(t, os.Remove(path))
		}
	}
	d.cluster.RestartNodes(d.ListShards()[0].QueryNodes[1])
	d.waitForNewCodebook(codebook)
}

func TestShardLeavesItsListsOnlyForOtherLists(t *testing.T) {
	config := buildIndexConfig(2)
	config.ExtraFlags["meta"] = []string{"--query-replicas=1"}
	d := startIndexDriver(t, config, client.Collection{ShardCount: 4})
	d.cluster.AddFaults("query-1", faults.Rule{Point: objectstore.FaultGet, Subject: "codebook", Action: faults.Fail})
	d.InsertKeys(0, trainingRowCount)
	harness.WaitUntil(t, "query-0 answers from its lists", func() bool {
		d.isSearchExact()
		return d.sumListMetric("searches_total") > 0
	})
	drained := make(chan error, 1)
	go func() {
		_, err := d.cluster.RunCommand("drain", "query-0")
		drained <- err
	}()
	harness.WaitUntil(t, "query-1 has loaded every shard", func() bool {
		return d.cluster.SumMetric("query-1", "veclog_query_live_rows") == trainingRowCount && d.cluster.SumMetric("query-1", "veclog_query_stale_shards") == 0
	})
	// The placement of another collection proves that the coordinator has planned since.
	d.cluster.CreateCollection(client.Collection{Name: "other", ShardCount: 1})
	require.True(t, slices.ContainsFunc(d.ListShards(), func(shard client.Shard) bool { return slices.Contains(shard.QueryNodes, "query-0") }))

	d.cluster.ClearFaults("query-1")
	require.NoError(t, <-drained)
	d.WaitUntilIndexReady()
	require.False(t, d.isSearchExact())
}

func TestListsEraseADeletedRowAfterThePurgeDelay(t *testing.T) {
	config := buildIndexConfig(1)
	config.ExtraFlags["flush"] = append(config.ExtraFlags["flush"], "--purge-delay=1s")
	c := startSyntheticCollection(t, config, client.Collection{})
	c.writeRows(0, trainingRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	c.deleteRows(0, 1)
	harness.WaitUntil(t, "the lists lack the entry of the deleted row", func() bool { return c.sumListMetric("rows") == trainingRowCount-1 })
}
