package facet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

func TestMergeIsExactOrSaysThatItIsNot(t *testing.T) {
	random, exactCount, inexactCount := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 3000 {
		var total Table
		tables, limit, valueCount := make([]Table, 1+random.IntN(4)), 1+random.IntN(5), 1+random.IntN(60)
		for range random.IntN(1 + random.IntN(4000)) {
			term := []byte(termquery.EncodeString(fmt.Sprintf("%*d", 1+random.IntN(2)*15, random.IntN(1+random.IntN(valueCount)))))
			tables[random.IntN(len(tables))].AddTerm(term, 1)
			total.AddTerm(term, 1)
		}
		var truncated, complete []Summary
		for index := range tables {
			truncated = append(truncated, tables[index].Summarize(limit, random.IntN(300)))
			complete = append(complete, tables[index].Summarize(limit, truncated[index].CompleteSize))
		}
		expected := selectMostFrequent(total.ListValues(), limit)
		actual, isExact := MergeSummaries(complete, limit)
		require.True(t, isExact)
		require.Equal(t, expected, actual)
		if actual, isExact = MergeSummaries(truncated, limit); isExact {
			require.Equal(t, expected, actual)
			exactCount++
		} else {
			inexactCount++
		}
	}
	require.Greater(t, exactCount, inexactCount)
	require.Positive(t, inexactCount)
}

func TestTiedStringsAscendByTheirBytesEvenIfTheyAreDates(t *testing.T) {
	var table Table
	var expected []Value
	for _, text := range []string{"20240105", "20240220", "20240299", "20241301", "20250101", "98765432"} {
		table.AddRow(attributes.NewString([]byte(text)))
		expected = append(expected, Value{termquery.EncodeString(text), 1})
	}
	for _, limit := range []int{3, len(expected)} {
		actual, isExact := MergeSummaries([]Summary{table.Summarize(limit, 0)}, limit)
		require.True(t, isExact)
		require.Equal(t, expected[:limit], actual)
	}
}

// costlySource makes a table worth pruning.
type costlySource struct{ *Table }

func (costlySource) EstimateCost() int64 { return 100 * minPrunedCost }

func TestFrequentValuesOfSeveralNodesDetermineTheResult(t *testing.T) {
	const nodeCount, sourceCount, limit = 4, 3, 20
	random := rand.New(rand.NewPCG(1, 2))
	var total Table
	var tables [nodeCount][sourceCount]Table
	for range 200_000 {
		value := attributes.NewString(fmt.Append(nil, int(math.Pow(100_000, random.Float64()))))
		tables[random.IntN(nodeCount)][random.IntN(1+random.IntN(sourceCount))].AddRow(value)
		total.AddRow(value)
	}
	var summaries []Summary
	for index := range tables {
		node := &tables[index]
		summary, isFound := node[0].SummarizeFrequentValues([]Source{costlySource{&node[1]}, costlySource{&node[2]}}, limit, 1<<20)
		require.True(t, isFound)
		require.Less(t, len(summary.Values), 20*limit)
		summaries = append(summaries, summary)
	}
	actual, isExact := MergeSummaries(summaries, limit)
	require.True(t, isExact)
	require.Equal(t, selectMostFrequent(total.ListValues(), limit), actual)
}
