package liveindex

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const fixtureKeyCount = 1000

// listFixture is the serving lists of a collection with one shard.
type listFixture struct {
	*codebookLists
	t       *testing.T
	log     replicatest.Log
	replica *replica.Replica
	shard   *Shard
}

func addTrainingRows(fillRow func([]float32, uint64), dimension int, addRow func([]float32)) {
	values := make([]float32, dimension)
	for index := range uint64(fixtureKeyCount) {
		fillRow(values, index)
		addRow(values)
	}
}

func startListFixture(t *testing.T, base *ivf.Codebook, memoryLimit int64) *listFixture {
	node := NewNode(Config{
		GetMemoryLimit: func() int64 { return memoryLimit }, HasReadBacklog: func() bool { return true },
		AcquireSearchCore: func(context.Context) (func(), error) { return func() {}, nil },
	})
	c := &Collection{
		Node: node, schema: &metapb.Collection{ShardCount: 1}, space: base.Space(), logger: slog.New(slog.DiscardHandler),
		changed: wait.NewSignal(), shards: map[*Shard]bool{},
	}
	c.metadata.Store(&metapb.Index{TargetRecall: 0.95})
	c.role.Store(&Role{})
	c.maintenanceLock = &mirrorLock{collection: c}
	f := &listFixture{t: t, log: replicatest.Log{Dimension: c.space.Dimension, FeatureVersion: feature.Latest}}
	f.replica = replica.New(replica.Config{Space: c.space, Allocator: &replicatest.Allocator{}, HashKey: xxhash.Sum64, MinChunkSize: 4096, MaxChunkSize: 32768})
	f.codebookLists = newCodebookLists(t.Context(), c, loadedCodebook{codebook: base})
	c.listSets = []*codebookLists{f.codebookLists}
	node.listSets.Store(f.codebookLists, nil)
	c.serving.Store(f.codebookLists)
	f.shard = c.AddShard(0, func() (replica.View, bool) {
		f.shard.mutex.Lock()
		defer f.shard.mutex.Unlock()
		return f.replica.AcquireView(), true
	})
	view := f.replica.AcquireView()
	f.shard.AddRebuiltRows(t.Context(), &view)
	view.Release()
	f.start()
	t.Cleanup(func() {
		f.stop()
		f.getLists().Close()
	})
	return f
}

// overwriteRows gives every key a vector of fillRow.
func (f *listFixture) overwriteRows(fillRow func([]float32, uint64)) {
	var rows []record.Row
	addTrainingRows(fillRow, f.log.Dimension, func(values []float32) {
		rows = append(rows, record.Row{Key: fmt.Append(nil, len(rows)), Vector: append([]byte{}, vector.AsBytes(values)...)})
	})
	f.applyRows(rows)
}

func (f *listFixture) applyRows(rows []record.Row) {
	start := f.log.Head()
	f.log.Append(rows...)
	committed := f.log.GetRecordAfter(start)
	f.shard.BeginRecord(start+1, committed)
	defer f.shard.EndRecord()
	require.NoError(f.t, f.replica.Apply(start+1, committed))
}

func trainBase(t *testing.T) (*synthetic.Generator, *ivf.Codebook) {
	generator, trainer := synthetic.New(1, 32), ivf.NewTrainer(vector.Space{Dimension: 32, Metric: vector.L2}, 20, 1)
	addTrainingRows(generator.FillRow, 32, trainer.AddRow)
	base, err := trainer.Train(t.Context(), 1)
	require.NoError(t, err)
	return generator, base
}

func trainExtension(t *testing.T, base *ivf.Codebook, topic synthetic.Topic) *ivf.Codebook {
	trainer := base.NewExtensionTrainer(20, 1)
	addTrainingRows(topic.FillRow, base.Space().Dimension, trainer.AddRow)
	trained, err := trainer.Train(t.Context(), 1)
	require.NoError(t, err)
	fitter := trained.NewGateFitter()
	addTrainingRows(topic.FillRow, base.Space().Dimension, fitter.AddRow)
	return fitter.FitGate()
}

func TestExtensionsWaitForNoSearchOrSweep(t *testing.T) {
	generator, base := trainBase(t)
	topic := generator.SelectTopic(synthetic.UnseenTopic)
	extended := trainExtension(t, base, topic)
	synctest.Test(t, func(t *testing.T) {
		f := startListFixture(t, base, 1<<30)
		f.overwriteRows(generator.FillRow)
		func() {
			slowSearch := f.collection.BeginSearch(0, nil)
			defer slowSearch.End()
			slowSearch.FinishViews()
			require.False(t, slowSearch.IsOutdated())
			// The second extension replaces the first. Each arrives while a sweep of the overwritten rows waits for slowSearch.
			for _, id := range []uint64{1, 2} {
				f.overwriteRows(topic.FillRow)
				time.Sleep(2 * checkInterval)
				f.requestExtensions(&extensionRequest{loadedCodebook{extensionIDs: []uint64{id}, codebook: extended}, []uint64{fixtureKeyCount}})
				synctest.Wait()
				require.Equal(t, []uint64{id}, f.getLayers().extensionIDs)
				require.True(t, slowSearch.IsOutdated())
			}
			require.Greater(t, f.getLists().GetRowCount(), int64(3*fixtureKeyCount))
		}()
		time.Sleep(3 * checkInterval)
		require.EqualValues(t, fixtureKeyCount, f.getLists().GetRowCount())
	})
}

func TestEntryOfASingleDeletedRowIsErased(t *testing.T) {
	generator, base := trainBase(t)
	for purgeDelay, deadline := range map[time.Duration]time.Duration{0: time.Hour, time.Minute: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			f := startListFixture(t, base, 1<<30)
			f.collection.metadata.Store(&metapb.Index{TargetRecall: 0.95, PurgeDelayNs: int64(purgeDelay)})
			f.overwriteRows(generator.FillRow)
			f.applyRows([]record.Row{{Key: []byte("0"), Deleted: true}})
			time.Sleep(deadline + 3*checkInterval)
			require.EqualValues(t, fixtureKeyCount-1, f.getLists().GetRowCount())
		})
	}
}

func TestInterruptedRelocationStepLosesNoRow(t *testing.T) {
	generator, base := trainBase(t)
	f := startListFixture(t, base, 1<<30)
	f.overwriteRows(generator.FillRow)
	source, turnCount := f.getLayers(), 0
	target := f.newLayerSet(loadedCodebook{codebook: base}, source.lists.ChangeExtensions(base, 1))
	target.shared = base
	r := newRelocation(source, target, 0)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// The first turn reads the lists, the second moves one batch, and the third waits for a core until an extension arrives.
	moved := r.runStep(ctx, parallel.Workers{Acquire: func(ctx context.Context) (func(), error) {
		if turnCount++; turnCount == 3 {
			cancel()
		}
		return func() {}, ctx.Err()
	}})
	require.NotEmpty(t, r.postponedRows)
	require.Len(t, append(moved, r.runStep(t.Context(), parallel.Workers{})...), fixtureKeyCount)
	require.True(t, r.isComplete())
}
