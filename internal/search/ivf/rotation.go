package ivf

import (
	"math/bits"
	"math/rand/v2"
)

const (
	// extraPassCount is the number of butterfly passes after the one in which every component has reached every other.
	extraPassCount = 3
	// signStride is the distance between the signs of consecutive passes.
	signStride = 16
)

// rotation is a pseudorandom orthogonal matrix.
type rotation struct {
	// signs holds ±1/2, which makes a pass orthogonal.
	signs     []float32
	passCount int
}

func newRotation(componentCount int, seed uint64) rotation {
	r := rotation{passCount: (bits.Len(uint(componentCount-1))+1)/2 + extraPassCount}
	r.signs = make([]float32, componentCount+r.passCount*signStride)
	generator := rand.NewPCG(seed, 0)
	for index := range r.signs {
		r.signs[index] = float32(generator.Uint64()>>63) - 0.5
	}
	return r
}

func (r *rotation) rotateVector(k *kernel, values, scratch []float32) {
	input, output := values, scratch
	for pass := range r.passCount {
		k.applyButterflies(output, input, r.signs[pass*signStride:][:len(values)])
		input, output = output, input
	}
	if r.passCount%2 == 1 {
		copy(values, scratch)
	}
}
