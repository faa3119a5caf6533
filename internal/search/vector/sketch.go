package vector

import (
	"math"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// The residual of a vector x is x/|x| - center. A row can be a hit only if its direction is near the query's, and
// then so are their residuals, which implies a minimum cosine between them.
//
// A sketch holds the direction u of a row's residual in two bits per component: u' = levelStep*(level - 1.5),
// with levels 0 to 3. For the direction v of a query's residual, Cauchy-Schwarz gives
//
//	v·u <= v·u' + |u - u'| = maxCosine - deficit + slack,
//
// where maxCosine is v·u' for the best possible levels, and each component adds a non-negative deficit. A byte
// holds the levels of a step of components, and one lookup in a query's table gives the deficit of several. Deficits
// are rounded down to a multiple of deficitUnit, and their sums saturate, both of which only raise the bound.
//
// A long sketch is also bounded after a prefix p of its components, without reading the suffix s:
//
//	v·u <= v[p]·u'[p] + |v[p]| |u[p] - u'[p]| + |v[s]| |u[s]|.
const (
	sketchRowCount    = 64
	maxSketchStepSize = 4
	maxSketchLevel    = 3
	sketchLevelOffset = 1.5
	// Below minPrefixDimension, the bound of a prefix varies too much to discard all rows of a panel.
	minPrefixDimension = 256

	// gaussianLevelStep minimizes the error of four evenly spaced levels for a standard normal value.
	gaussianLevelStep = 0.996
	// saturatingDeficit is the deficit of a whole row at which its spans saturate. An unrelated row has 1.2.
	saturatingDeficit = 1.4

	// minSketchNorm keeps a squared norm far from underflow. A shorter row has an arbitrary sketch.
	minSketchNorm = 5e-16
	// sketchMargin covers the relative rounding errors of norms, tables and distances, together below 0.2%.
	sketchMargin = 0.004
)

// A sketch panel is a sequence of lines for sketchRowCount rows: a sketchHeader, then a line for each step.
// A row has the same column of every line. Step i of n holds components i, n+i and so on, from its lowest bits.
type sketchLine = [sketchRowCount]uint8

type sketchHeader struct {
	// slacks are in deficit units, rounded up. Column c has slacks[c%2][c/2], like the low and high bytes of 16-bit lanes.
	slacks [2][sketchRowCount / 2]int16
	sketchSummary
	_ [sketchRowCount - unsafe.Sizeof(sketchSummary{})]byte
}

// sketchSummary describes the rows of some panels of one block.
type sketchSummary struct {
	norms, residualNorms normRange
	// These are the largest |u[p] - u'[p]| and |u[s]|.
	maxPrefixSlack, maxSuffixNorm float32
	// centerIndex is the same throughout a block.
	centerIndex int32
}

func (s *sketchSummary) includePrefix(prefixSlack, suffixNorm float32) {
	if prefixSlack > s.maxPrefixSlack {
		s.maxPrefixSlack = prefixSlack
	}
	if suffixNorm > s.maxSuffixNorm {
		s.maxSuffixNorm = suffixNorm
	}
}

const sketchHeaderLineCount = 3

// normRange spans the norms of some rows, except for those below minSketchNorm.
type normRange struct{ minimum, maximum float32 }

var emptyNormRange = normRange{math.MaxFloat32, minSketchNorm}

func (r *normRange) includeRange(other normRange) {
	if other.minimum < r.minimum {
		r.minimum = other.minimum
	}
	if other.maximum > r.maximum {
		r.maximum = other.maximum
	}
}

func (r *normRange) includeNorm(norm float32) {
	if norm >= minSketchNorm {
		r.includeRange(normRange{norm, norm})
	}
}

// componentGroup is the unit to which a sketchKernel's vectors are padded with zeros.
type componentGroup = [2][componentGroupSize / 2]float32

const componentGroupSize = 16

type stepPair = [2]sketchLine

// sketchKernel is the implementation of sketches for one instruction set.
type sketchKernel struct {
	name string
	// A step has stepSize components. The deficits of spanSteps steps, an even number, are summed in one byte.
	stepSize, spanSteps int
	getColumn           func(row int) int
	// subtractCenter replaces vector with its residual.
	subtractCenter func(vector, center []componentGroup) (norm, residualNorm float32)
	// quantize writes the level of each component times scale, and replaces the component with its error in levels.
	quantize func(residual []componentGroup, scale float32, levels []uint8)
	// computeNorm returns the norm of the components whose mask is 1. The others have 0.
	computeNorm func(vector, mask []componentGroup) float32
	// fillTables computes the deficits of each step from its components' weights, in deficit units per level.
	fillTables func(weights []float32, tables []sketchLine)
	// applyBound clears the mask bits of the rows whose deficit exceeds their slack.
	applyBound func(panels []sketchLine, tables quadTables, deficits *quadDeficits, masks *quadMasks)
	// applyLoneBound is applyBound for the first query only.
	applyLoneBound func(panels, tables []sketchLine, deficits *quadDeficits, mask *tileMask)
}

// quadTables holds a table per step for each query of a quad.
type quadTables [quadSize][]sketchLine

// sketchDeficits holds a deficit for each query of a quad and row of a panel.
type sketchDeficits [quadSize][2][sketchRowCount / 2]int16

// quadDeficits holds the deficits with which every panel starts, and scratch space for those after a span.
type quadDeficits struct {
	initial, partial sketchDeficits
	// A panel is discarded if all deficits exceed their query's limit after prefixStepCount steps, unless that is 0.
	prefixLimits    [quadSize]int16
	prefixStepCount int
}

func (d *quadDeficits) setInitial(query int, deficit int16) {
	word := uint64(uint16(deficit)) * 0x0001_0001_0001_0001
	for half := range d.initial[query] {
		*cast.Pointer[[8]uint64](&d.initial[query][half]) = [8]uint64{word, word, word, word, word, word, word, word}
	}
}

// getSketchStepCount returns an even number.
func (s Space) getSketchStepCount() int {
	pairSize := 2 * activeSketchKernel.stepSize
	return (s.Dimension + pairSize - 1) / pairSize * 2
}

// getPrefixStepCount returns the whole spans that are nearest to 60% of the steps, or 0. Such a prefix discards
// unrelated rows if hits need a cosine of about 0.78. A shorter one would need more.
func (s Space) getPrefixStepCount() int {
	if s.Dimension < minPrefixDimension {
		return 0
	}
	spanSteps := activeSketchKernel.spanSteps
	return (s.getSketchStepCount()*3/5 + spanSteps/2) / spanSteps * spanSteps
}

// getSketchLineCount returns the size of the panels that hold rowCount rows.
func (s Space) getSketchLineCount(rowCount int) int {
	return (rowCount + sketchRowCount - 1) / sketchRowCount * (sketchHeaderLineCount + s.getSketchStepCount())
}

// hasSketches reports whether a block of capacity rows stores sketches. They save little over a single panel of codes.
func hasSketches(capacity int) bool {
	return activeSketchKernel != nil && capacity > PanelRowCount
}

func (s Space) getLevelStep() float64 { return gaussianLevelStep / math.Sqrt(float64(s.Dimension)) }

// getDeficitUnit is at least 1/11,700, so that all deficits of 4,096 components fit an int16.
func (s Space) getDeficitUnit() float64 {
	return saturatingDeficit / math.MaxUint8 * min(1, float64(activeSketchKernel.spanSteps*activeSketchKernel.stepSize)/float64(s.Dimension))
}

func (s Space) summarizeSketches(panels []sketchLine) sketchSummary {
	summary, lineCount := cast.Pointer[sketchHeader](&panels[0]).sketchSummary, s.getSketchLineCount(sketchRowCount)
	for index := lineCount; index < len(panels); index += lineCount {
		header := cast.Pointer[sketchHeader](&panels[index])
		summary.norms.includeRange(header.norms)
		summary.residualNorms.includeRange(header.residualNorms)
		summary.includePrefix(header.maxPrefixSlack, header.maxSuffixNorm)
	}
	return summary
}
