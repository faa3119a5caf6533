package ivf

import "math"

// projection splits a working vector into a head, its coordinates in the subspace where the training rows vary most,
// and a tail, which is the rest. Lists and codes describe only the head. Without a basis, the head is the whole vector.
type projection struct {
	// basis holds a working vector for each component of the head. Times scales, they are orthonormal up to rounding.
	basis  []int8
	scales []float32
	// forward has the vectors of basis as its rows, and backward as its columns.
	forward, backward byteMatrix
	tailStatistics
}

// tailStatistics describes the tails of the training rows.
type tailStatistics struct {
	// MaxCosine is a cosine that the tails of few neighbors exceed.
	MaxCosine float32
	// MaxShare is a share of a row's squared norm that few tails exceed.
	MaxShare float32
	// MaxNorm is a norm that few tails exceed.
	MaxNorm float32
}

func (s tailStatistics) isValid() bool {
	return min(s.MaxCosine, s.MaxShare, s.MaxNorm) >= 0 && max(s.MaxCosine, s.MaxShare) <= 1 && s.MaxNorm <= math.MaxFloat32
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
	p.forward = newByteMatrix(len(p.scales), workingCount, func(row, column int) int8 { return basis[row*workingCount+column] })
	p.backward = newByteMatrix(workingCount, len(p.scales), func(row, column int) int8 { return basis[column*workingCount+row] })
	return p
}

// computeHead sets the head of v.
func (p *projection) computeHead(k *kernel, v *splitVector) {
	clear(v.head)
	p.forward.addProduct(k, v.head, v.working, 1, v.buffer)
	k.multiply(v.head, v.head, p.scales)
}

// splitVector holds one working vector, and then its head and tail.
type splitVector struct {
	// working becomes the tail. It is the head if there is no basis.
	working, head, scratch []float32
	buffer                 [][4]int8
	tailSquaredNorm        float64
}

func (q *quantizer) newSplitVector() *splitVector {
	count := len(q.center)
	v := &splitVector{working: make([]float32, count), scratch: make([]float32, count), buffer: make([][4]int8, count/4)}
	if v.head = v.working; len(q.basis) > 0 {
		v.head = q.newVector()
	}
	return v
}

// separateTail sets the head of v, and subtracts it from v.working.
func (q *quantizer) separateTail(v *splitVector) {
	if len(q.basis) == 0 {
		return
	}
	q.computeHead(q.kernel, v)
	weights := v.scratch[:len(v.head)]
	q.kernel.multiply(weights, v.head, q.scales)
	q.backward.addProduct(q.kernel, v.working, weights, -1, v.buffer)
	v.tailSquaredNorm = q.computeDot(v.working, v.working)
}
