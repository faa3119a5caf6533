package test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// catalogRow has a category that depends on its vector, and a keyword and a price that do not.
type catalogRow struct {
	vector                   []float32
	category, keyword, price int
}

// catalogFilter is an expression with its meaning.
type catalogFilter struct {
	expression string
	matches    func(catalogRow) bool
}

// catalogModel is an indexed collection with a copy of its live rows.
type catalogModel struct {
	*syntheticCollection
	random *rand.Rand
	rows   map[string]catalogRow
	// writtenKeys has the key of each insert.
	writtenKeys []string
}

const catalogKeyCount, categoryCount = 60_000, 16

func (m *catalogModel) writeCatalogRows(keyIndexes []int) {
	for batch := range slices.Chunk(keyIndexes, 2000) {
		var rows []client.Row
		for _, keyIndex := range batch {
			m.writtenKeys = append(m.writtenKeys, strconv.Itoa(keyIndex))
			row := catalogRow{vector: buildVector(m.generator.FillRow, uint64(len(m.writtenKeys))), keyword: m.random.IntN(1 + m.random.IntN(300)), price: m.random.IntN(10_000)}
			// Slices of one component make the categories about equally large.
			row.category = int(math.Abs(float64(row.vector[0]))*200) % categoryCount
			m.rows[strconv.Itoa(keyIndex)] = row
			rows = append(rows, client.Row{Key: strconv.Itoa(keyIndex), Vector: row.vector, Attributes: map[string]any{
				"category": row.category, "keywords": []string{"photo", fmt.Sprint("k", row.keyword)}, "price": row.price,
			}})
		}
		insertRows(m.t, m.cluster.Client, m.Name, rows...)
	}
}

// drawFilters returns filters that pass row, and from nearly all other rows to none.
func (m *catalogModel) drawFilters(row catalogRow) []catalogFilter {
	selectCategories := func(count int) catalogFilter {
		var categories string
		for offset := range count {
			categories += fmt.Sprint((row.category+offset)%categoryCount, ",")
		}
		return catalogFilter{"attributes.category in [" + categories + "]", func(other catalogRow) bool { return (other.category-row.category+categoryCount)%categoryCount < count }}
	}
	selectPrices := func(width int) catalogFilter {
		expression := fmt.Sprintf("attributes.price >= %d && attributes.price < %d", row.price, row.price+width)
		return catalogFilter{expression, func(other catalogRow) bool { return other.price >= row.price && other.price < row.price+width }}
	}
	intersect := func(left, right catalogFilter) catalogFilter {
		return catalogFilter{left.expression + " && " + right.expression, func(other catalogRow) bool { return left.matches(other) && right.matches(other) }}
	}
	keyword := catalogFilter{fmt.Sprintf(`"k%d" in attributes.keywords`, row.keyword), func(other catalogRow) bool { return other.keyword == row.keyword }}
	commonKeyword := catalogFilter{`"photo" in attributes.keywords`, func(catalogRow) bool { return true }}
	parity := catalogFilter{fmt.Sprint("int(attributes.price) % 2 == ", row.price%2), func(other catalogRow) bool { return other.price%2 == row.price%2 }}
	return []catalogFilter{
		selectCategories(1), selectCategories(8), selectPrices(1), selectPrices(600), selectPrices(5000), keyword,
		intersect(selectCategories(2), keyword), intersect(selectCategories(4), selectPrices(3000)), intersect(commonKeyword, selectCategories(2)), intersect(selectCategories(3), parity),
	}
}

// checkFilters counts the answers of each method in methods.
func (m *catalogModel) checkFilters(methods map[string]int) (recall float64) {
	const topK, rowCount = 10, 8
	foundCount, expectedCount := 0, 0
	for range rowCount {
		// The newest row must be findable at once, through every filter that it passes.
		ownKeyIndex := m.random.IntN(catalogKeyCount)
		m.writeCatalogRows(m.random.Perm(catalogKeyCount)[:m.random.IntN(1000)])
		m.writeCatalogRows([]int{ownKeyIndex})
		ownRow := m.rows[strconv.Itoa(ownKeyIndex)]
		for _, filter := range m.drawFilters(ownRow) {
			hits := m.runSearch(client.Query{Vector: ownRow.vector, TopK: 1, Filter: filter.expression}).Hits
			require.Equal(m.t, strconv.Itoa(ownKeyIndex), hits[0].Key, filter.expression)

			query := client.Query{Vector: buildVector(m.generator.FillQuery, m.random.Uint64()), TopK: topK, Filter: filter.expression, Profile: true}
			expected := m.listMatches(filter, query.Vector)
			count, err := m.cluster.Client.CountByFilter(m.t.Context(), m.Name, filter.expression)
			require.NoError(m.t, err)
			require.EqualValues(m.t, len(expected), count.RowCount, filter.expression)
			expected = expected[:min(len(expected), topK)]
			var exactKeys []string
			for _, hit := range m.searchExactly(query) {
				exactKeys = append(exactKeys, hit.Key)
			}
			require.ElementsMatch(m.t, expected, exactKeys, filter.expression)

			if strings.HasPrefix(filter.expression, "attributes.category") {
				m.checkNewestRows(filter)
			}
			result := m.runSearch(query)
			methods[result.Profile[len(result.Profile)-1].Method]++
			require.Len(m.t, result.Hits, len(expected), filter.expression)
			for _, hit := range result.Hits {
				row, isLive := m.rows[hit.Key]
				if require.True(m.t, isLive && filter.matches(row), "hit %s of %s", hit.Key, filter.expression); slices.Contains(expected, hit.Key) {
					foundCount++
				}
			}
			expectedCount += len(expected)
		}
	}
	return float64(foundCount) / float64(expectedCount)
}

// checkNewestRows searches beside the newest rows that pass filter. Unlike a row's own vector, such a query finds it only by scanning its entry.
func (m *catalogModel) checkNewestRows(filter catalogFilter) {
	foundCount, searchCount := 0, 0
	for index := len(m.writtenKeys) - 1; searchCount < 10; index-- {
		if row, isLive := m.rows[m.writtenKeys[index]]; isLive && filter.matches(row) {
			query := client.Query{Vector: slices.Clone(row.vector), TopK: 10, Filter: filter.expression}
			for component := range query.Vector {
				query.Vector[component] *= 1 + 0.02*float32(m.random.NormFloat64())
			}
			if searchCount++; slices.ContainsFunc(m.runSearch(query).Hits, func(hit client.Hit) bool { return hit.Key == m.writtenKeys[index] }) {
				foundCount++
			}
		}
	}
	require.GreaterOrEqual(m.t, foundCount, searchCount-2, filter.expression)
}

// listMatches returns the keys that pass filter, by their L2 distance from query.
func (m *catalogModel) listMatches(filter catalogFilter, query []float32) (keys []string) {
	distances := map[string]float64{}
	for key, row := range m.rows {
		if filter.matches(row) {
			var distance float64
			for index, value := range row.vector {
				distance += float64(value-query[index]) * float64(value-query[index])
			}
			keys, distances[key] = append(keys, key), distance
		}
	}
	slices.SortFunc(keys, func(left, right string) int { return cmp.Compare(distances[left], distances[right]) })
	return keys
}

func TestIndexedFiltersAgreeWithTheRowsThroughRewritesAndRestarts(t *testing.T) {
	config := buildIndexConfig(1, fmt.Sprint("--index-training-rows=", catalogKeyCount))
	m := &catalogModel{syntheticCollection: startSyntheticCollection(t, config, client.Collection{Metric: client.L2}), random: rand.New(rand.NewPCG(1, 2)), rows: map[string]catalogRow{}}
	m.writeCatalogRows(m.random.Perm(catalogKeyCount))
	m.waitForNewCodebook(nil)
	methods := map[string]int{}
	for _, change := range []func(){
		func() {},
		func() {
			m.writeCatalogRows(m.random.Perm(catalogKeyCount)[:catalogKeyCount/2])
			m.deleteRows(0, catalogKeyCount/10)
			for keyIndex := range catalogKeyCount / 10 {
				delete(m.rows, strconv.Itoa(keyIndex))
			}
		},
		func() {
			_, err := m.cluster.Client.Flush(t.Context(), m.Name)
			require.NoError(t, err)
			harness.WaitUntil(t, "a compaction has dropped rows", func() bool {
				return m.cluster.SumMetric("query", "veclog_query_superseded_rows") < catalogKeyCount/2
			})
		},
		func() {
			m.cluster.RestartNodes("query")
			m.WaitUntilIndexReady()
		},
	} {
		change()
		require.GreaterOrEqual(t, m.checkFilters(methods), 0.95)
	}
	require.Positive(t, m.sumListMetric("coded_searches_total"))
	require.Positive(t, methods["lists"])
	require.Positive(t, methods["matches"])
}

func TestRangeThatExcludesTheQuerysSurroundingsUsesCodes(t *testing.T) {
	const topK = 10
	config := buildIndexConfig(1, fmt.Sprint("--index-training-rows=", catalogKeyCount))
	m := &catalogModel{syntheticCollection: startSyntheticCollection(t, config, client.Collection{Metric: client.L2}), random: rand.New(rand.NewPCG(1, 2)), rows: map[string]catalogRow{}}
	center := buildVector(m.generator.FillQuery, 0)
	// The price of a row is its distance from center, unless getPrice replaces that.
	writeRows := func(firstKeyIndex, count int, getVector func() []float32, getPrice func(distance int) int) {
		var rows []client.Row
		for keyIndex := firstKeyIndex; keyIndex < firstKeyIndex+count; keyIndex++ {
			row, distance := catalogRow{vector: getVector()}, 0.0
			for index, value := range row.vector {
				distance += float64(value-center[index]) * float64(value-center[index])
			}
			row.price = getPrice(int(1e6 * distance))
			m.rows[strconv.Itoa(keyIndex)] = row
			rows = append(rows, client.Row{Key: strconv.Itoa(keyIndex), Vector: row.vector, Attributes: map[string]any{"price": row.price}})
		}
		for batch := range slices.Chunk(rows, 2000) {
			insertRows(t, m.cluster.Client, m.Name, batch...)
		}
	}
	drawRow, keepPrice := func() []float32 { return buildVector(m.generator.FillRow, m.random.Uint64()) }, func(distance int) int { return distance }
	drawNearCenter := func() []float32 {
		values := slices.Clone(center)
		for index := range values {
			values[index] *= 1 + 0.2*float32(m.random.NormFloat64())
		}
		return values
	}
	_, err := m.cluster.Client.CountByFilter(t.Context(), m.Name, "attributes.price > 0")
	require.NoError(t, err)
	writeRows(0, catalogKeyCount, drawRow, keepPrice)
	m.waitForNewCodebook(nil)
	var prices []int
	for _, row := range m.rows {
		prices = append(prices, row.price)
	}
	slices.Sort(prices)
	foundCount, searchCount := 0, 0
	for ; m.sumListMetric("coded_searches_total") < 120; searchCount++ {
		require.Less(t, searchCount, 200, "the searches do not use codes")
		minPrice := prices[catalogKeyCount/2+m.random.IntN(catalogKeyCount/20)]
		filter := catalogFilter{fmt.Sprint("attributes.price >= ", minPrice), func(row catalogRow) bool { return row.price >= minPrice }}
		// Only its entry finds this row.
		writeRows(catalogKeyCount, 1, drawNearCenter, func(int) int { return minPrice + searchCount%2*m.random.IntN(minPrice) })
		writeRows(len(m.rows), m.random.IntN(1000), drawRow, keepPrice)
		query := client.Query{Vector: drawNearCenter(), TopK: topK, Filter: filter.expression}
		var others errgroup.Group
		for range 3 {
			others.Go(func() error {
				result, err := m.cluster.Client.Search(t.Context(), m.Name, query)
				if err == nil && result.Hits[0].Key != strconv.Itoa(catalogKeyCount) {
					err = fmt.Errorf("the first hit is %s, expected the newest row near the query", result.Hits[0].Key)
				}
				return err
			})
		}
		hits := m.runSearch(query).Hits
		require.NoError(t, others.Wait())
		expected := m.listMatches(filter, query.Vector)[:topK]
		require.Len(t, hits, topK)
		require.Equal(t, strconv.Itoa(catalogKeyCount), hits[0].Key, "search %d", searchCount)
		for _, hit := range hits {
			if require.True(t, filter.matches(m.rows[hit.Key]), "hit %s of %s", hit.Key, filter.expression); slices.Contains(expected, hit.Key) {
				foundCount++
			}
		}
	}
	require.GreaterOrEqual(t, float64(foundCount)/float64(topK*searchCount), 0.95)
}
