package postings

import (
	"context"
	"math"
	"math/bits"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// selectionStepRowCount rows are selected between two calls of yield.
const selectionStepRowCount = vector.MaxTileRowCount

// PositionSet is a superset of some positions of a view. Positions wrap around at its size, a power of two, which
// therefore follows the live rows and not the length of the log. A nil PositionSet contains every position.
type PositionSet []uint64

func (s PositionSet) getWord(position uint64) *uint64 { return &s[position/64&uint64(len(s)-1)] }

func (s PositionSet) mayContain(position uint64) bool {
	return s == nil || *s.getWord(position)>>(position%64)&1 != 0
}

// SelectPositions returns the rows of view that its attribute indexes do not exclude for selector. The result is incomplete if ctx has ended.
func SelectPositions(ctx context.Context, view *replica.View, selector *attributeindex.Selector, cache *attributeindex.Cache, yield func()) PositionSet {
	if selector == nil {
		return nil
	}
	var sources replica.SourceList
	var reader replica.AttributeReader
	sources.Reset([]replica.View{*view})
	reader.Reset(&sources)
	selected, masks := make(PositionSet, 1<<bits.Len64(uint64(view.LiveRowCount()/64))), []uint32(nil)
	for sourceIndex, source := range sources.Sources {
		for firstRow := source.Start - source.Start%selectionStepRowCount; firstRow < source.End && ctx.Err() == nil; firstRow += selectionStepRowCount {
			yield()
			masks = masks[:0]
			for row := firstRow; row < min(source.End, firstRow+selectionStepRowCount); row += vector.PanelRowCount {
				masks = append(masks, math.MaxUint32)
			}
			reader.FilterMasks(cache, selector, sourceIndex, firstRow, masks)
			for maskIndex, mask := range masks {
				for ; mask != 0; mask &= mask - 1 {
					if row := firstRow + maskIndex*vector.PanelRowCount + bits.TrailingZeros32(mask); row >= source.Start && row < source.End {
						position := sources.Rows[sourceIndex].GetStoredRow(row).GetPosition()
						*selected.getWord(position) |= 1 << (position % 64)
					}
				}
			}
		}
	}
	return selected
}
