package ivf

import "math"

// projection splits a working vector into a head, its coordinates in the subspace where the training rows vary most,
// and a tail, which is the rest. Lists and codes describe only the head. Without a basis, the head is the whole vector.
type projection struct {
	// basis holds a working vector for each component of the head. Times scales, they are orthonormal up to rounding.
	basis  []int8
	scales []float32
	tailStatistics
}

// tailStatistics describes the tails of the training rows.
type tailStatistics struct {
	// MaxCosine is a cosine that the tails of few neighbors exceed.
	MaxCosine float32
	// MaxShare is a share of a row's squared norm that few tails exceed.
	MaxShare float32
}

func newProjection(basis []int8, workingCount int, statistics tailStatistics) projection {
	p := projection{basis: basis, scales: make([]float32, len(basis)/workingCount), tailStatistics: statistics}
	for index := range p.scales {
		squaredNorm := 0
		for _, value := range basis[index*workingCount:][:workingCount] {
			squaredNorm += int(value) * int(value)
		}
		p.scales[index] = float32(1 / math.Sqrt(float64(max(squaredNorm, 1))))
	}
	return p
}

// computeHead takes a working vector as unit times values.
func (p *projection) computeHead(k *kernel, head []float32, values []int16, unit float64) {
	for index, scale := range p.scales {
		head[index] = float32(float64(unit*float64(scale)) * float64(k.computeOffsetDot(values, p.basis[index*len(values):][:len(values)])))
	}
}

// splitVector holds one working vector, and then its head and tail.
type splitVector struct {
	// working becomes the tail. It is the head if there is no basis.
	working, head, scratch []float32
	fixedValues            []int16
	tailSquaredNorm        float64
}

func (c *Codebook) newSplitVector() *splitVector {
	count := len(c.center)
	v := &splitVector{working: make([]float32, count), scratch: make([]float32, count), fixedValues: make([]int16, count)}
	if v.head = v.working; len(c.basis) > 0 {
		v.head = c.newVector()
	}
	return v
}

// separateTail sets the head of v, and subtracts it from v.working.
func (c *Codebook) separateTail(v *splitVector) {
	if len(c.basis) == 0 {
		return
	}
	unit, _ := c.kernel.roundToFixedPoint(v.fixedValues, v.working)
	c.computeHead(c.kernel, v.head, v.fixedValues, unit)
	weights, fixedWeights := v.scratch[:len(v.head)], v.fixedValues[:len(v.head)]
	for index, scale := range c.scales {
		weights[index] = v.head[index] * scale
	}
	unit, _ = c.kernel.roundToFixedPoint(fixedWeights, weights)
	c.kernel.addWeightedRows(v.working, c.basis, fixedWeights, float32(-unit))
	v.tailSquaredNorm = c.computeDot(v.working, v.working)
}
