package vector

import (
	"io"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// codeBuffer holds the codes of at least sketchRowCount rows of any dimension.
type codeBuffer [maxTileSize]byte

var codeBuffers bufferpool.Pool[codeBuffer]

// Block is a run of row-major stored vectors with their quantized codes.
type Block struct {
	space   Space
	storage []byte
	// A panel is written once, when its last row or the block's last row is added, so that a search
	// never reads memory that the writer is changing.
	panels    []panelLine
	sketches  []sketchLine
	checksums codeChecksums
	// finalRowCount is the capacity, until Freeze has written the last panels of fewer rows.
	finalRowCount atomic.Int64
	// These counts are accessed only by the writer.
	quantizedRowCount, sketchedRowCount int
}

// GetCodeSize returns the size in bytes of the codes and sketches of a block of rowCount rows. It is a multiple of 64.
func (s Space) GetCodeSize(rowCount int) int {
	if s.OmitsCodes {
		return 0
	}
	if !hasSketches(rowCount) {
		return s.getPanelsSize(rowCount)
	}
	return s.getPanelsSize(rowCount) + s.getSketchesSize(rowCount)
}

func (s Space) getPanelsSize(rowCount int) int {
	return getPanelCount(rowCount) * s.getPanelLineCount() * int(unsafe.Sizeof(panelLine{}))
}

func (s Space) getSketchesSize(rowCount int) int {
	return s.getSketchLineCount(rowCount) * len(sketchLine{})
}

// WriteCodes writes the GetCodeSize bytes that OpenBlock needs for vectors.
func (s Space) WriteCodes(writer io.Writer, vectors []byte) error {
	if s.OmitsCodes {
		return nil
	}
	if err := writeLines(writer, vectors, s.GetVectorSize(), s.getPanelsSize, s.encodePanels); err != nil || !hasSketches(len(vectors)/s.GetVectorSize()) {
		return err
	}
	encoder := s.newSketchEncoder(s.Centers.getCenters().getLatestIndex())
	return writeLines(writer, vectors, s.GetVectorSize(), s.getSketchesSize, encoder.encodeSketches)
}

func writeLines[Line any](writer io.Writer, vectors []byte, vectorSize int, getSize func(rowCount int) int, encode func([]Line, []byte)) error {
	buffer := codeBuffers.Get()
	defer codeBuffers.Put(buffer)
	for chunk := range slices.Chunk(vectors, len(buffer)/getSize(sketchRowCount)*sketchRowCount*vectorSize) {
		codes := buffer[:getSize(len(chunk)/vectorSize)]
		clear(codes)
		encode(cast.Slice[Line](codes), chunk)
		if _, err := writer.Write(codes); err != nil {
			return err
		}
	}
	return nil
}

// OpenBlock returns a full block over vectors and the output of WriteCodes, without copying either.
// Scans are fastest if codes is aligned to 64 bytes.
func OpenBlock(space Space, vectors []byte, codes []byte) *Block {
	block := NewBlock(space, vectors, codes)
	block.quantizedRowCount, block.sketchedRowCount = block.getEncodedEnds(len(vectors)/space.GetVectorSize(), true)
	return block
}

// NewBlock returns an empty block over storage, whose length is its capacity. One writer extends it
// while searches read its earlier rows. codes has the GetCodeSize of the capacity, and any content.
func NewBlock(space Space, storage []byte, codes []byte) *Block {
	capacity := len(storage) / space.GetVectorSize()
	panelsSize := min(space.getPanelsSize(capacity), space.GetCodeSize(capacity))
	block := &Block{space: space, storage: storage, panels: cast.Slice[panelLine](codes[:panelsSize]), sketches: cast.Slice[sketchLine](codes[panelsSize:])}
	block.finalRowCount.Store(int64(capacity))
	return block
}

// GetVectorType returns the type of the stored vectors.
func (b *Block) GetVectorType() vectortype.Type { return b.space.Type }

// GetStoredVector returns the vector of a row.
func (b *Block) GetStoredVector(row int) []byte { return b.getVectors(row, row+1) }

func (b *Block) getVectors(startRow, endRow int) []byte {
	size := b.space.GetVectorSize()
	return b.storage[startRow*size : endRow*size : endRow*size]
}

// Extend makes the rows below rowCount searchable. They must not change afterwards.
func (b *Block) Extend(rowCount int) { b.encodeRows(b.getEncodedEnds(rowCount, b.isFinal(rowCount))) }

// Freeze is the last call of Extend. It also encodes the rows that do not fill a panel.
func (b *Block) Freeze(rowCount int) {
	b.encodeRows(b.getEncodedEnds(rowCount, true))
	b.finalRowCount.Store(int64(rowCount))
}

func (b *Block) encodeRows(quantizedEnd, sketchedEnd int) {
	if start := b.quantizedRowCount; start < quantizedEnd {
		b.space.encodePanels(b.getPanels(start), b.getVectors(start, quantizedEnd))
		b.quantizedRowCount = quantizedEnd
	}
	if b.sketchedRowCount < sketchedEnd {
		b.extendSketches(b.sketchedRowCount, sketchedEnd)
		b.sketchedRowCount = sketchedEnd
	}
}

func (b *Block) extendSketches(start, end int) {
	centerIndex := b.space.Centers.getCenters().getLatestIndex()
	if start > 0 {
		centerIndex = int(cast.Pointer[sketchHeader](&b.sketches[0]).centerIndex)
	}
	b.space.newSketchEncoder(centerIndex).encodeSketches(b.getSketches(start, end), b.getVectors(start, end))
}

func (b *Block) isFinal(rowCount int) bool { return int64(rowCount) == b.finalRowCount.Load() }

// getEncodedEnds returns the numbers of rows that have codes and sketches once the block holds rowCount rows.
func (b *Block) getEncodedEnds(rowCount int, isFinal bool) (quantizedEnd, sketchedEnd int) {
	if b.space.OmitsCodes {
		return 0, 0
	}
	quantizedEnd, sketchedEnd = rowCount, rowCount
	if !isFinal {
		quantizedEnd, sketchedEnd = rowCount-rowCount%PanelRowCount, rowCount-rowCount%sketchRowCount
	}
	if len(b.sketches) == 0 {
		sketchedEnd = 0
	}
	return quantizedEnd, sketchedEnd
}

// getSketches returns the sketch panels of the rows [start, end). start begins a panel.
func (b *Block) getSketches(start, end int) []sketchLine {
	if start >= end {
		return nil
	}
	return b.sketches[b.space.getSketchLineCount(start):b.space.getSketchLineCount(end)]
}

// getPanels returns the panels from the one that holds row.
func (b *Block) getPanels(row int) []panelLine {
	return b.panels[row/PanelRowCount*b.space.getPanelLineCount():]
}
