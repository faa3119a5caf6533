package postings

import (
	"sync/atomic"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// pageRowCount is the unit of allocation. A list wastes half a page on average.
	pageRowCount   = 64
	pageBlockCount = pageRowCount / ivf.BlockRowCount
	referenceSize  = 8
	radiiSize      = pageRowCount
	linkSize       = int(unsafe.Sizeof(ivf.Link{}))
)

// page points to memory of an arena. It holds what a scan reads, which is an ivf.GroupRadius for each row and the blocks. Then follow a record
// for each row and, if the codebook has second entries, an ivf.Link for each row.
type page struct{ start unsafe.Pointer }

// rowRecord points to what only a candidate needs: its reference, followed by its sketch.
type rowRecord struct{ reference *reference }

// The reference of a row's entry becomes that of a group when a near-duplicate joins the row.
func (r rowRecord) loadReference() reference {
	return reference(atomic.LoadUint64((*uint64)(r.reference)))
}
func (r rowRecord) storeReference(named reference) {
	atomic.StoreUint64((*uint64)(r.reference), uint64(named))
}

// pageLayout computes addresses in a page. None of its methods loads from the page, as a check for nil would.
type pageLayout struct{ blockSize, recordSize, linkSize int }

func newPageLayout(codebook *ivf.Codebook) pageLayout {
	return pageLayout{codebook.BlockSize(), referenceSize + codebook.SketchSize(), (codebook.GetEntriesPerRow() - 1) * linkSize}
}

func (l pageLayout) getPageSize() int {
	return radiiSize + pageBlockCount*l.blockSize + pageRowCount*(l.recordSize+l.linkSize)
}

// getLink needs a positive linkSize.
func (l pageLayout) getLink(p page, row int) *ivf.Link {
	return (*ivf.Link)(unsafe.Add(p.start, radiiSize+pageBlockCount*l.blockSize+pageRowCount*l.recordSize+row*l.linkSize))
}

func (l pageLayout) getBlocks(p page, firstBlock, blockCount int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(p.start, radiiSize+firstBlock*l.blockSize)), blockCount*l.blockSize)
}

// getRadiiAndBlocks returns the start of p, through blockByteCount bytes of its blocks.
func (l pageLayout) getRadiiAndBlocks(p page, blockByteCount int) []byte {
	return unsafe.Slice((*byte)(p.start), radiiSize+blockByteCount)
}

func (l pageLayout) getRecord(p page, row int) rowRecord {
	return rowRecord{(*reference)(unsafe.Add(p.start, radiiSize+pageBlockCount*l.blockSize+row*l.recordSize))}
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
	return l.getListRecord(state, row).loadReference()
}

func (l pageLayout) getRadii(p page) []ivf.GroupRadius {
	return unsafe.Slice((*ivf.GroupRadius)(p.start), pageRowCount)
}

// hasGroups reports whether any radius of p is positive. A writer may change those of rows that the caller's views lack.
//
//go:norace
func (l pageLayout) hasGroups(p page) bool {
	words := (*[radiiSize / 8]uint64)(p.start)
	return words[0]|words[1]|words[2]|words[3]|words[4]|words[5]|words[6]|words[7] != 0
}

func (l pageLayout) getListRadius(state *listState, row int) *ivf.GroupRadius {
	return &l.getRadii(state.pages[row/pageRowCount])[row%pageRowCount]
}
