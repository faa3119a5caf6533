package postings_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTiesAmongAThousandIdenticalVectorsAreOrderedByKey(t *testing.T) {
	t.Parallel()
	const copyCount = 1000
	c := newCorpus(t, newDuplicateSet(0), recallSpace, recallRowCount, recallRowCount+3*copyCount)
	w := c.newWorkload(t, 3, 10, "")
	for index, query := range w.queries {
		query.TargetRecall = defaultTarget
		result, err := c.searcher.Search(t.Context(), c.slots, &query)
		require.NoError(t, err)
		for rank, expected := range w.expected[index] {
			require.Equal(t, string(expected.GetKey()), string(result.Hits[rank].GetKey()))
		}
	}
}
