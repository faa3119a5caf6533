package vector

import (
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// groupSize is the number of float32 distances that a kernel computes together.
const groupSize = 4

// pairList holds the operands and results of float32 distances.
type pairList struct {
	space Space
	// queries are row-major vectors.
	queries []float32
	pairs   [maxCandidateCount]candidate
	// rows[i] is the row of pairs[i]. It aliases the stored vector if that is float32, and otherwise decodedRows.
	rows        [maxCandidateCount][]float32
	decodedRows []float32
	count       int
	// sums holds squared distances for L2, and dot products otherwise. squaredNorms are those of the rows.
	sums, squaredNorms [maxCandidateCount]float32
}

// getVectors returns the operands of the pair at index. The last pair repeats to fill a group.
func (l *pairList) getVectors(index int) (query, row []float32) {
	index, dimension := min(index, l.count-1), l.space.Dimension
	return l.queries[l.pairs[index].query*dimension:][:dimension], l.rows[index][:dimension]
}

// loadRows sets the rows of the pairs, whose row numbers index the stored vectors in storage.
func (l *pairList) loadRows(storage []byte) {
	dimension, values := l.space.Dimension, AsFloats(storage)
	if l.space.Type == vectortype.Float32 {
		for index, pair := range l.pairs[:l.count] {
			l.rows[index] = values[pair.row*dimension:][:dimension]
		}
		return
	}
	for index, pair := range l.pairs[:l.count] {
		l.loadRow(index, storage[pair.row*l.space.GetVectorSize():])
	}
}

// loadRow sets the row of the pair at index. Decoding it first gives all vector types the same kernels and the same bits.
func (l *pairList) loadRow(index int, stored []byte) {
	if l.space.Type == vectortype.Float32 {
		l.rows[index] = AsFloats(stored)[:l.space.Dimension]
		return
	}
	if size := maxCandidateCount * l.space.Dimension; len(l.decodedRows) < size {
		l.decodedRows = make([]float32, size)
	}
	l.rows[index] = l.space.Type.AppendDecoded(l.decodedRows[index*l.space.Dimension:][:0], stored[:l.space.GetVectorSize()])
}

// pairLists keeps the buffers of decoded rows between searches.
var pairLists = sync.Pool{New: func() any { return new(pairList) }}

func acquirePairList(space Space, queries []float32) *pairList {
	list := pairLists.Get().(*pairList)
	list.space, list.queries, list.count = space, queries, 0
	return list
}

func (l *pairList) release() {
	l.space, l.queries = Space{}, nil
	clear(l.rows[:])
	pairLists.Put(l)
}

// kernel is the implementation of the inner loops for one instruction set.
//
// A distance is defined by a plain float32 loop: components are summed in index order, and every
// product is rounded before it is added. Kernels parallelize across rows and never fuse or reorder
// these operations, so every CPU computes the same bits.
type kernel struct {
	name     string
	quantize func(vector []float32, codes []uint32, stride int) quantization
	// addSpan sets dots to previous plus the code dot products over one span of a panel.
	addSpan func(lines []panelLine, span *querySpan, previous, dots *panelDots)
	// computeLoneDots sets the code dot products of a quad's first query over all spans. It is nil if addSpan is as fast.
	computeLoneDots func(lines []panelLine, spans []querySpan, dots *[PanelRowCount]int32)
	// applyBound clears the mask bits of the rows that cannot reach their query's cutoff.
	applyBound func(dots *panelDots, termLines *[termLineCount]panelLine, queries *quadTerms, masks *quadMasks, panel int) (discardedRows uint32)
	// computeSums sets the sums, and for Cosine the squared norms.
	computeSums func(*pairList)
	// estimateSums is computeSums with any order and fusion of the operations. It also sets the norms for Dot.
	estimateSums     func(*pairList)
	readsPackedLanes bool
}

// supportedKernels lists the kernels that this build and CPU can run, fastest first.
var supportedKernels = append(detectSIMDKernels(),
	kernel{"portable", quantizePortable, addSpanPortable, nil, applyBoundPortable, computeSumsPortable, computeSumsPortable, true})

// supportedSketchKernels is ordered in the same way. The last is nil, which means no sketches.
var supportedSketchKernels = append(detectSketchKernels(), nil)

// activeSketchKernel determines the layout of every block's sketches.
var activeSketchKernel = supportedSketchKernels[0]

var activeKernel = supportedKernels[0]

// GetKernelName returns "avx512", "avx2" or "portable".
func GetKernelName() string { return activeKernel.name }
