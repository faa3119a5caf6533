package liveindex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchesRelyOnUnitNormsOnlyUntilARowHasAnother(t *testing.T) {
	generator, base := trainBase(t)
	runLeaderTest(t, func(t *testing.T) {
		f := startListFixture(t, base, 1<<30)
		reliesOnNorms := func(targetRecall float64) bool {
			search := f.collection.BeginSearch(targetRecall, nil)
			defer search.End()
			search.FinishViews()
			return search.hasUnitRows
		}
		f.waitForMeasurements()
		require.False(t, reliesOnNorms(0.95), "no row has been sampled")
		f.overwriteRows(generator.FillRow)
		f.waitForMeasurements()
		require.True(t, reliesOnNorms(0.95))
		require.False(t, reliesOnNorms(0.99))

		f.overwriteRows(func(values []float32, index uint64) {
			if generator.FillRow(values, index); index == 7 {
				clear(values)
			}
		})
		require.False(t, reliesOnNorms(0.95))
	})
}
