package termfile

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountRowsInStopsOnlyBelowItsMinimum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c := writeContent(t, random, 5000, false)
	f, err := Open(c.data)
	require.NoError(t, err)
	set, isMember := f.NewRowSet(), map[uint32]bool{}
	for _, row := range c.rows {
		if isMember[row] = random.IntN(4) == 0 && row/1500%3 != 0; isMember[row] {
			set.AddRow(row)
		}
	}

	var scratch Scratch
	stoppedCount := 0
	for cursor := f.NewCursor(""); cursor.IsValid(); cursor.Advance() {
		expected := 0
		for _, row := range c.rowsByTerm[string(cursor.GetTerm())] {
			expected += int(convertBool(isMember[row]))
		}
		for _, minCount := range []int{0, expected, expected + 1, 3 * expected} {
			if count, isExact := cursor.CountRowsIn(set, minCount, &scratch); isExact {
				require.Equal(t, expected, count, "term %s, minCount %d", cursor.GetTerm(), minCount)
			} else {
				require.Less(t, max(count, expected), minCount, "term %s", cursor.GetTerm())
				stoppedCount++
			}
		}
	}
	require.Positive(t, stoppedCount)
	require.False(t, f.IsCorrupt())
}
