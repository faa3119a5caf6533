package ivf

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// chunkRowCount is the number of sample rows that share an origin.
const chunkRowCount = 256

// sampleRow is a vector in fixed point.
type sampleRow struct {
	values            []int16
	unit, squaredNorm float64
	// tailSquaredNorm is that of the part which a projection has removed.
	tailSquaredNorm float64
	isNearDuplicate bool
}

// addTo adds weight times the row to sum.
func (r *sampleRow) addTo(sum []float32, weight float64) {
	activeKernel.addFixedPoint(sum, r.values, float32(weight*r.unit))
}

// sample holds distinct rows at two bytes a component. The center of the rows is unknown while they arrive, and a
// common offset would use up those bytes, so each chunk is stored relative to an origin among its own rows.
type sample struct {
	layout
	metric  vector.Metric
	hashes  map[uint64]struct{}
	rows    []sampleRow
	origins [][]float32
	// pending holds the padded and normalized rows of an incomplete chunk.
	pending []float32
}

func (s *sample) addRow(input []float32) {
	hash := xxhash.Sum64(vector.AsBytes(input))
	if _, isDuplicate := s.hashes[hash]; isDuplicate {
		return
	}
	s.hashes[hash] = struct{}{}
	s.pending = append(append(s.pending, input...), make([]float32, s.componentCount-len(input))...)
	activeKernel.normalizeRow(s.pending[len(s.pending)-s.componentCount:], s.metric)
	if len(s.pending) == chunkRowCount*s.componentCount {
		s.storePendingRows()
	}
}

func (s *sample) storePendingRows() {
	rowCount := len(s.pending) / s.componentCount
	if rowCount == 0 {
		return
	}
	getRow := func(index int) []float32 { return s.pending[index*s.componentCount:][:s.componentCount] }
	origin := computeMedians(min(rowCount, 9), s.componentCount, func(index int) []float32 { return getRow(index * rowCount / min(rowCount, 9)) })
	values := make([]int16, len(s.pending))
	for index := range rowCount {
		row, stored := getRow(index), sampleRow{values: values[index*s.componentCount:][:s.componentCount]}
		activeKernel.combine(row, row, origin, 1, -1)
		magnitude := max(float64(getMaxMagnitude(row)), minUnit)
		stored.unit = magnitude / math.MaxInt16
		activeKernel.roundValues(stored.values, row, float32(1/stored.unit))
		s.rows = append(s.rows, stored)
	}
	s.origins, s.pending = append(s.origins, origin), s.pending[:0]
}

// readRow restores a row that is not yet in the working space.
func (s *sample) readRow(output []float32, index int) {
	copy(output, s.origins[index/chunkRowCount])
	s.rows[index].addTo(output, 1)
}

func getMaxMagnitude(values []float32) float32 {
	// Magnitudes order like their bits, and an integer max has no NaN handling.
	var maxBits uint32
	for _, value := range values {
		maxBits = max(maxBits, math.Float32bits(value)&^(1<<31))
	}
	return math.Float32frombits(maxBits)
}

// computeMedians returns the median of each component of rowCount rows.
func computeMedians(rowCount, componentCount int, getRow func(index int) []float32) []float32 {
	medians, column := make([]float32, componentCount), make([]float32, rowCount)
	for component := range medians {
		for index := range column {
			column[index] = getRow(index)[component]
		}
		medians[component] = selectQuantile(column, 0.5)
	}
	return medians
}

// selectQuantile sorts values, and returns the one that the given share of the others precedes.
func selectQuantile[T cmp.Ordered](values []T, share float64) T {
	slices.Sort(values)
	return values[int(share*float64(len(values)-1))]
}
