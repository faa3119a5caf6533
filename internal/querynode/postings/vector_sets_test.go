package postings_test

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var (
	benchmarkRowCount  = flag.Int("rows", 1_000_000, "generated rows of the benchmarks")
	benchmarkDimension = flag.Int("dimension", 768, "dimension of the generated rows")
	benchmarkFile      = flag.String("vectors", "", "NAME.npy with the rows of the benchmarks, beside NAME-queries.npy (default: generated rows)")
	hasSecondEntries   = flag.Bool("second-entries", false, "give the rows of all recall tests and benchmarks two entries")
)

// vectorSet is a source of rows and held-out queries.
type vectorSet interface {
	FillRow(output []float32, index uint64)
	FillQuery(output []float32, index uint64)
}

// storedSet holds its vectors in memory.
type storedSet struct{ rows, queries [][]float32 }

func (s storedSet) FillRow(output []float32, index uint64) {
	copy(output, s.rows[index%uint64(len(s.rows))])
}

func (s storedSet) FillQuery(output []float32, index uint64) {
	copy(output, s.queries[index%uint64(len(s.queries))])
}

func readVectors(t testing.TB, path string) (vectors [][]float32) {
	require.NoError(t, rowfile.ReadFile(path, rowfile.ReadOptions{}, func(row rowfile.Row) error {
		vectors = append(vectors, slices.Clone(row.Vector))
		return nil
	}))
	return vectors
}

// newBenchmarkCorpus returns the corpus that the flags describe.
func newBenchmarkCorpus(t testing.TB) *corpus {
	if *benchmarkFile == "" {
		space := vector.Space{Dimension: *benchmarkDimension, Metric: vector.Cosine}
		return newCorpus(t, synthetic.New(1, space.Dimension), space, *benchmarkRowCount, *benchmarkRowCount)
	}
	set := storedSet{readVectors(t, *benchmarkFile), readVectors(t, strings.TrimSuffix(*benchmarkFile, ".npy")+"-queries.npy")}
	return newCorpus(t, set, vector.Space{Dimension: len(set.rows[0]), Metric: vector.Cosine}, len(set.rows), len(set.rows))
}

// driftingSet has the generator's unseen topic in its queries, and in its rows from firstDriftedRow on.
type driftingSet struct {
	generator       *synthetic.Generator
	firstDriftedRow uint64
}

func (s driftingSet) FillRow(output []float32, index uint64) {
	if index < s.firstDriftedRow {
		s.generator.FillRow(output, index)
	} else {
		s.generator.FillTopicRow(output, index, synthetic.UnseenTopic)
	}
}

func (s driftingSet) FillQuery(output []float32, index uint64) {
	s.generator.FillTopicQuery(output, index, synthetic.UnseenTopic)
}

// newDriftedCorpus adds driftedRowCount rows of an unseen topic to trainedRowCount rows.
func newDriftedCorpus(t testing.TB, dimension, trainedRowCount, driftedRowCount int) *corpus {
	set := driftingSet{synthetic.New(1, dimension), uint64(trainedRowCount)}
	return newCorpus(t, set, vector.Space{Dimension: dimension, Metric: vector.Cosine}, trainedRowCount, trainedRowCount+driftedRowCount)
}
