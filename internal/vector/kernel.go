package vector

// groupSize is the number of float32 distances that a kernel computes together.
const groupSize = 4

// pairGroup holds the operands of groupSize distances.
type pairGroup struct{ queries, rows [groupSize][]float32 }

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
	// applyBound clears the mask bits of the rows that cannot reach their query's cutoff.
	applyBound func(dots *panelDots, termLines *[termLineCount]panelLine, queries *quadTerms, masks *quadMasks, panel int) (discardedRows uint32)
	// computeSums returns squared distances for L2, and dot products otherwise. squaredNorms is set for Cosine.
	computeSums func(metric Metric, pairs *pairGroup) (sums, squaredNorms [groupSize]float32)
	// estimateSums is computeSums with any order and fusion of the operations. squaredNorms is also set for Dot.
	estimateSums  func(metric Metric, pairs *pairGroup) (sums, squaredNorms [groupSize]float32)
	scansSketches bool
}

// supportedKernels lists the kernels that this build and CPU can run, fastest first.
var supportedKernels = append(detectSIMDKernels(),
	kernel{"portable", quantizePortable, addSpanPortable, applyBoundPortable, computeSumsPortable, computeSumsPortable, false})

// supportedSketchKernel is nil if this build or CPU has none.
var supportedSketchKernel = detectSketchKernel()

var activeKernel = supportedKernels[0]

// GetKernelName returns "avx512", "avx2" or "portable".
func GetKernelName() string { return activeKernel.name }
