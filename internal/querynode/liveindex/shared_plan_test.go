package liveindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

func TestPlanKeepsTheStagesBeforeAnExactScan(t *testing.T) {
	_, base := trainBase(t)
	f := startListFixture(t, base, 1<<30)
	search := f.collection.BeginSearch(Plan{Method: MethodLists}, 0, nil)
	defer search.End()
	search.FinishViews()
	plan := &querypb.SearchPlan{CodebookIds: f.getLayers().listIDs(), ProbeCounts: []uint32{7}, MaxEstimates: []float32{0.5}}
	ExportExactStages(plan, 3)
	require.Len(t, plan.MaxEstimates, 3)
	var query postings.Query
	require.False(t, search.ImportStage(plan, 0, &query))
	require.Equal(t, &postings.Extent{ProbeCount: 7, MaxEstimate: 0.5}, query.Extent)
	require.Equal(t, float32(0.5), query.FinalMaxEstimate)
	require.True(t, search.ImportStage(plan, 1, &query))
}
