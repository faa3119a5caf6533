package ivf

const (
	// A table entry has six bits, so that the sum of four fits a byte, and that of a whole code fits a uint16.
	maxTableEntry = 63
	tableMean     = maxTableEntry / 2.0
	// Adding roundingBias rounds a float32 of a magnitude below 2^22 to an integer, which it leaves in the low bits.
	roundingBias = 3 << 22
)

// scanTerms turns the sum of a code's table entries into an estimate:
// ((sum - zeroSum)*step*scale + bias*weight - tail.computeBound(tailNorm))*unit + base, limited to finite values.
type scanTerms struct {
	zeroSum, step, weight, unit, base float32
	tail                              tailBound
	blockSize                         int
}

// Run is consecutive blocks of one list.
type Run struct {
	Blocks []byte
	// ExcludedRows has a bit for each of the first 64 rows whose estimate must be NaN.
	ExcludedRows uint64
}

// kernel is the implementation of the inner loops for one instruction set. The portable kernel defines the results,
// and the others give the same bits. Vectors have one length, which is a positive multiple of laneCount, or for combine any multiple of BlockRowCount.
type kernel struct {
	name string
	// combine sets output to left*leftWeight + right*rightWeight. output may be either operand.
	combine func(output, left, right []float32, leftWeight, rightWeight float32)
	// multiply sets output to the products of the components. output may be either operand.
	multiply   func(output, left, right []float32)
	computeDot func(left, right []float32) float32
	// applyButterflies multiplies input by signs, applies the 4-point Hadamard transform across its quarters, and interleaves the results.
	applyButterflies func(output, input, signs []float32)
	// roundValues sets output to the integers nearest to values*multiplier.
	roundValues func(output []int16, values []float32, multiplier float32)
	// addOffset adds offset*scale to values.
	addOffset func(values []float32, offset []int8, scale float32)
	// addFixedPoint is addOffset for int16 values.
	addFixedPoint    func(sums []float32, values []int16, scale float32)
	computeOffsetDot func(values []int16, offset []int8) int32
	// roundToBytes writes values*multiplier as the vector that a byteMatrix multiplies.
	roundToBytes func(output [][4]int8, values []float32, multiplier float32)
	// addMatrixProduct adds scale times the product of matrix and values to output.
	addMatrixProduct func(output []float32, matrix *byteMatrix, values [][4]int8, scale float32)
	// encodeLevels quantizes values*multiplier with a step of 1. It writes the bit planes that code has room for, and
	// the odd integers for which they stand.
	encodeLevels func(code []byte, levels, values []float32, multiplier float32)
	// fillTable writes the table of one bit plane for values*multiplier, in the kernel's own layout.
	fillTable func(table []byte, values []float32, multiplier float32)
	// tableSizePerByte is the size of a table for each byte of a code.
	tableSizePerByte int
	// scanRuns is Query.EstimateRuns.
	scanRuns func(estimates []float32, runs []Run, table []byte, terms *scanTerms) (minEstimate float32)
	// sumDifferences adds the elements of levels.differences that the bits of sketch select.
	sumDifferences func(sketch []byte, levels *sketchLevels) int
	findMinimum    func(values []float32) float32
	// compareSigns returns the rows whose signs, an even number of columns, differ from pattern in at most maxDifference bits.
	compareSigns func(signs []byte, pattern *SignPattern, maxDifference uint8) (rows uint16)
	// subtractRadii lowers a multiple of BlockRowCount estimates by their separations times weight, and returns the lowest. They stay finite, or NaN.
	subtractRadii func(estimates []float32, radii []GroupRadius, weight float32) (minEstimate float32)
	// countAtMost takes a multiple of BlockRowCount values, and appendIndexesAtMost any number.
	countAtMost         func(values []float32, limit float32) int
	appendIndexesAtMost func(indexes []uint32, values []float32, limit float32) []uint32
}

// supportedKernels lists the kernels that this build and CPU can run, fastest first.
var supportedKernels = append(detectSIMDKernels(), &portableKernel)

var activeKernel = supportedKernels[0]
