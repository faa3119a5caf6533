package liveindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

func TestSearchWithoutAViewScansNoList(t *testing.T) {
	generator, base := trainBase(t)
	f := startListFixture(t, base, 1<<30)
	f.overwriteRows(generator.FillRow)
	query := postings.Query{Vector: make([]float32, base.Space().Dimension), TopK: 10}
	generator.FillRow(query.Vector, 0)
	search := f.collection.BeginSearch(Plan{Method: MethodLists}, 0, nil)
	defer search.End()
	require.True(t, search.FinishViews())
	result, isAnswered, err := search.FindHits(t.Context(), query)
	require.NoError(t, err)
	require.Zero(t, result.RefinedRowCount)
	require.False(t, isAnswered)
}
