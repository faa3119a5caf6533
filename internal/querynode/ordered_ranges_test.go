package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/topk"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

func TestOrderedPageWithARangeOfItsAttributeReadsAboutItsOwnRows(t *testing.T) {
	const limit, maxReadRowCount = 20, 1000
	m := startMixedModel(t)
	m.writeMixedRows(20_000, 1<<20, 0)
	order := termquery.NewOrder("price", false, false)
	request := &querypb.ScanRequest{Selection: m.selectHeads(testTimeout), Limit: limit}
	collection, shards, err := m.node.selectShards(t.Context(), request.Selection)
	require.NoError(t, err)
	m.waitForColumns(order.Column, termquery.Column{Name: "owner"})
	countReadRows := func(expression string) int {
		filter, err := compileRowFilter(t.Context(), expression)
		require.NoError(t, err)
		compareRows := func(left, right sortedRow) int { return order.Compare(left.SortKey, right.SortKey) }
		scan := &orderedScan{order: order, filter: filter, first: topk.Selector[sortedRow]{Count: limit + 1, Compare: compareRows}}
		job := m.node.cores.StartJob(t.Context(), getReadClass(shards, kindRowRead, filter))
		defer job.Finish()
		response, err := m.node.scanRanges(t.Context(), job, beginFilteredRead(collection.indexes, shards, filter), scan, request)
		require.NoError(t, err)
		require.Len(t, response.GetOrderedPage().GetRows(), limit)
		return scan.matchCount
	}
	// Each filter passes about half of the rows.
	require.Less(t, countReadRows("attributes.owner >= 10"), maxReadRowCount)
	readRowCount := countReadRows("attributes.price >= 5000")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, readRowCount, maxReadRowCount) })
}
