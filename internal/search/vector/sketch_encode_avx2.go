//go:build goexperiment.simd && amd64 && !go1.27

package vector

import (
	"math"
	"simd/archsimd"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

func loadGroup(group *componentGroup) (first, second archsimd.Float32x8) {
	return archsimd.LoadFloat32x8(&group[0]), archsimd.LoadFloat32x8(&group[1])
}

func sumSquares(first, second archsimd.Float32x8) archsimd.Float32x8 {
	return first.MulAdd(first, second.Mul(second))
}

func subtractCenterAVX2(vector, center []componentGroup) (norm, residualNorm float32) {
	var squares, residualSquares archsimd.Float32x8
	for index := range vector {
		squares = squares.Add(sumSquares(loadGroup(&vector[index])))
	}
	norms := sumLanes(squares).Sqrt()
	scale := archsimd.BroadcastFloat32x4(1).Div(norms.Max(archsimd.BroadcastFloat32x4(minSketchNorm))).Broadcast1To8()
	for index := range vector {
		first, second := loadGroup(&vector[index])
		firstCenter, secondCenter := loadGroup(&center[index])
		first, second = first.Mul(scale).Sub(firstCenter), second.Mul(scale).Sub(secondCenter)
		first.Store(&vector[index][0])
		second.Store(&vector[index][1])
		residualSquares = residualSquares.Add(sumSquares(first, second))
	}
	norm, residualNorm = norms.GetElem(0), sumLanes(residualSquares).Sqrt().GetElem(0)
	archsimd.ClearAVXUpperBits()
	return norm, residualNorm
}

func quantizeSketchAVX2(residual []componentGroup, scale float32, levels []uint8) {
	octets := cast.Slice[octet](residual)
	output := cast.Slice[[2]uint32](levels)[:len(octets)]
	var minLevel archsimd.Float32x8
	scales, maxLevel, offset := archsimd.BroadcastFloat32x8(scale), archsimd.BroadcastFloat32x8(maxSketchLevel), archsimd.BroadcastFloat32x8(sketchLevelOffset)
	for index := range octets {
		values := archsimd.LoadFloat32x8(&octets[index]).MulAdd(scales, offset)
		rounded := values.RoundToEven().Max(minLevel).Min(maxLevel)
		output[index][0], output[index][1] = packLowBytes(rounded.ConvertToInt32())
		values.Sub(rounded).Store(&octets[index])
	}
	archsimd.ClearAVXUpperBits()
}

func computeMaskedNormAVX2(vector, mask []componentGroup) float32 {
	var squares archsimd.Float32x8
	for index := range vector {
		first, second := loadGroup(&vector[index])
		firstMask, secondMask := loadGroup(&mask[index])
		squares = squares.Add(sumSquares(first.Mul(firstMask), second.Mul(secondMask)))
	}
	norm := sumLanes(squares).Sqrt().GetElem(0)
	archsimd.ClearAVXUpperBits()
	return norm
}

// tableLayout holds, for each component of a step and each entry of the step's line, how far the entry's level is from
// the highest and the lowest. Both are 0 if the component belongs to another table of the line.
type tableLayout []struct {
	levelsAbove, levelsBelow [sketchRowCount / len(octet{})]octet
}

// newTableLayout divides a line among tables for tableComponentCount components each. A table repeats to fill its part.
func newTableLayout(stepSize, tableComponentCount int) tableLayout {
	layout, partSize := make(tableLayout, stepSize), sketchRowCount*tableComponentCount/stepSize
	for component := range layout {
		above, below := cast.Slice[float32](layout[component].levelsAbove[:]), cast.Slice[float32](layout[component].levelsBelow[:])
		for index := range partSize {
			entry, level := component/tableComponentCount*partSize+index, float32(index>>(component%tableComponentCount*2)&maxSketchLevel)
			above[entry], below[entry] = maxSketchLevel-level, level
		}
	}
	return layout
}

func (l tableLayout) fillTables(weights []float32, tables []sketchLine) {
	var zero archsimd.Float32x8
	maxDeficit := archsimd.BroadcastFloat32x8(math.MaxUint8)
	for step := range tables {
		output := cast.Pointer[[sketchRowCount / len(octet{})][2]uint32](&tables[step])
		for index := range output {
			deficits := zero
			for component := range l {
				weight := archsimd.BroadcastFloat32x8(weights[component*len(tables)+step])
				above, below := archsimd.LoadFloat32x8(&l[component].levelsAbove[index]), archsimd.LoadFloat32x8(&l[component].levelsBelow[index])
				deficits = deficits.Add(weight.Mul(above).Max(zero.Sub(weight).Mul(below)))
			}
			output[index][0], output[index][1] = packLowBytes(deficits.Min(maxDeficit).ConvertToInt32())
		}
	}
	archsimd.ClearAVXUpperBits()
}
