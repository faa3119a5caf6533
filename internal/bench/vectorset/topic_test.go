package vectorset

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
)

// The last component marks a rare topic that is far from the others.
func newSetWithRareTopic(rowCount, queryCount int) *Set {
	const dimension = 32
	generator, vectors := synthetic.New(1, dimension-1), make([][]float32, rowCount+queryCount)
	for index := range vectors {
		vectors[index] = make([]float32, dimension)
		if generator.FillRow(vectors[index], uint64(index)); index%11 == 0 {
			for component := range vectors[index] {
				vectors[index][component] *= 0.28
			}
			vectors[index][dimension-1] = 0.96
		}
	}
	return &Set{Rows: vectors[:rowCount], Queries: vectors[rowCount:]}
}

func TestWithholdTopicSeparatesTheFarthestCluster(t *testing.T) {
	rest, topic, err := newSetWithRareTopic(2200, 110).WithholdTopic()
	require.NoError(t, err)
	require.Equal(t, []int{2000, 100, 200, 10}, []int{len(rest.Rows), len(rest.Queries), len(topic.Rows), len(topic.Queries)})
	for _, vector := range append(rest.Rows, rest.Queries...) {
		require.Zero(t, vector[len(vector)-1])
	}

	_, _, err = newSetWithRareTopic(150, 10).WithholdTopic()
	require.ErrorContains(t, err, "no cluster of the 150 rows and 10 queries")
}
