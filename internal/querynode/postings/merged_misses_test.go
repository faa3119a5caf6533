package postings

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMergedMissesOfManySets(t *testing.T) {
	const queryCount, missCount, rowShare = 1000, 20, 1.0 / 80
	for _, test := range []struct {
		name                                       string
		isMissed                                   func(gapRank int) bool
		hasDuplicateHits                           bool
		rowShare, expectedRate, expectedPoorWeight float64
	}{
		{"evenly spread misses", func(rank int) bool { return rank%(queryCount/missCount) == 0 }, false, rowShare, 0.02, 0.125},
		{"misses of the hits that stand out", func(rank int) bool { return rank < missCount }, false, rowShare, 0.08, 0.125},
		{"near-duplicates", func(rank int) bool { return rank >= queryCount-missCount }, true, rowShare, 0.16, 1},
		{"ten sets", func(rank int) bool { return rank < missCount }, false, 0.1, 0.02, 1},
	} {
		var queries measuredQueries
		for rank := queryCount - 1; rank >= 0; rank-- {
			queries.addQuery(measuredQuery{1 / float32(rank+1), test.hasDuplicateHits, []float64{float64(convertBool(test.isMissed(rank)))}})
		}
		missRates, poorWeight := queries.estimateMergedMisses(test.rowShare, 2)
		require.InDeltaSlice(t, []float64{test.expectedRate, 0}, missRates, 1e-9, test.name)
		require.InDelta(t, test.expectedPoorWeight, poorWeight, 1e-9, test.name)
	}
}
