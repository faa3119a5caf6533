package ivf

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var metrics = map[string]vector.Metric{"l2": vector.L2, "cosine": vector.Cosine, "dot": vector.Dot}

func generateRows(dimension, start, count int) [][]float32 {
	generator, rows := synthetic.New(1, dimension), make([][]float32, count)
	for index := range rows {
		rows[index] = make([]float32, dimension)
		generator.FillRow(rows[index], uint64(start+index))
	}
	return rows
}

func trainCodebook(t testing.TB, metric vector.Metric, rows [][]float32, listCount int) *Codebook {
	space := vector.Space{Dimension: len(rows[0]), Metric: metric}
	trainer := NewTrainer(space, listCount, 7)
	for _, row := range rows {
		require.NoError(t, space.Validate(row))
		trainer.AddRow(row)
	}
	trained, err := trainer.Train(t.Context(), 2)
	require.NoError(t, err)
	book, err := DecodeCodebook(trained.Encode())
	require.NoError(t, err)
	return book
}

// computeDistance is the oracle, in float64. The race detector would multiply the time of the tests that call it.
//
//go:norace
func computeDistance(metric vector.Metric, query, row []float32) float64 {
	var dot, squaredDistance float64
	for index, value := range query {
		left, right := float64(value), float64(row[index])
		dot, squaredDistance = dot+left*right, squaredDistance+(left-right)*(left-right)
	}
	switch metric {
	case vector.L2:
		return squaredDistance
	case vector.Cosine:
		return 1 - dot/computeWideNorm(query)/computeWideNorm(row)
	default:
		return -dot
	}
}

// testIndex holds rows in lists.
type testIndex struct {
	book   *Codebook
	blocks [][]byte
	rows   [][]int
	// sketches is indexed by row.
	sketches [][]byte
}

func buildIndex(book *Codebook, rows [][]float32) *testIndex {
	index := &testIndex{book, make([][]byte, book.ListCount()), make([][]int, book.ListCount()), nil}
	encoder, entry := book.NewEncoder(), make([]byte, book.EntrySize())
	for row, values := range rows {
		index.addEntry(encoder.EncodeRow(values, entry), row, entry)
	}
	return index
}

func (i *testIndex) addEntry(list uint32, row int, entry []byte) {
	size := len(i.rows[list])
	if size%BlockRowCount == 0 {
		i.blocks[list] = append(i.blocks[list], make([]byte, i.book.BlockSize())...)
	}
	i.book.PutEntry(i.blocks[list][size/BlockRowCount*i.book.BlockSize():], size%BlockRowCount, entry)
	i.rows[list], i.sketches = append(i.rows[list], row), append(i.sketches, slices.Clone(i.book.GetSketch(entry)))
}

type candidate struct {
	row      int
	distance float64
}

func sortCandidates(candidates []candidate) []candidate {
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.distance, right.distance) })
	return candidates
}

// scanLists returns the rows of the probes with their estimates.
func (i *testIndex) scanLists(query *Query, probes []Probe) (candidates []candidate) {
	for _, probe := range probes {
		estimates := make([]float32, len(i.blocks[probe.List])/i.book.getScannedSize())
		query.EstimateRuns(probe, []Run{{Blocks: i.blocks[probe.List]}}, estimates)
		for position, row := range i.rows[probe.List] {
			candidates = append(candidates, candidate{row, float64(query.RefineEstimate(estimates[position], query.GetLayer(probe.List), i.sketches[row]))})
		}
	}
	return candidates
}

// measureRecall returns recall@10 and the mean share of the rows that a query scans.
func (i *testIndex) measureRecall(rows, queries [][]float32, probeCount, depth int) (recall, scannedShare float64) {
	const topK = 10
	query, metric := i.book.NewQuery(), i.book.Space().Metric
	for _, values := range queries {
		distances := make([]float64, len(rows))
		for row := range rows {
			distances[row] = computeDistance(metric, values, rows[row])
		}
		threshold := slices.Sorted(slices.Values(distances))[topK-1]
		query.Prepare(values)
		candidates, hitCount := sortCandidates(i.scanLists(query, query.GetProbes(probeCount))), 0
		for _, candidate := range candidates[:min(depth, len(candidates))] {
			if distances[candidate.row] <= threshold {
				hitCount++
			}
		}
		recall += float64(min(hitCount, topK)) / topK / float64(len(queries))
		scannedShare += float64(len(candidates)) / float64(len(rows)*len(queries))
	}
	return recall, scannedShare
}
