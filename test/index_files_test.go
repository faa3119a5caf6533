package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/indexer"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// indexDriver requests trainings of a collection that is too small for its query nodes to do so, and inspects the results.
type indexDriver struct {
	*harness.Collection
	t        *testing.T
	cluster  *harness.Cluster
	metadata *metastore.Store
	catalog  *metastore.Catalog
	store    objectstore.Store
	id       uint64
}

func startIndexDriver(t *testing.T, config devcluster.Config, schema client.Collection) *indexDriver {
	t.Parallel()
	d := &indexDriver{t: t, cluster: harness.StartCluster(t, config)}
	d.Collection = d.cluster.CreateIndexedCollection(schema)
	d.metadata, d.catalog = d.cluster.OpenMetadata()
	d.id = d.catalog.GetState().CollectionsByName[d.Name].Id
	var err error
	d.store, err = objectstore.Open(d.cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	return d
}

func (d *indexDriver) requestTraining(liveRowCount uint64) {
	require.NoError(d.t, d.metadata.UpdateIndex(d.t.Context(), d.id, func(index *metapb.Index) bool {
		index.TrainingRequest = &metapb.TrainingRequest{LiveRowCount: liveRowCount, Reason: "test"}
		return true
	}))
}

func (d *indexDriver) waitForIndex(condition func(*metapb.Index) bool) *metapb.Index {
	d.t.Helper()
	ctx := harness.NewContext(d.t)
	_, err := d.catalog.Sync(ctx)
	require.NoError(d.t, err)
	state, err := d.catalog.WaitUntil(ctx, func(state *metastore.CatalogState) bool { return condition(state.Indexes[d.id]) })
	require.NoError(d.t, err, "the index is %v", d.catalog.GetState().Indexes[d.id])
	return state.Indexes[d.id]
}

func (d *indexDriver) waitForPromotion() *metapb.Codebook {
	d.t.Helper()
	return d.waitForIndex(func(index *metapb.Index) bool { return index.TrainingRequest == nil }).Codebook
}

func (d *indexDriver) listIndexKeys() []string {
	return slices.DeleteFunc(listStoredObjects(d.t, d.cluster), func(key string) bool { return !strings.Contains(key, indexfile.GetPrefix(d.id)) })
}

// waitForFiles waits until the index objects are reference and one intact file for each segment, and their row count is expected.
func (d *indexDriver) waitForFiles(reference *metapb.Codebook, isRowCountExpected func(rowCount int) bool) {
	d.t.Helper()
	ctx := d.t.Context()
	data, err := indexfile.LoadCodebook(ctx, d.store, d.id, reference)
	require.NoError(d.t, err)
	codebook, err := ivf.DecodeCodebook(data)
	require.NoError(d.t, err)
	layout := indexfile.Layout{CodebookID: reference.Id, ListCount: reference.ListCount, EntrySize: codebook.EntrySize()}
	harness.WaitUntil(d.t, "the index files match the manifests", func() bool {
		manifests, err := d.metadata.ListManifests(ctx, d.id)
		require.NoError(d.t, err)
		fileCount, rowCount := 0, 0
		for shardIndex, current := range manifests {
			files := indexfile.Shard{Store: d.store, ID: shard.ID{Collection: d.id, Index: shardIndex}, Layout: layout}
			for _, entry := range current.Segments {
				if err := files.VisitBlocks(ctx, entry, func(block *indexfile.Block) error { rowCount += len(block.Positions); return nil }); err != nil {
					require.ErrorIs(d.t, err, objectstore.ErrNotFound)
					return false
				}
				fileCount++
			}
		}
		return isRowCountExpected(rowCount) && len(d.listIndexKeys()) == 1+fileCount
	})
}

func TestIndexTrainsOnUnsealedRowsAndIsRestored(t *testing.T) {
	d := startIndexDriver(t, devcluster.Config{}, client.Collection{SealInterval: time.Hour})
	d.InsertKeys(0, 3000)
	d.requestTraining(3000)
	codebook := d.waitForPromotion()
	require.EqualValues(t, 3000, codebook.RowCount)
	d.InsertKeys(3000, 4000)
	d.Flush()
	d.waitForFiles(codebook, func(rowCount int) bool { return rowCount == 4000 })
	harness.WaitUntil(t, "the new seals are encoded from their write buffers", func() bool {
		return d.cluster.SumMetric("flush", "veclog_flush_index_buffered_rows_total") == 1000
	})

	// The index objects are lost, and the restore needs none.
	require.NoError(t, d.store.DeleteAll(t.Context(), indexfile.GetPrefix(d.id)))
	report, err := runRestore(t, d.cluster, d.cluster.GetObjectStoreURL(), "--collection", d.Name, "--as", "copy")
	require.NoError(t, err)
	require.EqualValues(t, 4000, report.Collections[0].RowCount)
	index, err := d.cluster.Client.DescribeIndex(t.Context(), "copy")
	require.NoError(t, err)
	require.Equal(t, 0.95, index.TargetRecall)
}

func TestIndexBuildSurvivesACrashAtEveryStage(t *testing.T) {
	d := startIndexDriver(t, buildEagerCompactionConfig(), client.Collection{ShardCount: 4})
	d.InsertKeys(0, 2000)
	background := d.StartLoad(load.Config{KeyCount: 2000, TopK: 10, ReaderCount: 1, MaxBatchSize: 8, DeleteFraction: 0.1})
	var codebook *metapb.Codebook
	for _, rule := range []faults.Rule{
		{Point: indexer.FaultBeforeTraining}, {Point: indexer.FaultBeforePublish}, {Point: objectstore.FaultAfterPut, Subject: ".index"},
	} {
		trainer := d.ListShards()[0].FlushNode
		rule.Action = faults.Crash
		d.cluster.AddFaults(trainer, rule)
		d.requestTraining(2000)
		d.cluster.WaitForCrash(trainer)
		d.cluster.StartNodes(trainer)
		previous := codebook
		codebook = d.waitForPromotion()
		require.NotEqual(t, previous.GetId(), codebook.Id, fmt.Sprint(rule))
		background.WaitForProgress()
	}
	background.StopAndVerify()
	d.Flush()
	d.waitForFiles(codebook, func(rowCount int) bool { return rowCount > 1000 })
}

func TestSealsAndFlushesIgnoreFailingIndexObjects(t *testing.T) {
	d := startIndexDriver(t, buildEagerCompactionConfig(), client.Collection{ShardCount: 4})
	d.InsertKeys(0, 2000)
	d.requestTraining(2000)
	codebook := d.waitForPromotion()
	for round, action := range []faults.Action{faults.Hang, faults.Fail} {
		d.cluster.AddFaults("flush", faults.Rule{Point: "objectstore.", Subject: "/index/", Action: action})
		for first := uint64(2000 + 500*round); first < uint64(2500+500*round); first += 100 {
			d.InsertKeys(first, first+100)
			d.Flush()
		}
		d.cluster.ClearFaults("flush")
	}
	d.waitForFiles(codebook, func(rowCount int) bool { return rowCount == 3000 })
	d.VerifyHistory()
}

func TestPurgedRowsAndDroppedIndexesLeaveTheIndexObjects(t *testing.T) {
	d := startIndexDriver(t, buildEagerCompactionConfig(), client.Collection{ShardCount: 2})
	d.InsertKeys(0, 2000)
	d.requestTraining(2000)
	codebook := d.waitForPromotion()
	d.DeleteKeys(0, 100)
	d.waitForFiles(codebook, func(rowCount int) bool { return rowCount == 1900 })

	d.cluster.KillNodes("flush")
	require.NoError(t, d.cluster.Client.DropIndex(t.Context(), d.Name))
	d.cluster.StartNodes("flush")
	harness.WaitUntil(t, "the dropped index has no object", func() bool { return len(d.listIndexKeys()) == 0 })

	d.CreateIndex()
	d.requestTraining(1900)
	d.waitForFiles(d.waitForPromotion(), func(rowCount int) bool { return rowCount == 1900 })
	require.NoError(t, d.cluster.Client.PurgeCollection(t.Context(), d.Name, ""))
	harness.WaitUntil(t, "the dropped collection has no index object", func() bool { return len(d.listIndexKeys()) == 0 })
}
