package test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// minRecall is the default target less the sampling error of a short test.
const minRecall = 0.93

func TestIndexedResultsSurviveSealsCompactionSpillsAndRestarts(t *testing.T) {
	const rowCount = 3 * trainingRowCount
	c := startSyntheticCollection(t, buildIndexConfig(2, "--growing-memory-limit=1MiB"), client.Collection{SealInterval: time.Hour})
	c.writeRows(0, rowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	// A retraining may change results, so they are compared only without one.
	var expected [][]client.Hit
	var baseline *metapb.Index
	comparisonCount := 0
	compareResults := func(stage string, isSameProcess bool) {
		before, actual := c.getIndex(), [][]client.Hit(nil)
		for index := range uint64(12) {
			result := c.runSearch(client.Query{
				Vector: buildVector(c.generator.FillQuery, index), TopK: 20, TargetRecall: 0.5, Filter: []string{"", "attributes.group < 500"}[index%2],
			})
			require.False(t, result.Exact, stage)
			actual = append(actual, result.Hits)
		}
		if after := c.getIndex(); hasSameSearchParameters(baseline, after) {
			// A compaction drops dead rows from the term index, whose counts choose how a filtered search runs.
			hasCompacted := c.cluster.SumMetric("flush", "veclog_flush_compactions_total") > 0
			for index := range actual {
				if isFiltered := index%2 == 1; isSameProcess && (!isFiltered || !hasCompacted) {
					require.Equal(t, expected[index], actual[index], stage)
				}
			}
			requireNearlySameHits(t, expected, actual)
			expected, comparisonCount = actual, comparisonCount+1
		} else if hasSameSearchParameters(before, after) {
			expected, baseline = actual, after
		}
	}
	c.writeRows(0, rowCount*3/4, func(output []float32, index uint64) { c.generator.FillRow(output, rowCount+index) })
	c.deleteRows(rowCount/2, rowCount/2+500)
	// A mirror, a restart, a sweep or the first build of terms may change which neighbors are omitted. Spills and seals must not.
	useFirstNodeAfterSweep := func(stage string) {
		harness.WaitUntil(t, "both nodes have swept their lists", func() bool {
			return c.cluster.SumMetric("query", "veclog_query_live_rows") == 2*(rowCount-500) && c.sumListMetric("rows") <= 1.02*2*(rowCount-500)
		})
		c.cluster.KillNodes("query-1")
		harness.WaitUntil(t, "the filter's attribute has its terms", func() bool {
			const metric = "veclog_query_term_incomplete_lookups_total"
			previousCount := c.cluster.SumMetric("query-0", metric)
			c.runSearch(client.Query{Vector: buildVector(c.generator.FillQuery, 0), TopK: 20, Filter: "attributes.group < 500"})
			return c.cluster.SumMetric("query-0", metric) == previousCount
		})
		compareResults(stage, false)
	}
	useFirstNodeAfterSweep("growing")
	harness.WaitUntil(t, "rows are spilled", func() bool { return c.cluster.SumMetric("query-0", "veclog_query_spilled_bytes") > 0 })
	compareResults("spilled", true)
	c.cluster.StartNodes("query-1")
	c.cluster.RestartNodes("query-0")
	useFirstNodeAfterSweep("replayed")
	c.Flush()
	compareResults("sealed", true)
	c.waitForFiles(c.getIndex().Codebook, func(storedCount int) bool { return storedCount == rowCount-500 })
	compareResults("compacted", true)
	c.cluster.StartNodes("query-1")
	for _, node := range c.cluster.SelectNodes("query") {
		c.cluster.KillNodes(node.Name)
		compareResults("without "+node.Name, false)
		c.cluster.DeleteNodeData(node.Name)
		c.cluster.StartNodes(node.Name)
	}
	compareResults("loaded from index files", false)
	require.GreaterOrEqual(t, comparisonCount, 4)
}

// requireNearlySameHits compares the results of lists that have the same rows, but may have grouped them differently.
func requireNearlySameHits(t *testing.T, expected, actual [][]client.Hit) {
	t.Helper()
	hitCount, missingCount := 0, 0
	for index, hits := range expected {
		require.Len(t, actual[index], len(hits))
		for _, hit := range hits {
			if hitCount++; !slices.ContainsFunc(actual[index], func(other client.Hit) bool { return other.Key == hit.Key && other.Distance == hit.Distance }) {
				missingCount++
			}
		}
	}
	require.LessOrEqual(t, missingCount, hitCount/40, "hits that the other lists omit")
}

func hasSameSearchParameters(left, right *metapb.Index) bool {
	return left.GetCodebook().GetId() == right.Codebook.Id && len(left.Extensions) == len(right.Extensions)
}

func TestOwnVectorAndKeyAreFoundAmongDuplicates(t *testing.T) {
	const duplicateCount = 3000
	for _, metric := range []client.Metric{client.L2, client.Cosine, client.Dot} {
		t.Run(string(metric), func(t *testing.T) {
			c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{Metric: metric})
			// The rows of a cluster are long, so that they are their own nearest rows under the dot product too.
			fillDuplicate := func(output []float32, index uint64) {
				c.generator.FillQuery(output, index/(2*duplicateCount))
				noise := buildVector(c.generator.FillRow, index)
				for component := range output {
					output[component] = 4*output[component] + float32(index%2)*[]float32{1e-6, 1e-3}[index/2%2]*noise[component]
				}
			}
			requireFound := func(first uint64) {
				for index := first; index < first+2*duplicateCount; index += 301 {
					key := strconv.FormatUint(index, 10)
					for _, query := range []client.Query{{Key: key, TopK: 1}, {Vector: buildVector(fillDuplicate, index), TopK: 10}, {Key: key, TopK: 2 * duplicateCount}} {
						query.TargetRecall = 0.5
						isOwnRow := func(hit client.Hit) bool { return hit.Key == key }
						if slices.ContainsFunc(c.searchExactly(query), isOwnRow) {
							require.True(t, slices.ContainsFunc(c.runSearch(query).Hits, isOwnRow), "key %s with top_k %d", key, query.TopK)
						}
					}
				}
			}
			// The codebook is trained on the first cluster, and has not seen the second.
			c.writeRows(0, 2*duplicateCount, fillDuplicate)
			c.writeRows(4*duplicateCount, 6*duplicateCount, c.generator.FillRow)
			c.waitForNewCodebook(nil)
			c.writeRows(2*duplicateCount, 4*duplicateCount, fillDuplicate)
			requireFound(2 * duplicateCount)
			requireFound(0)
			require.Positive(t, c.sumListMetric("searches_total"))
		})
	}
}

func TestIndexedSearchOptionsKeepTheRecall(t *testing.T) {
	const rowCount = 3 * trainingRowCount
	c := startSyntheticCollection(t, buildIndexConfig(2), client.Collection{Metric: client.Cosine})
	c.writeRows(0, rowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	sample := c.searchExactly(client.Query{Vector: buildVector(c.generator.FillQuery, 0), TopK: 100})
	var listedKeys []string
	for index := range 100 {
		listedKeys = append(listedKeys, fmt.Sprintf(`"%d"`, 97*index))
	}
	for _, query := range []client.Query{
		{TopK: 10}, {TopK: 1000}, {TopK: 1000, MaxDistance: &sample[99].Distance},
		{TopK: 10, Filter: "attributes.group < 100"}, {TopK: 10, Filter: `key.endsWith("7")`},
	} {
		require.Greater(t, c.compareWithExact(query, uint64(10+6000/query.TopK), c.generator.FillQuery), minRecall, "%+v", query)
	}
	for _, query := range []client.Query{
		{TopK: rowCount}, {TopK: 10, TargetRecall: 1}, {TopK: 50, Filter: "attributes.group == 7"}, {TopK: 10, Filter: `key == "77"`},
		{TopK: 10, Filter: "key in [" + strings.Join(listedKeys, ", ") + "]"}, {TopK: 10, Filter: "int(attributes.group) % 500 == 3"},
	} {
		require.Equal(t, 1.0, c.compareWithExact(query, 3, c.generator.FillQuery), "%+v", query)
	}
	require.Empty(t, c.runSearch(client.Query{Key: "1", Filter: "attributes.group < 0"}).Hits)
	require.Equal(t, c.searchExactly(client.Query{Key: "1", TopK: 1}), c.runSearch(client.Query{Key: "1", MaxDistance: new(float32(0))}).Hits)
}
