package ivf

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

const (
	// A sketch is the signs of the first components of a row's tail. The tail's norm replaces the first normBitCount.
	normBitCount = 16
	// A query's tail is quantized with sketchPlaneCount bits, at the step with the least squared error.
	sketchPlaneCount = 3
	sketchLevelStep  = 0.586
	// meanSignedLevel is the expected product of a row's sign and a query's odd integer level, per unit of their cosine.
	meanSignedLevel = 2.62
)

// encodeSketch takes the row's split vector, whose scratch it overwrites.
func (c *Codebook) encodeSketch(sketch []byte, v *splitVector) {
	count := 8 * len(sketch)
	c.kernel.encodeLevels(sketch, v.scratch[:count], v.working[:count], float32(1/getDeviation(v.tailSquaredNorm, len(v.working))))
	binary.LittleEndian.PutUint16(sketch, roundToBfloat16(math.Sqrt(v.tailSquaredNorm)))
}

// tailEstimator accounts for the dot product of a query's tail with that of a row. A scan knows only the norms of the
// two, and assumes that their cosine is maxCosine. The row's sketch then tells by how much the cosine is lower.
type tailEstimator struct {
	// weight times the norm of a row's tail is by how much parallel tails lower the score.
	weight, maxCosine float64
	planes            [][sketchPlaneCount]uint64
	code              []byte
}

func (c *Codebook) newTailEstimator() tailEstimator {
	return tailEstimator{planes: make([][sketchPlaneCount]uint64, c.sketchSize/8), code: make([]byte, sketchPlaneCount*c.sketchSize)}
}

// setQuery overwrites the scratch of v.
//
// A tail that is longer than those of the training rows holds a subject which the basis lacks. The query's neighbors
// share that excess, so it counts as parallel, and the search reads more sketches.
func (t *tailEstimator) setQuery(book *Codebook, v *splitVector) {
	if t.weight = math.Sqrt(v.tailSquaredNorm); book.getQueryObjective() == distanceObjective {
		t.weight *= 2
	}
	maxSquaredNorm := float64(float64(book.MaxShare) * (v.tailSquaredNorm + book.computeDot(v.head, v.head)))
	usualShare := min(1, maxSquaredNorm/max(v.tailSquaredNorm, minWorkingNorm))
	t.maxCosine = 1 - float64((1-float64(book.MaxCosine))*usualShare)

	count := 8 * book.sketchSize
	step := sketchLevelStep * getDeviation(v.tailSquaredNorm, len(v.working))
	book.kernel.encodeLevels(t.code, v.scratch[:count], v.working[:count], float32(1/step))
	for index, word := range cast.Slice[uint64](t.code) {
		t.planes[index%len(t.planes)][index/len(t.planes)] = word
	}
}

// computeCorrection returns what to add to the score that a scan has estimated. It is not negative.
func (t *tailEstimator) computeCorrection(sketch []byte) float64 {
	const maxLevel = 1<<sketchPlaneCount - 1
	words, mask, differenceSum := cast.Slice[uint64](sketch)[:len(t.planes)], ^uint64(1<<normBitCount-1), 0
	for index := range t.planes {
		word, planes := words[index], &t.planes[index]
		differenceSum += bits.OnesCount64((word^planes[0])&mask) + 2*bits.OnesCount64((word^planes[1])&mask) + 4*bits.OnesCount64((word^planes[2])&mask)
		mask = math.MaxUint64
	}
	signCount := 64*len(words) - normBitCount
	cosine := float64(maxLevel*signCount-2*differenceSum) / float64(meanSignedLevel*float64(signCount))
	return float64(t.weight*float64(expandBfloat16(uint16(words[0])))) * max(0, t.maxCosine-cosine)
}
