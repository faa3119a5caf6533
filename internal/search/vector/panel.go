package vector

import (
	"math"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// PanelRowCount is the number of rows that are quantized and bounded together. One uint32 masks them.
const PanelRowCount = 32

// A panel is a sequence of lines, each with one word per row: a line of four offset codes for each
// step, then the float32 lines of the rows' bound terms (see bound.go).
type panelLine = [PanelRowCount]uint32

const (
	scaleLine = iota
	slackLine
	biasLine
	termLineCount
)

func (s Space) getPanelLineCount() int { return getStepCount(s.Dimension) + termLineCount }

func getPanelCount(rowCount int) int { return (rowCount + PanelRowCount - 1) / PanelRowCount }

// quantize pads vector and writes the codes of step i to codes[i*stride].
func quantize(vector []float32, codes []uint32, stride int, padded *[]float32) quantization {
	if size := getStepCount(len(vector)) * stepSize; size != len(vector) {
		*padded = append(append((*padded)[:0], vector...), make([]float32, size-len(vector))...)
		vector = *padded
	}
	return activeKernel.quantize(vector, codes, stride)
}

// encodePanels fills panels from vectors, whose first row starts a panel.
func (s Space) encodePanels(panels []panelLine, vectors []byte) {
	lineCount, vectorSize := s.getPanelLineCount(), s.GetVectorSize()
	var decoded, padded []float32
	for row := range len(vectors) / vectorSize {
		panel, column := panels[row/PanelRowCount*lineCount:][:lineCount], row%PanelRowCount
		quantized := quantize(s.Type.Decode(vectors[row*vectorSize:][:vectorSize], &decoded), cast.Slice[uint32](panel)[column:], PanelRowCount, &padded)
		scale, slack, bias := s.computeRowTerms(quantized)
		terms := panel[lineCount-termLineCount:]
		terms[scaleLine][column] = math.Float32bits(scale)
		terms[slackLine][column] = math.Float32bits(slack)
		terms[biasLine][column] = math.Float32bits(bias)
	}
}
