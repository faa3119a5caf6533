package vector

import (
	"encoding/binary"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// sketchEncoder holds the padded vectors with which a block's rows are sketched.
type sketchEncoder struct {
	Space
	centerIndex      int
	center, residual []componentGroup
	*sketchMasks
	levels []uint8
}

// sketchMasks are immutable, and exclude the padding.
type sketchMasks struct{ fullMask, prefixMask, suffixMask []componentGroup }

// sketchMasksByShape holds the *sketchMasks of each dimension and kernel in use, because a growing block creates an encoder for every panel.
var sketchMasksByShape sync.Map

func (s Space) getSketchMasks(groupCount int) *sketchMasks {
	stepCount, prefixStepCount := s.getSketchStepCount(), s.getPrefixStepCount()
	shape := [...]int{s.Dimension, stepCount, prefixStepCount}
	if masks, isCached := sketchMasksByShape.Load(shape); isCached {
		return masks.(*sketchMasks)
	}
	newMask := func(startStep, endStep int) []componentGroup {
		mask := cast.Slice[float32](make([]componentGroup, groupCount))
		for offset := 0; offset < s.Dimension; offset += stepCount {
			for index := offset + startStep; index < min(offset+endStep, s.Dimension); index++ {
				mask[index] = 1
			}
		}
		return cast.Slice[componentGroup](mask)
	}
	masks := &sketchMasks{newMask(0, stepCount), newMask(0, prefixStepCount), newMask(prefixStepCount, stepCount)}
	sketchMasksByShape.Store(shape, masks)
	return masks
}

func (s Space) newSketchEncoder(centerIndex int) *sketchEncoder {
	groupCount := (s.Dimension + componentGroupSize - 1) / componentGroupSize
	return &sketchEncoder{
		Space: s, centerIndex: centerIndex, residual: make([]componentGroup, groupCount), sketchMasks: s.getSketchMasks(groupCount),
		center: cast.Slice[componentGroup](s.Centers.getCenters().copyCenter(centerIndex, groupCount*componentGroupSize)),
		levels: make([]uint8, s.getSketchStepCount()*maxSketchStepSize+componentGroupSize),
	}
}

// encodeSketches fills panels from vectors, whose first row starts a panel.
func (e *sketchEncoder) encodeSketches(panels []sketchLine, vectors []byte) {
	kernel, stepCount, levelStep, unit := activeSketchKernel, e.getSketchStepCount(), float32(e.getLevelStep()), float32(e.getDeficitUnit())
	hasPrefix, vectorSize := e.getPrefixStepCount() > 0, e.GetVectorSize()
	for ; len(vectors) > 0; panels = panels[sketchHeaderLineCount+stepCount:] {
		e.Centers.addSample(e.loadRow(vectors[:vectorSize]))
		header := cast.Pointer[sketchHeader](&panels[0])
		*header = sketchHeader{sketchSummary: sketchSummary{norms: emptyNormRange, residualNorms: emptyNormRange, centerIndex: int32(e.centerIndex)}}
		for row := range min(sketchRowCount, len(vectors)/vectorSize) {
			e.loadRow(vectors[:vectorSize])
			vectors = vectors[vectorSize:]
			norm, residualNorm := kernel.subtractCenter(e.residual, e.center)
			scale, suffixNorm := 1/max(residualNorm, minSketchNorm), float32(0)
			if hasPrefix {
				suffixNorm = scale * kernel.computeNorm(e.residual, e.suffixMask)
			}
			kernel.quantize(e.residual, scale/levelStep, e.levels)
			if norm >= minSketchNorm {
				header.norms.includeNorm(norm)
				header.residualNorms.includeNorm(residualNorm)
				if hasPrefix {
					header.includePrefix(levelStep*kernel.computeNorm(e.residual, e.prefixMask), suffixNorm)
				}
			}
			column := uint(kernel.getColumn(row))
			header.slacks[column%2][column/2] = int16(levelStep*kernel.computeNorm(e.residual, e.fullMask)/unit) + 1
			packLevels(panels[sketchHeaderLineCount:][:stepCount], column, e.levels)
		}
	}
}

// loadRow decodes a stored vector into residual, and returns it without the padding.
func (e *sketchEncoder) loadRow(stored []byte) []float32 {
	residual := cast.Slice[float32](e.residual)
	clear(residual[e.Dimension:])
	return e.Type.AppendDecoded(residual[:0], stored)
}

// packLevels packs eight steps at a time, so levels needs eight bytes of padding.
func packLevels(steps []sketchLine, column uint, levels []uint8) {
	stepCount := len(steps)
	for column %= sketchRowCount; ; steps, levels = steps[8:], levels[8:] {
		packed := binary.LittleEndian.Uint64(levels) | binary.LittleEndian.Uint64(levels[stepCount:])<<2 |
			binary.LittleEndian.Uint64(levels[2*stepCount:])<<4 | binary.LittleEndian.Uint64(levels[3*stepCount:])<<6
		if len(steps) < 8 {
			for step := range steps {
				steps[step][column], packed = uint8(packed), packed>>8
			}
			return
		}
		steps[0][column], steps[1][column], steps[2][column], steps[3][column] = uint8(packed), uint8(packed>>8), uint8(packed>>16), uint8(packed>>24)
		steps[4][column], steps[5][column], steps[6][column], steps[7][column] = uint8(packed>>32), uint8(packed>>40), uint8(packed>>48), uint8(packed>>56)
	}
}
