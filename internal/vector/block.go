package vector

import (
	"io"
	"slices"
	"unsafe"
)

// codeChunkSize bounds the buffer of WriteCodes.
const codeChunkSize = 256 << 10

// Block is a run of row-major vectors with their quantized codes.
type Block struct {
	space   Space
	storage []float32
	// A panel is written once, when its last row or the block's last row is added, so that a search
	// never reads memory that the writer is changing.
	panels []panelLine
	// quantizedRowCount is accessed only by the writer.
	quantizedRowCount int
}

// GetCodeSize returns the size in bytes of the codes of a block of rowCount rows. It is a multiple of 128.
func (s Space) GetCodeSize(rowCount int) int {
	return getPanelCount(rowCount) * s.getPanelLineCount() * int(unsafe.Sizeof(panelLine{}))
}

// WriteCodes writes the GetCodeSize bytes that OpenBlock needs for vectors.
func (s Space) WriteCodes(writer io.Writer, vectors []float32) error {
	chunkRowCount := codeChunkSize / s.GetCodeSize(1) * PanelRowCount
	buffer := make([]byte, s.GetCodeSize(min(chunkRowCount, len(vectors)/s.Dimension)))
	for chunk := range slices.Chunk(vectors, chunkRowCount*s.Dimension) {
		codes := buffer[:s.GetCodeSize(len(chunk)/s.Dimension)]
		s.encodePanels(castSlice[panelLine](codes), chunk)
		if _, err := writer.Write(codes); err != nil {
			return err
		}
	}
	return nil
}

// OpenBlock returns a full block over vectors and the output of WriteCodes, without copying either.
// Scans are fastest if codes is aligned to 64 bytes.
func OpenBlock(space Space, vectors []float32, codes []byte) *Block {
	return &Block{space, vectors, castSlice[panelLine](codes), len(vectors) / space.Dimension}
}

// NewBlock returns an empty block over storage, whose length is its capacity. One writer extends it
// while searches read its earlier rows. codes has the GetCodeSize of the capacity, and any content.
func NewBlock(space Space, storage []float32, codes []byte) *Block {
	return &Block{space: space, storage: storage, panels: castSlice[panelLine](codes)}
}

// Extend makes the rows below rowCount searchable. They must not change afterwards.
func (b *Block) Extend(rowCount int) {
	if start, end := b.quantizedRowCount, b.getQuantizedEnd(rowCount); start < end {
		b.space.encodePanels(b.getPanels(start), b.storage[start*b.space.Dimension:end*b.space.Dimension])
		b.quantizedRowCount = end
	}
}

// getQuantizedEnd returns the number of rows that have codes once the block holds rowCount rows.
func (b *Block) getQuantizedEnd(rowCount int) int {
	if rowCount*b.space.Dimension == len(b.storage) {
		return rowCount
	}
	return rowCount - rowCount%PanelRowCount
}

// getPanels returns the panels from the one that holds row.
func (b *Block) getPanels(row int) []panelLine {
	return b.panels[row/PanelRowCount*b.space.getPanelLineCount():]
}

func (b *Block) getRow(row int) []float32 {
	return b.storage[row*b.space.Dimension:][:b.space.Dimension]
}
