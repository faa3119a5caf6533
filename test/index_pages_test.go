package test

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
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
		for pageIndex := range pages {
			query.Vector, query.TopK, query.Offset = buildVector(c.generator.FillQuery, queryIndex), 20, 20*pageIndex
			result := c.runSearch(query)
			pages[pageIndex].isExact = result.Exact
			for _, hit := range result.Hits {
				pages[pageIndex].keys = append(pages[pageIndex].keys, hit.Key)
			}
		}
		pagesByQuery = append(pagesByQuery, pages)
	}
	return pagesByQuery
}

func requireNoRepeatedHit(t require.TestingT, pagesByQuery [][]resultPage) {
	for queryIndex, pages := range pagesByQuery {
		isReturned := map[string]bool{}
		for pageIndex, page := range pages {
			for _, key := range page.keys {
				require.False(t, isReturned[key], "page %d of query %d repeats key %s", pageIndex, queryIndex, key)
				isReturned[key] = true
			}
		}
	}
}

// startGroupOfThree returns a collection with one shard for each pair of three query nodes.
func startGroupOfThree(t *testing.T, trainedRowCount int) *syntheticCollection {
	config := buildIndexConfig(3, fmt.Sprint("--index-training-rows=", trainedRowCount))
	return &syntheticCollection{startIndexDriver(t, config, client.Collection{Dimension: indexDimension, ShardCount: 3}), synthetic.New(1, indexDimension)}
}

// A filter that has no signatures stands for a mirror that lacks their column. It rejects over 32,768 rows of each shard.
func TestPagesOfASelectiveFilterAreTheSameWithoutSignatures(t *testing.T) {
	c := startGroupOfThree(t, 75_000)
	c.writeRows(0, 85_000, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	c.writeRows(85_000, 135_000, c.generator.FillRow)
	// Without meta nodes, no shard moves.
	c.cluster.PauseNodes("meta")
	for _, groupLimit := range []int{1, 4} {
		expected := c.readPages(client.Query{Filter: fmt.Sprint("attributes.group < ", groupLimit), TargetRecall: 0.5}, 4, 5)
		actual := c.readPages(client.Query{Filter: fmt.Sprint("int(attributes.group) % 1000 < ", groupLimit), TargetRecall: 0.5}, 4, 5)
		requireNoRepeatedHit(t, actual)
		require.Equal(t, expected, actual)
	}
	require.Positive(t, c.sumListMetric("prefiltered_searches_total"))

	// A search that scans all lists must not read their rows one by one, on one core.
	rejectedCount := c.sumListMetric("rejected_rows_total")
	require.Equal(t, 1.0, c.compareWithExact(client.Query{TopK: 20, Filter: `key.endsWith("0007")`}, 1, c.generator.FillQuery))
	require.Less(t, c.sumListMetric("rejected_rows_total")-rejectedCount, 135_000/10.0)
}

func TestGroupedPagesAreTheSameWithoutSignatures(t *testing.T) {
	const rowCount = 20_000
	c := startSyntheticCollection(t, buildIndexConfig(1, fmt.Sprint("--index-training-rows=", rowCount)), client.Collection{})
	// The rows of a group are near each other, so a search needs several rounds.
	c.writeRows(0, rowCount, func(output []float32, index uint64) {
		c.generator.FillRow(output, index%groupCount)
		for component, noise := range buildVector(c.generator.FillRow, groupCount+index) {
			output[component] += 0.3 * noise
		}
	})
	c.waitForNewCodebook(nil)
	c.cluster.PauseNodes("meta")
	require.Equal(t,
		c.readPages(client.Query{GroupBy: "group", Filter: "attributes.group < 200", TargetRecall: 0.5}, 60, 2),
		c.readPages(client.Query{GroupBy: "group", Filter: "int(attributes.group) % 1000 < 200", TargetRecall: 0.5}, 60, 2))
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

func TestPagesOfIdenticalVectorsAreTheSameWhicheverNodesAnswer(t *testing.T) {
	const distinctRowCount, rowCount = 5000, 7400
	c := startGroupOfThree(t, trainingRowCount)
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
	expected := c.readPages(client.Query{}, 1, 3)
	for _, node := range c.cluster.SelectNodes("query") {
		c.cluster.PauseNodes(node.Name)
		require.Equal(t, expected, c.readPages(client.Query{}, 1, 3), "without %s", node.Name)
		c.cluster.ResumeNodes(node.Name)
	}
}

// checkPagesAcrossChange reads the first page of each query before change, and the second after it.
func checkPagesAcrossChange(t *testing.T, queryNodeCount int, change func(*syntheticCollection)) {
	c := startSyntheticCollection(t, buildIndexConfig(queryNodeCount), client.Collection{})
	c.writeRows(0, trainingRowCount+1000, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	const queryCount, topK = 150, 20
	before := c.readPages(client.Query{TargetRecall: 0.5}, queryCount, 2)
	requireNoRepeatedHit(t, before)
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

	// Without a token, the request for the second page does not tell which first page its caller has (journal/bugs/pages-across-index-changes.md).
	after := c.readPages(client.Query{TargetRecall: 0.5}, queryCount, 2)
	for queryIndex := range after {
		after[queryIndex][0] = before[queryIndex][0]
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { requireNoRepeatedHit(t, after) })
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
			index.Codebook.RowCount, index.Calibration = 100_000, &metapb.Calibration{CodebookId: index.Codebook.Id, Difficulty: 2}
			return true
		}))
		harness.WaitUntil(t, "searches use the calibration", func() bool {
			return !reflect.DeepEqual(before, c.readPages(client.Query{TargetRecall: 0.5}, 30, 1))
		})
	})
}

// Below feature version 4, a response has no page token.
func TestPagesRepeatNoHitAcrossTheCompletionOfAnUpgrade(t *testing.T) {
	c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{})
	holdEmptyClusterAtVersion(t, c.cluster, feature.Version3)
	// The stopping rules of the two versions differ most among clusters of mixed density.
	c.writeRows(0, trainingRowCount, func(output []float32, index uint64) {
		const clusterCount = 10
		c.generator.FillRow(output, index%clusterCount)
		for component, noise := range buildVector(c.generator.FillRow, clusterCount+index) {
			output[component] += []float32{0.01, 1}[index%2] * noise
		}
	})
	c.waitForNewCodebook(nil)
	readPages := func() [][]resultPage { return c.readPages(client.Query{TargetRecall: 0.5}, 300, 2) }
	before := readPages()
	requireNoRepeatedHit(t, before)
	c.metadata.RegisterNode(t.Context(), &metapb.Node{Name: "old", FeatureVersion: uint32(feature.Version4)})
	harness.WaitUntil(t, "searches use the stopping rules of feature version 4", func() bool { return !reflect.DeepEqual(before, readPages()) })
	after := readPages()
	requireNoRepeatedHit(t, after)
	for queryIndex := range after {
		after[queryIndex][0] = before[queryIndex][0]
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { requireNoRepeatedHit(t, after) })
}

// The near-duplicates of one shard stay below the limit on candidates. Those of two shards in one call exceed it.
func TestNoSetBecomesExactBecauseItSharesACall(t *testing.T) {
	const distinctRowCount, rowCount = 5000, 80_000
	c := startGroupOfThree(t, trainingRowCount)
	c.writeRows(0, distinctRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	c.cluster.PauseNodes("flush", "meta")
	c.writeRows(distinctRowCount, rowCount, func(output []float32, index uint64) {
		c.generator.FillQuery(output, 0)
		output[0] += 0.05
		for component, noise := range buildVector(c.generator.FillRow, index) {
			output[component] += 0.0001 * noise
		}
	})
	for _, node := range c.cluster.SelectNodes("query") {
		previousCount := c.sumListMetric("searches_total")
		c.cluster.PauseNodes(node.Name)
		c.readPages(client.Query{TargetRecall: 0.5}, 1, 1)
		c.cluster.ResumeNodes(node.Name)
		require.GreaterOrEqual(t, c.sumListMetric("searches_total")-previousCount, 3.0, "without %s, the lists have not answered each set", node.Name)
	}
}
