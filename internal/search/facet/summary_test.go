package facet

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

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
