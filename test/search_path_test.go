package test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestPagesRepeatNoHitOnAnyMirror(t *testing.T) {
	const topK, pageCount = 12, 5
	c := startSyntheticCollection(t, buildIndexConfig(4), client.Collection{})
	c.writeRows(0, 20_000, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	for _, query := range []client.Query{{}, {TargetRecall: 0.5}, {Filter: "attributes.group < 300"}, {GroupBy: "group", GroupSize: 2}, {GroupBy: "group", TargetRecall: 0.5}} {
		foundCount, expectedCount := 0, 0
		for index := range uint64(40) {
			query.Vector, query.TopK = buildVector(c.generator.FillQuery, index), topK
			var hits []client.Hit
			for query.Offset = 0; query.Offset < pageCount*topK; query.Offset += topK {
				page := c.runSearch(query).Hits
				require.Len(t, page, topK)
				hits = append(hits, page...)
			}
			query.Offset, query.TopK = 0, len(hits)
			require.Equal(t, hits, selectPage(hits, query), "a group exceeds its size")
			distinctKeys, expected := map[string]bool{}, c.searchExactly(query)
			for _, hit := range hits {
				if distinctKeys[hit.Key] = true; hit.Distance <= expected[len(expected)-1].Distance {
					foundCount++
				}
			}
			require.Len(t, distinctKeys, len(hits), "%+v", query)
			expectedCount += len(expected)
		}
		if query.TargetRecall == 0 {
			require.Greater(t, float64(foundCount)/float64(expectedCount), minRecall, "%+v", query)
		}
	}
}

func TestPagesAreTheSameWhileANodeOfAGroupOfThreeIsPaused(t *testing.T) {
	c := startSyntheticCollection(t, buildIndexConfig(3), client.Collection{})
	c.writeRows(0, trainingRowCount+1000, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	const queryCount = 40
	readPages := func() (pages [][]client.Hit) {
		for _, query := range []client.Query{{}, {Offset: 20}, {Filter: "attributes.group < 300"}, {GroupBy: "group", Offset: 10}} {
			for index := range uint64(queryCount) {
				// A low target makes results depend most on where the searches stop.
				query.Vector, query.TargetRecall = buildVector(c.generator.FillQuery, index), 0.5
				pages = append(pages, c.runSearch(query).Hits)
			}
		}
		return pages
	}
	// Without meta nodes, no shard moves.
	c.cluster.PauseNodes("meta")
	expected := readPages()
	c.cluster.PauseNodes("query-1")
	require.Equal(t, expected, readPages())

	// Searches that start while the gateway suspects both nodes of a set must still read that set in one call.
	for _, mirror := range []string{"query-0", "query-2"} {
		c.cluster.PauseNodes(mirror)
		var searches sync.WaitGroup
		actual := make([][]client.Hit, queryCount)
		for index := range actual {
			searches.Go(func() {
				result, err := c.cluster.Client.Search(t.Context(), c.Name, client.Query{Vector: buildVector(c.generator.FillQuery, uint64(index)), TargetRecall: 0.5})
				assert.NoError(t, err)
				actual[index] = result.Hits
			})
			time.Sleep(10 * time.Millisecond)
		}
		c.cluster.ResumeNodes(mirror)
		searches.Wait()
		require.Equal(t, expected[:queryCount], actual, "after a pause of %s", mirror)
	}
}

func TestCostlySearchesStopNoOthers(t *testing.T) {
	c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{})
	// The filter takes seconds for each search: it tests every caption 60 times, and nearly matches at every offset.
	var rows []client.Row
	var tests []string
	for index := range uint64(trainingRowCount + 1000) {
		rows = append(rows, client.Row{Key: strconv.FormatUint(index, 10), Vector: buildVector(c.generator.FillRow, index), Attributes: map[string]any{"caption": strings.Repeat("a", 8000)}})
	}
	for index := range 60 {
		tests = append(tests, fmt.Sprintf(`attributes.caption.contains("%s%d%[1]s")`, strings.Repeat("a", 20), index))
	}
	for batch := range slices.Chunk(rows, 500) {
		insertRows(t, c.cluster.Client, c.Name, batch...)
	}
	c.waitForNewCodebook(nil)
	other := c.cluster.CreateCollection(client.Collection{Name: "other", Dimension: indexDimension})
	insertRows(t, c.cluster.Client, other.Name, rows[:10]...)

	for _, isExact := range []bool{false, true} {
		const batchSize = 64
		ctx, cancel := context.WithCancel(t.Context())
		batchErrors := make(chan error, 1)
		go func() {
			costly := client.Query{Vector: rows[0].Vector, Filter: strings.Join(tests, " || "), Exact: isExact}
			_, err := c.cluster.Client.BatchSearch(ctx, c.Name, slices.Repeat([]client.Query{costly}, batchSize))
			batchErrors <- err
		}()
		countPendingReads := func() float64 { return c.cluster.SumMetric("query", "veclog_query_pending_reads") }
		harness.WaitUntil(t, "the batch is running", func() bool { return countPendingReads() >= batchSize })
		for _, name := range []string{other.Name, c.Name} {
			result, err := c.cluster.Client.Search(t.Context(), name, client.Query{Vector: rows[0].Vector, Exact: isExact})
			require.NoError(t, err)
			require.Len(t, result.Hits, 10)
		}
		require.Greater(t, countPendingReads(), float64(batchSize/2), "the cheap searches waited for most of the batch")
		cancel()
		require.Error(t, <-batchErrors)
		harness.WaitUntil(t, "the batch has ended", func() bool { return countPendingReads() == 0 })
	}
}

func TestReplicaWithoutListsLeavesSearchesToItsMirror(t *testing.T) {
	d := startIndexDriver(t, buildIndexConfig(2), client.Collection{ShardCount: 4})
	d.InsertKeys(0, 2*trainingRowCount)
	codebookKey := indexfile.GetCodebookKey(d.id, d.waitForNewCodebook(nil).Id)
	// Without its codebook and a flush node to train another, a restarted node cannot build lists.
	d.cluster.KillNodes("flush")
	for _, path := range d.listIndexKeys() {
		if strings.Contains(path, codebookKey) {
			require.NoError(t, os.Remove(path))
		}
	}
	d.cluster.RestartNodes("query-0")
	exactCount := 0
	for range 200 {
		if d.isSearchExact() {
			exactCount++
		}
	}
	// On a stalled machine, the mirror can be unresponsive for a moment.
	require.Less(t, exactCount, 20)
	d.cluster.KillNodes("query-1")
	require.True(t, d.isSearchExact())
}
