package vector

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

const (
	// MaxTileRowCount is a power of two. The rows of one Query.Select call never cross a multiple of it.
	MaxTileRowCount = 2048
	// maxTileSize limits the codes of a tile, which stay in the CPU cache while all queries pass over them.
	maxTileSize = 384 << 10
)

// tile is the unit of work: the rows [start, end) of a source.
type tile struct {
	source, start, end int
}

// getFirstRow returns the row of the first bit of the tile's masks.
func (t tile) getFirstRow() int { return t.start - t.start%sketchRowCount }

// getElementCount returns the number of elements of a tileMask that the tile uses.
func (t tile) getElementCount() int {
	return (t.end - t.getFirstRow() + sketchRowCount - 1) / sketchRowCount
}

const panelsPerElement = sketchRowCount / PanelRowCount

// tileMask has one bit per row of a tile, and one element per sketch panel.
type tileMask [MaxTileRowCount / sketchRowCount]uint64

// quadMasks holds the rows that each query of a quad has not discarded.
type quadMasks [quadSize]tileMask

func (m *tileMask) getPanelMasks() *[MaxTileRowCount / PanelRowCount]uint32 {
	return cast.Pointer[[MaxTileRowCount / PanelRowCount]uint32](m)
}

// addRow sets the bit at offset, and reports whether it was clear.
func (m *tileMask) addRow(offset int) (isNew bool) {
	element, bit := &m[uint(offset)/64], uint64(1)<<(uint(offset)%64)
	isNew, *element = *element&bit == 0, *element|bit
	return isNew
}

// retainRows clears the bits of a panel that are not in rows, and returns those that it changed.
func (m *tileMask) retainRows(panel int, rows uint32) (discardedRows uint32) {
	mask := &m.getPanelMasks()[panel]
	discardedRows = *mask &^ rows
	*mask &= rows
	return discardedRows
}

func (m *quadMasks) getPanelUnion(panel int) uint32 {
	masks := cast.Pointer[[quadSize][MaxTileRowCount / PanelRowCount]uint32](m)
	return masks[0][panel] | masks[1][panel] | masks[2][panel] | masks[3][panel]
}

func (m *tileMask) selectTile(t tile) {
	*m = tileMask{}
	for index, row := 0, t.getFirstRow(); row < t.end; index, row = index+1, row+sketchRowCount {
		m[index] = math.MaxUint64 >> max(0, row+sketchRowCount-t.end)
	}
	m[0] &= math.MaxUint64 << (t.start - t.getFirstRow())
}

// countRows returns the number of set bits, and a bitmap of the elements that have any.
func countRows(masks []uint64) (rowCount int, nonzeroElements uint64) {
	for index := len(masks) - 1; index >= 0; index-- {
		nonzeroElements = nonzeroElements<<1 | (masks[index]|-masks[index])>>63
	}
	for elements := nonzeroElements; elements != 0; elements &= elements - 1 {
		rowCount += bits.OnesCount64(masks[bits.TrailingZeros64(elements)])
	}
	return rowCount, nonzeroElements
}

func (s Space) getTileRowCount() int {
	// A worker may compute the codes of a tile that has none.
	s.OmitsCodes = false
	rowCount := MaxTileRowCount
	for s.GetCodeSize(rowCount) > maxTileSize {
		rowCount /= 2
	}
	return rowCount
}

// splitSources returns tiles in a pseudorandom order, so that every prefix is a fair sample of the rows.
func splitSources(sources []Source, tileRowCount int) []tile {
	capacity := 0
	for _, source := range sources {
		capacity += source.End/tileRowCount - source.Start/tileRowCount + 1
	}
	tiles := make([]tile, 0, capacity)
	for index, source := range sources {
		for start := source.Start; start < source.End; {
			end := min(start&-tileRowCount+tileRowCount, source.End)
			tiles = append(tiles, tile{index, start, end})
			start = end
		}
	}
	rand.New(new(rand.PCG)).Shuffle(len(tiles), func(i, j int) { tiles[i], tiles[j] = tiles[j], tiles[i] })
	return tiles
}
