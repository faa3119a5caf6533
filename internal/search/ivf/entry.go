package ivf

import (
	"encoding/binary"
	"math"
)

// levelSteps holds, by bit count, the step of the uniform quantizer with the least squared error on a standard normal distribution.
var levelSteps = [...]float64{1: 1.596, 2: 0.9957, 4: 0.3352}

// residualCoder encodes the residual r of a vector from a centroid c.
//
// A code stands for a vector l of odd integers. With f = |r|² / l·r, the product f*(l·v) is an unbiased estimate of
// r·v, whose error is proportional to |r||v| (RaBitQ: Gao and Long, SIGMOD 2024). So v is the query's residual,
// q - weight*c. Unless the centroid is local, the entry's bias includes l·c, and one table of q serves all lists.
type residualCoder struct {
	book                                *Codebook
	centroid, residual, levels, scratch []float32
}

func (c *Codebook) newResidualCoder() residualCoder {
	return residualCoder{c, c.newVector(), c.newVector(), c.newVector(), c.newVector()}
}

func (l layout) newVector() []float32 { return make([]float32, l.componentCount) }

// encodeEntry writes the code and the factors with which scale*(l·table) + bias*weight estimates the vector's score
// less that of the centroid, if its tail is orthogonal to the query's.
func (r *residualCoder) encodeEntry(entry []byte, objective objective, isLocal bool, tailSquaredNorm float64) {
	book := r.book
	squaredNorm := book.computeDot(r.residual, r.residual)
	step := levelSteps[book.bitCount] * getDeviation(squaredNorm, book.componentCount)
	book.kernel.encodeLevels(entry[entryHeaderSize:book.getScannedSize()], r.levels, r.residual, float32(1/step))
	factor := float64(expandBfloat16(roundToBfloat16(squaredNorm / max(book.computeDot(r.levels, r.residual), minWorkingNorm))))
	scale, bias, centroid := -2*factor, squaredNorm+tailSquaredNorm, r.centroid
	if objective == dotObjective {
		centroid = r.scratch
		copy(centroid, r.centroid)
		book.headAxis.convertCentroid(centroid)
		scale, bias = -factor, -book.headAxis.computeCenterDot(r.residual)-book.computeDot(centroid, r.residual)
	}
	if !isLocal {
		bias -= float64(scale * book.computeDot(r.levels, centroid))
	}
	putTailNorm(entry, math.Sqrt(tailSquaredNorm))
	binary.LittleEndian.PutUint16(entry[2:], roundToBfloat16(scale))
	binary.LittleEndian.PutUint32(entry[factorSize:], math.Float32bits(float32(bias)))
}

// putTailNorm writes the first field of an entry or a sketch.
func putTailNorm(data []byte, norm float64) {
	binary.LittleEndian.PutUint16(data, roundToBfloat16(norm))
}

// getDeviation returns the root mean square of the components of a vector. It is positive.
func getDeviation(squaredNorm float64, componentCount int) float64 {
	return max(math.Sqrt(squaredNorm/float64(componentCount)), minWorkingNorm)
}

// roundToBfloat16 returns the upper half of the nearest float32 whose lower half is 0.
func roundToBfloat16(value float64) uint16 {
	return uint16((math.Float32bits(float32(value)) + 1<<15) >> 16)
}

func expandBfloat16(value uint16) float32 { return math.Float32frombits(uint32(value) << 16) }
