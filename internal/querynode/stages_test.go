package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

func listStages(response *querypb.SearchResponse) (stages []uint32) {
	for _, hit := range response.Hits {
		stages = append(stages, hit.Stages)
	}
	return stages
}

func TestExactScanCompletesTheStagesOfTheLists(t *testing.T) {
	f := newFixture(t).startNode()
	for index := range 5 {
		f.insertRow(makeKey(0, index), float32(index))
	}
	request := &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(0), EarlierTopKs: []uint32{1, 2, 3}, TopK: 4}
	response, err := f.node.Search(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []uint32{0b1111, 0b1110, 0b1100, 0b1000}, listStages(response))
	require.False(t, response.IsApproximate)

	view, _, _ := f.getShard(0).acquireView(nil)
	defer view.Release()
	getHit := func(index uint64) replica.Hit {
		row, _ := view.FindLiveRow(index + 1)
		return replica.Hit{StoredRow: row, Distance: float32(index * index)}
	}
	// The lists answer two stages. Both miss the nearest row, and have one that is not among the exact top 4.
	var results stageResults
	results.addStage([]replica.Hit{getHit(4)})
	results.addStage([]replica.Hit{getHit(1), getHit(4)})
	require.Equal(t, []uint32{0b10, 0b11}, results.stages)
	shards := []*servedShard{f.getShard(1), f.getShard(0)}
	query, err := parseQuery(t.Context(), shards[0].space, request)
	require.NoError(t, err)
	query.finished = results.detachHits([]*replica.View{&view}, &querypb.Coverage{Shards: []uint32{0}})
	query.finished.plan = &querypb.SearchPlan{ProbeCounts: []uint32{16, 20}}
	response, err = f.node.searches.Search(t.Context(), shards, query)
	require.NoError(t, err)
	require.Equal(t, []uint32{0b1100, 0b1110, 0b1100, 0b1000, 0b0011}, listStages(response))
	require.Same(t, query.finished.plan, response.Coverage.Plan)
	require.True(t, response.IsApproximate)

	f.deleteRow(makeKey(0, 4))
	f.requireCurrentRows()
	response, err = f.node.searches.Search(t.Context(), shards, query)
	require.NoError(t, err)
	require.Equal(t, []uint32{0b1100, 0b1110, 0b1100, 0b1000}, listStages(response), "a finished stage returns a deleted row")

	for _, request.EarlierTopKs = range [][]uint32{{0}, {2, 1}, {5}} {
		_, err = f.node.Search(t.Context(), request)
		require.ErrorContains(t, err, "earlier_top_ks is")
	}
}
