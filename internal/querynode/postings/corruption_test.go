package postings_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestCorruptVectorOfARejectedRowIsReported(t *testing.T) {
	space := vector.Space{Dimension: 16, Metric: vector.L2}
	c := newCorpus(t, synthetic.New(1, space.Dimension), space, 5000, 5000)
	query := postings.Query{Vector: make([]float32, space.Dimension), TopK: 1, TargetRecall: 0.95}
	attachFilter(t, &query, "")
	c.set.FillRow(query.Vector, 0)
	offset := bytes.Index(c.spillFiles[0], vector.AsBytes(query.Vector))
	copy(c.spillFiles[0][offset:], vector.AsBytes([]float32{1000}))

	result, err := c.searcher.Search(t.Context(), c.slots, &query)
	require.NoError(t, err)
	require.NotEqual(t, "key-0", string(result.Hits[0].GetKey()))
	require.ErrorIs(t, c.views[0].GetCorruption(), replica.ErrCorrupt)
}
