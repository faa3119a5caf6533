package liveindex

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// runLeaderTest calls test with a fake clock.
func runLeaderTest(t *testing.T, test func(*testing.T)) {
	// Timers that expire on several processors at once can crash the race detector (go.dev/issue/78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

// becomeLeader gives the fixture a codebook that is large enough to be measured, and metadata that it can update.
func (f *listFixture) becomeLeader(index *metapb.Index) {
	synctest.Wait()
	c := f.collection
	c.HasReadBacklog = func() bool { return false }
	var mutex sync.Mutex
	c.UpdateIndex = func(_ context.Context, _ uint64, update func(*metapb.Index) bool) error {
		mutex.Lock()
		defer mutex.Unlock()
		if next := c.metadata.Load().CloneVT(); update(next) {
			c.metadata.Store(next)
		}
		return nil
	}
	index.Codebook = &metapb.Codebook{Id: f.id, RowCount: minCalibratedRowCount}
	c.SetMetadata(index, Role{IsLeader: true, SetShardCount: 1})
}

func (f *listFixture) waitForMeasurements() *metapb.Index {
	time.Sleep(4 * minMeasurementDelay)
	synctest.Wait()
	return f.collection.metadata.Load()
}

func TestCalibrationIsRepeatedOnlyAfterAnUpgradeOrWrites(t *testing.T) {
	generator, base := trainBase(t)
	runLeaderTest(t, func(t *testing.T) {
		f := startListFixture(t, base, 1<<30)
		f.overwriteRows(generator.FillRow)
		// Releases before feature version 5 store no shard count.
		f.becomeLeader(&metapb.Index{Calibration: &metapb.Calibration{CodebookId: f.id, FirstShardPosition: fixtureKeyCount, ThresholdOffset: 2}})
		upgraded := f.waitForMeasurements()
		require.EqualValues(t, 1, upgraded.Calibration.ShardCount)
		require.Empty(t, upgraded.OtherCalibrations)
		require.Same(t, upgraded, f.waitForMeasurements())

		f.overwriteRows(generator.FillRow)
		require.EqualValues(t, 2*fixtureKeyCount, f.waitForMeasurements().Calibration.FirstShardPosition)
	})
}

func TestCalibrationOfThePreviousReleaseStaysUntilTheUpgradeHasEnded(t *testing.T) {
	generator, base := trainBase(t)
	runLeaderTest(t, func(t *testing.T) {
		f := startListFixture(t, base, 1<<30)
		f.overwriteRows(generator.FillRow)
		calibration := &metapb.Calibration{CodebookId: f.id, ThresholdOffset: 2}
		f.becomeLeader(&metapb.Index{Calibration: calibration})
		f.collection.role.Store(&Role{IsLeader: true, SetShardCount: 1, HasOlderNodes: true})
		require.True(t, calibration.EqualVT(f.waitForMeasurements().Calibration))
	})
}

func TestSampledQueriesRaiseTheThresholdOnlyWhileTheyMissTheTarget(t *testing.T) {
	generator, trainer := synthetic.New(1, 32), ivf.NewTrainer(vector.Space{Dimension: 32, Metric: vector.L2}, 300, 1)
	for batch := range uint64(8) {
		addTrainingRows(func(values []float32, index uint64) { generator.FillRow(values, batch*fixtureKeyCount+index) }, 32, trainer.AddRow)
	}
	base, err := trainer.Train(t.Context(), 1)
	require.NoError(t, err)
	runLeaderTest(t, func(t *testing.T) {
		f := startListFixture(t, base, 1<<30)
		f.overwriteRows(generator.FillRow)
		f.becomeLeader(&metapb.Index{TargetRecall: 0.95, Calibration: &metapb.Calibration{CodebookId: f.id}})
		measureIncrease := func(rowOffset float64) float64 {
			index := f.waitForMeasurements().CloneVT()
			index.Calibration.ThresholdOffset, index.Calibration.UsualProbeCount = rowOffset, 0
			f.collection.metadata.Store(index)
			query := postings.Query{Vector: make([]float32, base.Space().Dimension), TopK: 10}
			for queryIndex := range uint64(sampledQueryCount) {
				generator.FillQuery(query.Vector, queryIndex)
				search := f.collection.BeginSearch(0, func(read func()) { read() })
				view, _ := f.shard.acquireView()
				search.AddView(f.shard, &view)
				require.True(t, search.FinishViews())
				_, _, err := search.FindHits(t.Context(), query)
				require.NoError(t, err)
				search.End()
				view.Release()
			}
			return getCalibration(f.waitForMeasurements(), 1).ThresholdOffset - rowOffset
		}
		require.Positive(t, measureIncrease(-2.5))
		require.Zero(t, measureIncrease(1))
	})
}

func TestSmallerMirrorSetsAreCalibratedBeforeAScaleOut(t *testing.T) {
	index := &metapb.Index{Codebook: &metapb.Codebook{Id: 1, RowCount: minCalibratedRowCount}}
	for _, step := range []struct {
		name                         string
		state                        calibrationState
		expectedNew, expectedRepeats []int
		expectedStored               []uint32
	}{
		{"first codebook", calibrationState{1, 1000, 1000, 256}, []int{256, 64, 16}, nil, []uint32{16, 64, 256}},
		{"scale-out", calibrationState{1, 1000, 1000, 85}, []int{85, 21, 5}, nil, []uint32{5, 16, 21, 64, 85, 256}},
		{"another leader", calibrationState{1, 1000, 1000, 86}, nil, nil, []uint32{5, 16, 21, 64, 85, 256}},
		{"former placement", calibrationState{1, 1000, 1000, 256}, nil, nil, []uint32{5, 16, 21, 64, 85, 256}},
		{"few writes", calibrationState{1, 1100, 1000, 85}, nil, nil, []uint32{5, 16, 21, 64, 85, 256}},
		{"many writes", calibrationState{1, 1200, 1000, 85}, nil, []int{85, 21, 5}, []uint32{5, 21, 85}},
		{"new codebook", calibrationState{2, 1200, 1000, 85}, []int{85, 21, 5}, nil, []uint32{5, 21, 85}},
		{"few shards", calibrationState{2, 1200, 1000, 3}, []int{3, 1}, nil, []uint32{1, 3, 5, 21, 85}},
	} {
		index.Codebook.Id = step.state.codebookID
		runCalibrations := func(canRepeat bool) (shardCounts []int) {
			for count := step.state.chooseShardCount(index, canRepeat); count > 0 && len(shardCounts) < 10; count = step.state.chooseShardCount(index, canRepeat) {
				step.state.storeCalibration(index, &metapb.Calibration{CodebookId: step.state.codebookID, FirstShardPosition: step.state.position, ShardCount: uint32(count)})
				require.False(t, awaitsCalibration(index), step.name)
				shardCounts = append(shardCounts, count)
			}
			return shardCounts
		}
		require.Equal(t, step.expectedNew, runCalibrations(false), step.name)
		require.Equal(t, step.expectedRepeats, runCalibrations(true), step.name)
		stored := []uint32{index.Calibration.ShardCount}
		for _, other := range index.OtherCalibrations {
			stored = append(stored, other.ShardCount)
		}
		require.Equal(t, step.expectedStored, slices.Sorted(slices.Values(stored)), step.name)
	}
}

func TestSearchUsesTheCalibrationOfItsShardCount(t *testing.T) {
	index := &metapb.Index{
		Codebook: &metapb.Codebook{RowCount: minCalibratedRowCount}, Calibration: &metapb.Calibration{ShardCount: 16, ThresholdOffset: 1},
		OtherCalibrations: []*metapb.Calibration{{ShardCount: 2, ThresholdOffset: 5}, {ShardCount: 64, ThresholdOffset: -1}, {ShardCount: 4, ThresholdOffset: 4}},
	}
	for shardCount, expected := range map[int]float64{1: 5, 2: 5, 4: 4, 8: 2.5, 16: 1, 32: 0, 64: -1, 256: -1} {
		require.InDelta(t, expected, getCalibration(index, shardCount).ThresholdOffset, 1e-9, "%d shards", shardCount)
	}
	// A leader of an earlier release replaces only this calibration.
	index.Calibration = &metapb.Calibration{ThresholdOffset: 2}
	require.Equal(t, 1.0, getCalibration(index, 4).ThresholdOffset)
}
