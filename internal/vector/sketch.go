package vector

import "math"

// A sketch holds a row's direction u = x/|x| in two bits per component: u' = levelStep*(level - 1.5), with
// levels 0 to 3. For a query's direction v, Cauchy-Schwarz gives
//
//	cos(q, x) <= v·u' + |u - u'| = maxCosine - deficit + slack,
//
// where maxCosine is v·u' for the best possible levels, and each component adds a non-negative deficit. A byte
// holds three levels, so one lookup in a query's 64-entry table gives three deficits of a row. Deficits are
// rounded down to a multiple of deficitUnit, and their sums saturate, both of which only raise the bound.
const (
	sketchRowCount    = 64
	sketchStepSize    = 3
	maxSketchLevel    = 3
	sketchLevelOffset = 1.5
	// sketchSpanSteps is the number of deficits that are summed in one byte. It is even.
	sketchSpanSteps = 22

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
// Row r has byte 2*(r%32) + r/32 of a line, so that the low and high bytes of 16-bit lanes are each in row order.
// Step i of n holds components i, n+i and 2n+i.
type sketchLine = [sketchRowCount]uint8

type sketchHeader struct {
	// slacks are in deficit units, rounded up.
	slacks [2][sketchRowCount / 2]int16
	norms  normRange
	_      [sketchRowCount - 8]byte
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

// sketchKernel is the implementation of sketches for one instruction set.
type sketchKernel struct {
	// quantize writes the level of each component. levels has room for 16 more.
	quantize func(vector []float32, levelStep float32, levels []uint8) (norm, slack float32)
	// fillTables computes the deficits of each step from its components' weights, in deficit units per level.
	fillTables func(weights []float32, tables []sketchLine)
	// applyBound clears the mask bits of the rows whose deficit exceeds their slack.
	applyBound func(panels []sketchLine, tables quadTables, deficits *quadDeficits, masks *quadMasks)
}

// quadTables holds a table per step for each query of a quad.
type quadTables [quadSize][]sketchLine

// sketchDeficits holds a deficit for each query of a quad and row of a panel.
type sketchDeficits [quadSize][2][sketchRowCount / 2]int16

// quadDeficits holds the deficits with which every panel starts, and scratch space for those after a span.
type quadDeficits struct{ initial, partial sketchDeficits }

func (d *quadDeficits) setInitial(query int, deficit int16) {
	word := uint64(uint16(deficit)) * 0x0001_0001_0001_0001
	for half := range d.initial[query] {
		*castPointer[[8]uint64](&d.initial[query][half]) = [8]uint64{word, word, word, word, word, word, word, word}
	}
}

// getSketchStepCount returns an even number.
func (s Space) getSketchStepCount() int {
	return (s.Dimension + 2*sketchStepSize - 1) / (2 * sketchStepSize) * 2
}

// getSketchLineCount returns the size of the panels that hold rowCount rows.
func (s Space) getSketchLineCount(rowCount int) int {
	return (rowCount + sketchRowCount - 1) / sketchRowCount * (sketchHeaderLineCount + s.getSketchStepCount())
}

// hasSketches reports whether a block of capacity rows stores sketches.
func hasSketches(capacity int) bool {
	return supportedSketchKernel != nil && capacity >= sketchRowCount
}

func (s Space) getLevelStep() float64 { return gaussianLevelStep / math.Sqrt(float64(s.Dimension)) }

// getDeficitUnit is at least 1/11,400, so that all deficits of 4,096 components fit an int16.
func (s Space) getDeficitUnit() float64 {
	return saturatingDeficit / math.MaxUint8 * min(1, sketchSpanSteps*sketchStepSize/float64(s.Dimension))
}

// encodeSketches fills panels from vectors, whose first row starts a panel.
func (s Space) encodeSketches(panels []sketchLine, vectors []float32) {
	panels = panels[:s.getSketchLineCount(len(vectors)/s.Dimension)]
	if len(panels) == 0 {
		return
	}
	stepCount, levelStep, unit := s.getSketchStepCount(), float32(s.getLevelStep()), float32(s.getDeficitUnit())
	levels := make([]uint8, stepCount*sketchStepSize+16)
	for ; len(panels) > 0; panels = panels[sketchHeaderLineCount+stepCount:] {
		header := castPointer[sketchHeader](&panels[0])
		*header = sketchHeader{norms: emptyNormRange}
		for row := range min(sketchRowCount, len(vectors)/s.Dimension) {
			norm, slack := supportedSketchKernel.quantize(vectors[:s.Dimension], levelStep, levels)
			if vectors = vectors[s.Dimension:]; norm >= minSketchNorm {
				header.norms.includeRange(normRange{norm, norm})
			}
			half, lane := row/(sketchRowCount/2), row%(sketchRowCount/2)
			header.slacks[half][lane] = int16(slack/unit) + 1
			packLevels(panels[sketchHeaderLineCount:][:stepCount], uint(2*lane+half), levels)
		}
	}
}

func packLevels(steps []sketchLine, column uint, levels []uint8) {
	first, second, third := levels[:len(steps)], levels[len(steps):][:len(steps)], levels[2*len(steps):][:len(steps)]
	for step := range steps {
		steps[step][column%sketchRowCount] = first[step] + 4*(second[step]+4*third[step])
	}
}

func (s Space) getNormRange(panels []sketchLine) normRange {
	norms := emptyNormRange
	for index, lineCount := 0, s.getSketchLineCount(sketchRowCount); index < len(panels); index += lineCount {
		norms.includeRange(castPointer[sketchHeader](&panels[index]).norms)
	}
	return norms
}

// querySketch is the form of a query that is compared with sketches.
type querySketch struct {
	tables    []sketchLine
	maxCosine float64
}

// newQuerySketch requires a positive norm.
func (s Space) newQuerySketch(vector []float32, norm float64) querySketch {
	tables := make([]sketchLine, s.getSketchStepCount())
	weights := make([]float32, len(tables)*sketchStepSize)
	scale, absoluteSum := s.getLevelStep()/s.getDeficitUnit()/norm, 0.0
	for index, value := range vector {
		weights[index] = float32(float64(value) * scale)
		absoluteSum += math.Abs(float64(value))
	}
	supportedSketchKernel.fillTables(weights, tables)
	return querySketch{tables, absoluteSum / norm * sketchLevelOffset * s.getLevelStep()}
}

// computeMinCosine returns a lower bound on the cosine of any row with one of norms whose score reaches
// cutoff (see bound.go). A result that is not positive is no bound.
func (s Space) computeMinCosine(queryNorm float64, cutoff float32, norms normRange) float64 {
	score := float64(cutoff)
	if s.Metric != Cosine && score <= 2*minSketchNorm*queryNorm || queryNorm == 0 {
		return 0
	}
	switch s.Metric {
	case L2:
		norm := min(max(math.Sqrt(2*score), float64(norms.minimum)), float64(norms.maximum))
		score = (score + norm*norm/2) / (norm * queryNorm)
	case Dot:
		score /= float64(norms.maximum) * queryNorm
	}
	return min(score, 1) - sketchMargin
}
