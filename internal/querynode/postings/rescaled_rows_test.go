package postings_test

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// newNormalizedCorpus has unit vectors, and a codebook that was trained while the same rows had trainedNorm.
func newNormalizedCorpus(t *testing.T, dimension int, trainedNorm float32, rowCount int) *corpus {
	newFill := func(stream uint64, norm float32) func([]float32, uint64) {
		return func(output []float32, index uint64) {
			clear(output)
			addNoise(output, 0, index%500, 1)
			addNoise(output, stream, index, 0.8)
			for component := range output {
				output[component] *= float32(math.Pow(float64(component+1), -0.7))
			}
			scale := norm / float32(math.Sqrt(vector.ComputeWideSquaredNorm(output)))
			for component := range output {
				output[component] *= scale
			}
		}
	}
	space := vector.Space{Dimension: dimension, Metric: vector.Dot}
	codebook := trainCodebook(t, functionSet{fillRow: newFill(1, trainedNorm)}, space, rowCount)
	return newCorpusWithCodebook(t, functionSet{newFill(1, 1), newFill(2, 1)}, space, codebook, rowCount)
}

// The estimates of such rows are noise, or all equal. See journal/bugs/recall-after-normalization.md.
func TestSearchDistrustsCodesThatCannotTellRowsApart(t *testing.T) {
	t.Parallel()
	const rowCount = 20_000
	for _, trainedNorm := range []float32{30, 300, 100_000} {
		t.Run(fmt.Sprint("norm ", trainedNorm), func(t *testing.T) {
			c := newNormalizedCorpus(t, 64, trainedNorm, rowCount)
			w, poorCount := c.newWorkload(t, recallQueryCount, 10, ""), 0
			for index, query := range w.queries {
				query.TargetRecall, query.MaxCandidateCount = defaultTarget, rowCount/4
				// An exact scan follows this error.
				if result, err := c.searcher.Search(t.Context(), c.slots, &query); !errors.Is(err, postings.ErrTooManyCandidates) {
					require.NoError(t, err)
					if result.Hits[4].Distance > w.expected[index][9].Distance {
						poorCount++
					}
				}
			}
			require.Zero(t, poorCount, "searches with fewer than 5 of their 10 neighbors")
		})
	}
}
