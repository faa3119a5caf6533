package postings

import (
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// pageRowCount is the unit of allocation. A list wastes half a page on average.
	pageRowCount   = 64
	pageBlockCount = pageRowCount / ivf.BlockRowCount
	referenceSize  = 8
	linkSize       = int(unsafe.Sizeof(ivf.Link{}))
)

// page points to memory of an arena. It holds the blocks that a scan reads, then a record for each row, and
// then, if the codebook has second entries, an ivf.Link for each row.
type page struct{ start unsafe.Pointer }

// rowRecord points to what only a candidate needs: its reference, followed by its sketch.
type rowRecord struct{ reference *reference }

// pageLayout computes addresses in a page. None of its methods loads from the page, as a check for nil would.
type pageLayout struct{ blockSize, recordSize, linkSize int }

func newPageLayout(codebook *ivf.Codebook) pageLayout {
	return pageLayout{codebook.BlockSize(), referenceSize + codebook.SketchSize(), (codebook.GetEntriesPerRow() - 1) * linkSize}
}

func (l pageLayout) getPageSize() int {
	return pageBlockCount*l.blockSize + pageRowCount*(l.recordSize+l.linkSize)
}

// getLink needs a positive linkSize.
func (l pageLayout) getLink(p page, row int) *ivf.Link {
	return (*ivf.Link)(unsafe.Add(p.start, pageBlockCount*l.blockSize+pageRowCount*l.recordSize+row*l.linkSize))
}

func (l pageLayout) getBlocks(p page, firstBlock, blockCount int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(p.start, firstBlock*l.blockSize)), blockCount*l.blockSize)
}

func (l pageLayout) getRecord(p page, row int) rowRecord {
	return rowRecord{(*reference)(unsafe.Add(p.start, pageBlockCount*l.blockSize+row*l.recordSize))}
}

func (l pageLayout) getSketch(record rowRecord) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(record.reference)), l.recordSize)[referenceSize:]
}

// getListBlock returns the block that holds a row of a list.
func (l pageLayout) getListBlock(state *listState, row int) []byte {
	return l.getBlocks(state.pages[row/pageRowCount], row%pageRowCount/ivf.BlockRowCount, 1)
}

func (l pageLayout) getListRecord(state *listState, row int) rowRecord {
	return l.getRecord(state.pages[row/pageRowCount], row%pageRowCount)
}

func (l pageLayout) getReference(state *listState, row int) reference {
	return *l.getListRecord(state, row).reference
}
