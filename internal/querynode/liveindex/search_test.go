package liveindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

func TestSearchWithoutAViewScansNoList(t *testing.T) {
	generator, base := trainBase(t)
	f := startListFixture(t, base, 1<<30)
	f.overwriteRows(generator.FillRow)
	query := postings.Query{Vector: make([]float32, base.Space().Dimension), TopK: 10}
	generator.FillRow(query.Vector, 0)
	search := f.collection.BeginSearch(0, nil)
	defer search.End()
	require.True(t, search.FinishViews())
	result, isAnswered, err := search.FindHits(t.Context(), query)
	require.NoError(t, err)
	require.Zero(t, result.RefinedRowCount)
	require.False(t, isAnswered)
}

func TestListAccessOutsideItsEpochPanics(t *testing.T) {
	const message = "epoch: memory is accessed outside a read"
	generator, base := trainBase(t)
	f := startListFixture(t, base, 1<<30)
	f.overwriteRows(generator.FillRow)
	// The other search keeps the reader counts of both epochs above zero.
	other := f.collection.BeginSearch(0, nil)
	defer other.End()
	defer other.FinishViews()

	search := f.collection.BeginSearch(0, nil)
	search.FinishViews()
	require.PanicsWithValue(t, message, func() { search.AddView(f.shard, nil) })
	search.End()
	require.PanicsWithValue(t, message, func() { _, _, _ = search.FindHits(t.Context(), postings.Query{}) })
	require.PanicsWithValue(t, message, func() { _, _, _ = search.DeepenHits(t.Context(), postings.Query{}) })

	writer := f.shard.findPostings(f.codebookLists).beginWrite()
	writer.endWrite()
	require.PanicsWithValue(t, message, func() { writer.encodeRow(postings.Row{}, nil) })
}

func TestSearchesAssumeTheHardestDataUntilTheFirstCalibration(t *testing.T) {
	generator, base := trainBase(t)
	f := startListFixture(t, base, 1<<30)
	f.overwriteRows(generator.FillRow)
	getThresholdOffset := func(calibration *metapb.Calibration) float64 {
		f.collection.metadata.Store(&metapb.Index{Id: 1, TargetRecall: 0.95, Codebook: &metapb.Codebook{Id: 2, RowCount: minCalibratedRowCount}, Calibration: calibration})
		search := f.collection.BeginSearch(0, nil)
		defer search.End()
		search.FinishViews()
		return search.completeQuery(postings.Query{}).Calibration.ThresholdOffset
	}
	require.Equal(t, postings.GetHardestCalibration().ThresholdOffset, getThresholdOffset(nil))
	require.Equal(t, -1.0, getThresholdOffset(&metapb.Calibration{CodebookId: 1, ShardCount: 1, ThresholdOffset: -1}))
}
