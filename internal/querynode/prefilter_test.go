package querynode

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestPrefilterSelectsTheMatchesOutsideFullGroups(t *testing.T) {
	const rowCount = 300
	f := newFixture(t).startNode()
	encodeAttributes := func(id int) []byte {
		encoded, err := attributes.EncodeMap(map[string]any{"id": id, "group": id % 3})
		require.NoError(t, err)
		return encoded
	}
	for id := range rowCount {
		f.appendRow(record.Row{Key: []byte(makeKey(0, id)), Vector: vector.AsBytes(makeVector(0)), Attributes: encodeAttributes(id)})
		if id == rowCount/2 {
			f.sealShard(0)
		}
	}
	f.waitForHandoff(0)
	require.Contains(t, f.getCoveredShards(f.selectHeads(testTimeout)), uint32(0))
	view, _, _ := f.getShard(0).acquireView(nil)
	defer view.Release()
	filter, err := compileRowFilter(t.Context(), "attributes.id >= 100 && int(attributes.id) % 2 == 0")
	require.NoError(t, err)
	groups := newGroupCollector[replica.Hit](parseGrouping(&querypb.SearchRequest{GroupBy: "group"}), 10)
	rows := prefilter{node: f.node, views: []*postings.ShardView{{View: &view}}, filter: filter, groups: groups}
	requireSelection := func(isExpected func(id int) bool) {
		t.Helper()
		require.NoError(t, rows.selectRows(t.Context()))
		for id := range rowCount {
			require.Equal(t, isExpected(id), rows.views[0].SelectedRows.MayContain(uint64(id+1)), "id %d", id)
		}
	}
	requireSelection(func(id int) bool { return id >= 100 && id%2 == 0 })
	groups.fullGroups[attributeindex.Term(groups.appendGroup(nil, encodeAttributes(1)))] = true
	requireSelection(func(id int) bool { return id >= 100 && id%2 == 0 && id%3 != 1 })
	rows.filter, rows.views[0].SelectedRows = nil, nil
	requireSelection(func(id int) bool { return id%3 != 1 })

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, rows.selectRows(canceled), context.Canceled)
}

// The evaluations of a costly filter on all rows can exceed the deadline (journal/bugs/prefilter-evaluates-all-rows.md).
func TestPrefilterDoesNotEvaluateMostRowsOfAFilterWithManyMatches(t *testing.T) {
	const rowCount = 300
	f := newFixture(t).startNode()
	for id := range rowCount {
		encoded, err := attributes.EncodeMap(map[string]any{"id": id})
		require.NoError(t, err)
		f.appendRow(record.Row{Key: []byte(makeKey(0, id)), Vector: vector.AsBytes(makeVector(float32(id))), Attributes: encoded})
	}
	require.Contains(t, f.getCoveredShards(f.selectHeads(testTimeout)), uint32(0))
	view, _, _ := f.getShard(0).acquireView(nil)
	defer view.Release()
	require.EqualValues(t, rowCount, view.LiveRowCount())
	filter, err := compileRowFilter(t.Context(), "int(attributes.id) % 10 == 0")
	require.NoError(t, err)
	require.Nil(t, filter.getSelector(), "only an evaluation of the filter may exclude a row")

	rows := prefilter{node: f.node, views: []*postings.ShardView{{View: &view}}, filter: filter}
	job := f.node.cores.StartJob(t.Context(), rows.class)
	defer job.Finish()
	countRejectedRows := func() (rejectedCount int) {
		for id := range rowCount {
			if !rows.views[0].SelectedRows.MayContain(uint64(id + 1)) {
				assert.NotZero(t, id%10, "the matching id %d is excluded", id)
				rejectedCount++
			}
		}
		return rejectedCount
	}
	require.NoError(t, job.Run(func(core *scheduler.Core) {
		query := &postings.Query{Vector: makeVector(0), TopK: 1}
		if !assert.NoError(t, rows.attachToListQuery(t.Context(), core, query)) || !assert.Zero(t, countRejectedRows()) {
			return
		}
		for _, scannedCount := range []int{20, 20, 100, rowCount} {
			for id := range scannedCount {
				rows.views[0].ScannedRows.AddPosition(uint64(id + 1))
			}
			assert.NoError(t, query.SelectScannedRows())
			assert.Equal(t, scannedCount*9/10, countRejectedRows())
		}
		// A stopped filter would reject the matches if it were evaluated on them again.
		filter.stopEvaluation()
		assert.NoError(t, query.SelectScannedRows())
		assert.Equal(t, rowCount*9/10, countRejectedRows())
	}))
}
