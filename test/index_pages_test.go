package test

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// resultPage omits the position, which writes advance.
type resultPage struct {
	keys    []string
	isExact bool
}

// readPages returns the first pageCount pages of each of queryCount variants of query.
func (c *syntheticCollection) readPages(query client.Query, queryCount, pageCount int) (pagesByQuery [][]resultPage) {
	c.t.Helper()
	for queryIndex := range uint64(queryCount) {
		pages := make([]resultPage, pageCount)
		query.Vector, query.TopK, query.Offset, query.PageToken = buildVector(c.generator.FillQuery, queryIndex), 20, 0, ""
		for pageIndex := range pages {
			result := c.runSearch(query)
			query.Offset, query.PageToken = query.Offset+query.TopK, result.NextPageToken
			pages[pageIndex].isExact = result.Exact
			for _, hit := range result.Hits {
				pages[pageIndex].keys = append(pages[pageIndex].keys, hit.Key)
			}
		}
		pagesByQuery = append(pagesByQuery, pages)
	}
	return pagesByQuery
}

func TestOffsetNeedsATokenOrExactOnceACollectionHasAnIndex(t *testing.T) {
	c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{})
	c.writeRows(0, 100, c.generator.FillRow)
	api, query := c.cluster.Client, client.Query{Key: "7", TopK: 5}
	expected := c.searchExactly(client.Query{Key: "7", TopK: 15})

	// The index is not trained yet, but may be before the next page.
	query.Offset = 5
	_, err := api.Search(t.Context(), c.Name, query)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.ErrorContains(t, err, "send the next_page_token of the previous page as page_token, or set exact")
	_, err = api.BatchSearch(t.Context(), c.Name, []client.Query{{Key: "7"}, query})
	require.ErrorContains(t, err, "searches[1]: offset: value is 5")

	query.Exact = true
	secondPage := c.runSearch(query)
	require.Equal(t, expected[5:10], secondPage.Hits)
	query.Exact, query.Offset, query.PageToken = false, 10, secondPage.NextPageToken
	require.Equal(t, expected[10:], c.runSearch(query).Hits)

	query.Key = "8"
	_, err = api.Search(t.Context(), c.Name, query)
	require.ErrorContains(t, err, "page_token: the token belongs to another query")
	_, err = api.CreateCollection(t.Context(), client.Collection{Name: "other", Dimension: indexDimension, Metric: client.L2, ShardCount: 1})
	require.NoError(t, err)
	query.Key = "7"
	_, err = api.Search(t.Context(), "other", query)
	require.ErrorContains(t, err, "page_token: the token belongs to the collection with ID")

	require.NoError(t, api.DropIndex(t.Context(), c.Name))
	require.Equal(t, expected[5:10], c.runSearch(client.Query{Key: "7", TopK: 5, Offset: 5}).Hits)
}

// No index serves these filters, which reject over 32,768 rows of the lists.
func TestSelectiveFilterWithoutTermsBecomesAFullPass(t *testing.T) {
	const rowCount = 50_000
	c := startSyntheticCollection(t, buildIndexConfig(1, fmt.Sprint("--index-training-rows=", rowCount)), client.Collection{})
	c.writeRows(0, rowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	for _, query := range []client.Query{{Filter: "int(attributes.group) % 1000 < 1"}, {Filter: `key.endsWith("007")`, GroupBy: "group", GroupSize: 30}} {
		previousCount := c.sumListMetric("exact_fallbacks_total")
		pages := c.readPages(query, 4, 3)
		require.Greater(t, c.sumListMetric("exact_fallbacks_total"), previousCount)
		query.Key, query.Profile = "7", true
		profile := c.runSearch(query).Profile
		require.Equal(t, "full_pass", profile[len(profile)-1].Method)
		require.Positive(t, profile[len(profile)-1].EntryCount, "the profile includes the attempt with the lists")
		query.Key, query.Exact = "", true
		require.Equal(t, c.readPages(query, 4, 3), pages)
	}
}

func TestUnfilteredSearchOfFewRowsIsExact(t *testing.T) {
	const rowCount, remainingRowCount = 12_000, 127
	c := startSyntheticCollection(t, buildIndexConfig(1, fmt.Sprint("--index-training-rows=", rowCount)), client.Collection{})
	c.writeRows(0, rowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	c.deleteRows(remainingRowCount, rowCount)
	for _, query := range []client.Query{{TopK: 10}, {TopK: 1, TargetRecall: 0.5}, {TopK: 5, GroupBy: "group"}} {
		for index := range uint64(50) {
			query.Vector = buildVector(c.generator.FillQuery, index)
			result := c.runSearch(query)
			require.True(t, result.Exact, "%+v", query)
			require.Equal(t, c.searchExactly(query), result.Hits)
		}
	}
	require.Positive(t, c.sumListMetric("searches_total"))
}

func TestPagesOfIdenticalVectorsRepeatNoHitWhicheverNodesAnswer(t *testing.T) {
	const distinctRowCount, rowCount = 5000, 7400
	c := startSyntheticCollection(t, buildIndexConfig(3), client.Collection{ShardCount: 3})
	c.writeRows(0, distinctRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	// Two shards together have over 1,024 copies. They are written in the reverse order of their keys.
	for end := uint64(rowCount); end > distinctRowCount; end -= 200 {
		c.writeRows(end-200, end, func(output []float32, _ uint64) {
			c.generator.FillQuery(output, 0)
			output[0] += 0.05
		})
	}
	c.cluster.PauseNodes("meta")
	query, isReturned := client.Query{Vector: buildVector(c.generator.FillQuery, 0), TopK: 20}, map[string]bool{}
	for _, node := range c.cluster.SelectNodes("query") {
		c.cluster.PauseNodes(node.Name)
		page := c.runSearch(query)
		c.cluster.ResumeNodes(node.Name)
		for _, hit := range page.Hits {
			isReturned[hit.Key] = true
		}
		query.Offset, query.PageToken = query.Offset+query.TopK, page.NextPageToken
		require.Len(t, isReturned, query.Offset, "without %s", node.Name)
	}
}

// checkPagesAcrossChange reads the first page of each query before change, and the second after it.
func checkPagesAcrossChange(t *testing.T, queryNodeCount int, change func(*syntheticCollection)) {
	c := startSyntheticCollection(t, buildIndexConfig(queryNodeCount), client.Collection{})
	c.writeRows(0, trainingRowCount+1000, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	const queryCount, topK = 150, 20
	queries, firstPages := make([]client.Query, queryCount), make([]client.SearchResult, queryCount)
	for index := range queries {
		if queries[index] = (client.Query{Vector: buildVector(c.generator.FillQuery, uint64(index)), TopK: topK, TargetRecall: 0.5}); index%3 == 2 {
			queries[index].GroupBy = "group"
		}
		firstPages[index] = c.runSearch(queries[index])
	}
	change(c)
	for index, query := range queries {
		query.Offset, query.PageToken = topK, firstPages[index].NextPageToken
		hits := slices.Concat(firstPages[index].Hits, c.runSearch(query).Hits)
		query.Offset, query.PageToken, query.TopK = 0, "", 2*topK
		require.Equal(t, hits, selectPage(hits, query), "a group exceeds its size")
		distinctKeys := map[string]bool{}
		for _, hit := range hits {
			distinctKeys[hit.Key] = true
		}
		require.Len(t, distinctKeys, 2*topK, "query %d repeats a hit", index)
		if query.GroupBy == "" {
			for _, hit := range c.runSearch(query).Hits[:topK] {
				require.True(t, distinctKeys[hit.Key], "query %d skips key %s", index, hit.Key)
			}
		}
	}
}

func TestPagesRepeatNoHitAcrossAMoveOfShards(t *testing.T) {
	checkPagesAcrossChange(t, 3, func(c *syntheticCollection) {
		output, err := c.cluster.RunCommand("drain", c.cluster.SelectNodes("query")[0].Name)
		require.NoError(t, err, output)
		c.WaitUntilIndexReady()
	})
}

func TestPagesRepeatNoHitAcrossALossOfLists(t *testing.T) {
	checkPagesAcrossChange(t, 1, func(c *syntheticCollection) {
		c.cluster.PauseNodes("flush")
		for _, path := range c.listIndexKeys() {
			require.NoError(t, os.RemoveAll(path))
		}
		c.cluster.RestartNodes("query")
		require.True(t, c.isSearchExact())
	})
}

func TestPagesRepeatNoHitAcrossACalibration(t *testing.T) {
	checkPagesAcrossChange(t, 1, func(c *syntheticCollection) {
		before := c.readPages(client.Query{TargetRecall: 0.5}, 30, 1)
		store, _ := c.cluster.OpenMetadata()
		require.NoError(t, store.UpdateIndex(t.Context(), c.id, func(index *metapb.Index) bool {
			// Only a codebook of 100,000 rows uses a calibration.
			index.Codebook.RowCount, index.Calibration = 100_000, &metapb.Calibration{CodebookId: index.Codebook.Id, ThresholdOffset: 2}
			return true
		}))
		harness.WaitUntil(t, "searches use the calibration", func() bool {
			return !reflect.DeepEqual(before, c.readPages(client.Query{TargetRecall: 0.5}, 30, 1))
		})
	})
}
