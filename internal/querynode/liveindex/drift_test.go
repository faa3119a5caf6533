package liveindex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// insertRows adds rowCount new keys.
func (f *listFixture) insertRows(rowCount int, fillRow func([]float32, uint64)) {
	rows := make([]record.Row, rowCount)
	for index := range rows {
		position, values := f.log.Head()+uint64(index), make([]float32, f.log.Dimension)
		fillRow(values, position)
		rows[index] = record.Row{Key: fmt.Append(nil, position), Vector: vector.AsBytes(values)}
	}
	for batch := range slices.Chunk(rows, fixtureKeyCount) {
		f.applyRows(batch)
	}
}

// startDriftFixture returns functions that insert rows that the base describes, and rows that are all outliers.
func startDriftFixture(t *testing.T) (f *listFixture, insertUsualRows, insertOutliers func(rowCount int)) {
	const dimension, clusterCount = 32, 16
	random := rand.New(rand.NewPCG(1, 0))
	fillUsualRow := func(output []float32, index uint64) {
		for component := range output {
			output[component] = random.Float32()
		}
		output[index%clusterCount] += 100
	}
	trainer := ivf.NewTrainer(vector.Space{Dimension: dimension, Metric: vector.L2}, 2*clusterCount, 1)
	addTrainingRows(fillUsualRow, dimension, trainer.AddRow)
	base, err := trainer.Train(t.Context(), 1)
	require.NoError(t, err)
	f = startListFixture(t, base, 1<<30)
	return f, func(rowCount int) { f.insertRows(rowCount, fillUsualRow) }, func(rowCount int) {
		f.insertRows(rowCount, func(output []float32, index uint64) {
			fillUsualRow(output, index)
			slices.Reverse(output)
		})
	}
}

func TestOutliersOfALostExtensionAreFoundAmongManyUsualRows(t *testing.T) {
	const outlierCount = minHighPriorityExcessCount + 100
	f, insertUsualRows, insertOutliers := startDriftFixture(t)
	f.collection.UpdateIndex = func(_ context.Context, _ uint64, update func(*metapb.Index) bool) error {
		update(&metapb.Index{})
		return nil
	}
	detector, layers := &driftDetector{}, f.getLayers()
	insertUsualRows(50_000)
	require.False(t, detector.checkRows(t.Context(), layers))
	insertOutliers(outlierCount)
	require.True(t, detector.checkRows(t.Context(), layers))
	detector.recordPublication(layers)
	detector.recordAttempt(nil)
	require.True(t, detector.checkRows(t.Context(), layers))
	require.EqualValues(t, outlierCount, detector.window.countPositions())
}

func TestFirstDriftCheckHasASmallSamplingError(t *testing.T) {
	f, insertUsualRows, insertOutliers := startDriftFixture(t)
	for rowCount := range 60 {
		insertUsualRows(rowCount)
		insertOutliers(rowCount)
	}
	var excessCounts []float64
	for range 10 {
		detector := &driftDetector{}
		detector.checkRows(t.Context(), f.getLayers())
		excessCounts = append(excessCounts, detector.excessCount)
	}
	require.InEpsilon(t, slices.Max(excessCounts), slices.Min(excessCounts), 0.01)
}

func TestFirstDriftCheckFindsARecentTopicAmongManyUsualRows(t *testing.T) {
	// The fixture's reads queue, so minHighPriorityExcessCount suffices. The topic has less than usualOutlierShare of all rows.
	const usualCount, outlierCount = 100_000, 2500
	f, insertUsualRows, insertOutliers := startDriftFixture(t)
	insertUsualRows(usualCount)
	require.False(t, (&driftDetector{}).checkRows(t.Context(), f.getLayers()))
	insertOutliers(outlierCount)
	insertUsualRows(1000)
	detector := &driftDetector{}
	require.True(t, detector.checkRows(t.Context(), f.getLayers()))
	require.Greater(t, detector.window.countPositions(), float64(outlierCount+1000))
	require.Less(t, detector.window.countPositions(), usualCount/2.0)
}

func TestExtensionOfAFewNearDuplicatesIsTrainedAgainOnMoreRows(t *testing.T) {
	f, _, _ := startDriftFixture(t)
	topic, random, detector := synthetic.New(1, 32).SelectTopic(synthetic.UnseenTopic), rand.New(rand.NewPCG(1, 0)), &driftDetector{}
	f.insertRows(fixtureKeyCount, topic.FillRow)
	later := logWindow{f.shard: {0, fixtureKeyCount}}
	for distinctCount, expected := range map[uint64]bool{5: false, fixtureKeyCount: true} {
		trainer := f.base.NewExtensionTrainer(20, 1)
		addTrainingRows(func(output []float32, index uint64) {
			topic.FillRow(output, fixtureKeyCount+index%distinctCount)
			output[index%32] += 0.01 * random.Float32()
		}, 32, trainer.AddRow)
		extended, err := trainer.Train(t.Context(), 1)
		require.NoError(t, err)
		absorbs, describes, err := f.getLayers().judgeByLaterOutliers(t.Context(), extended, later, parallel.Workers{})
		require.NoError(t, err)
		require.True(t, absorbs)
		require.Equal(t, expected, describes, "%d distinct rows", distinctCount)
	}
	detector.checkRows(t.Context(), f.getLayers())
	detector.recordAttempt(errNarrowSample)
	require.EqualValues(t, fixtureKeyCount, detector.window.countPositions())
	require.Zero(t, detector.retryTime)
}

func TestExtensionOfTheFirstRowsOfATopicIsReplacedOnceItIsOutgrown(t *testing.T) {
	const trainedRowCount = 2000
	generator, base := trainBase(t)
	topic := generator.SelectTopic(synthetic.UnseenTopic)
	f, detector := startListFixture(t, base, 1<<30), &driftDetector{}
	f.insertRows(60_000, generator.FillRow)
	f.requestExtensions(&extensionRequest{loadedCodebook{extensionIDs: []uint64{1}, codebook: trainExtension(t, base, topic)}, []uint64{0}})
	for f.extensionRequest.Load() != nil {
		<-f.collection.changed
	}
	setTrainedRowCount := func(rowCount uint64) {
		f.collection.metadata.Store(&metapb.Index{Extensions: []*metapb.Codebook{{Id: 1, BaseId: f.id, RowCount: rowCount}}})
	}
	setTrainedRowCount(trainedRowCount)
	layers := f.getLayers()
	require.False(t, detector.checkRows(t.Context(), layers))
	detector.recordAttempt(nil)
	f.insertRows((outgrowthRatio-1)*trainedRowCount, topic.FillRow)
	require.Equal(t, []bool{false, false}, layers.listOutgrownLayers())
	require.False(t, detector.checkRows(t.Context(), layers))

	f.insertRows(4*minExcessCount, topic.FillRow)
	require.True(t, detector.checkRows(t.Context(), layers))
	outliers, isReplacement, err := layers.findReplacementOutliers(t.Context(), detector.window, detector.excessCount)
	require.NoError(t, err)
	require.True(t, isReplacement)
	require.Equal(t, 1, layers.chooseKeptLayerCount(outliers))
	require.Less(t, outliers.rows.countRows(), 2*firstLookOutlierCount)

	f.insertRows(outgrowthRatio*minMatureRowCount, topic.FillRow)
	setTrainedRowCount(minMatureRowCount)
	require.Equal(t, []bool{false, false}, layers.listOutgrownLayers())
}
