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
				page := c.runSearch(query)
				require.Len(t, page.Hits, topK)
				hits, query.PageToken = append(hits, page.Hits...), page.NextPageToken
			}
			query.Offset, query.PageToken, query.TopK = 0, "", len(hits)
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

func TestPagesRepeatNoHitWhileNodesOfAGroupOfThreeArePaused(t *testing.T) {
	checkPagesAcrossChange(t, 3, func(c *syntheticCollection) {
		// Without meta nodes, no shard moves.
		c.cluster.PauseNodes("meta", "query-1")

		// These searches start while the gateway suspects both nodes of a mirror set.
		for _, mirror := range []string{"query-0", "query-2"} {
			c.cluster.PauseNodes(mirror)
			var searches sync.WaitGroup
			for index := range uint64(40) {
				searches.Go(func() {
					result, err := c.cluster.Client.Search(t.Context(), c.Name, client.Query{Vector: buildVector(c.generator.FillRow, index), TargetRecall: 0.5})
					if assert.NoError(t, err) && assert.Len(t, result.Hits, 10) {
						assert.Equal(t, strconv.FormatUint(index, 10), result.Hits[0].Key)
					}
				})
				time.Sleep(10 * time.Millisecond)
			}
			c.cluster.ResumeNodes(mirror)
			searches.Wait()
		}
	})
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
