package vector

// groupSize is the number of rows whose exact distances a kernel computes together.
const groupSize = 8

// rowGroup holds the vectors of any groupSize rows.
type rowGroup [groupSize][]float32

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
	applyBound func(dots *panelDots, termLines *[termLineCount]panelLine, queries *quadTerms, masks *quadMasks)
	// computeSums returns squared distances for L2, and dot products otherwise. squaredNorms is set for Cosine.
	computeSums func(metric Metric, query []float32, rows *rowGroup) (sums, squaredNorms [groupSize]float32)
}

// supportedKernels lists the kernels that this build and CPU can run, fastest first.
var supportedKernels = append(detectSIMDKernels(), kernel{"portable", quantizePortable, addSpanPortable, applyBoundPortable, computeSumsPortable})

var activeKernel = supportedKernels[0]

// GetKernelName returns "avx512", "avx2" or "portable".
func GetKernelName() string { return activeKernel.name }
