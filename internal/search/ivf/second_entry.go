package ivf

import (
	"encoding/binary"
	"math"
)

// Stored entries depend on these, so they are a part of the format (journal/index-second-entry.md).
const (
	// secondCandidateCount lists are scored for a second entry.
	secondCandidateCount = 10
	// parallelWeight penalizes the component of the second residual along the first (SOAR: Sun et al., NeurIPS 2023).
	parallelWeight = 1
	listNumberSize = 4
)

const secondEntryFlag = 1 << 31

// WithSecondEntries takes a base, and returns one that also puts each row in a second list, as do its extensions.
// A search then needs fewer lists and entries.
func (c *Codebook) WithSecondEntries() *Codebook {
	book := *c
	book.hasSecondEntries = true
	return &book
}

// GetEntriesPerRow returns 1 or 2.
func (c *Codebook) GetEntriesPerRow() int {
	if c.hasSecondEntries {
		return 2
	}
	return 1
}

// EntrySize returns the size in bytes of the output of EncodeRow: the first entry, and then any second one with its list.
// The two share a sketch.
func (c *Codebook) EntrySize() int {
	if c.hasSecondEntries {
		return c.getFirstEntrySize() + listNumberSize + c.getScannedSize()
	}
	return c.getFirstEntrySize()
}

// GetMaxEntrySize returns the greatest EntrySize of any codebook of dimension without second entries.
func GetMaxEntrySize(dimension int) int { return newLayout(dimension).getFirstEntrySize() }

// ListEntry is what one list holds of a row.
type ListEntry struct {
	List uint32
	// Scanned is the input of PutEntry.
	Scanned, Sketch []byte
	// Link is zero unless the codebook has second entries.
	Link Link
}

// Link connects the two entries of a row.
type Link struct {
	// otherList is little-endian, and has secondEntryFlag in a second entry.
	otherList [listNumberSize]byte
}

func newLink(otherList uint32) (link Link) {
	binary.LittleEndian.PutUint32(link.otherList[:], otherList)
	return link
}

// GetOtherList returns the list of the row's other entry.
func (l *Link) GetOtherList() uint32 {
	return binary.LittleEndian.Uint32(l.otherList[:]) &^ secondEntryFlag
}

// IsSecond reports whether the link is that of a second entry.
func (l *Link) IsSecond() bool {
	return binary.LittleEndian.Uint32(l.otherList[:])&secondEntryFlag != 0
}

// NewListEntry returns an entry with a buffer for GetEntry.
func (c *Codebook) NewListEntry(list uint32) *ListEntry {
	return &ListEntry{List: list, Scanned: make([]byte, c.getScannedSize())}
}

// SplitEntry takes the outputs of EncodeRow. second is zero unless the codebook has second entries.
func (c *Codebook) SplitEntry(list uint32, entry []byte) (first, second ListEntry) {
	first = ListEntry{List: list, Scanned: entry[:c.getScannedSize()], Sketch: c.GetSketch(entry)}
	if c.hasSecondEntries {
		rest := entry[c.getFirstEntrySize():]
		// A reader of index files validates only the first list.
		secondList := min(binary.LittleEndian.Uint32(rest), uint32(c.ListCount()-1))
		second = ListEntry{secondList, rest[listNumberSize:], first.Sketch, newLink(list | secondEntryFlag)}
		first.Link = newLink(second.List)
	}
	return first, second
}

// encodeSecondEntry follows encodeEntry.
func (e *layerEncoder) encodeSecondEntry(entry []byte) {
	book, index := e.router.book, e.chooseSecondList(e.router.getLists(1)[0].index)
	second := entry[book.getFirstEntrySize():book.EntrySize()]
	binary.LittleEndian.PutUint32(second, book.getNodeList(index))
	e.encodeResidual(second[listNumberSize:], index)
}

// chooseSecondList takes the node of the first list, whose residual the coder holds. It returns the node of the list whose residual is short, and
// nearly orthogonal to the first. A query for which the first list ranks badly lies along that residual, so it is unlikely to rank both lists badly.
// It is the first list if the router has no other.
func (e *layerEncoder) chooseSecondList(firstIndex uint32) (index uint32) {
	router, book, coder := &e.router, e.router.book, &e.coder
	router.scoreBestNodes(&router.lists, secondCandidateCount)
	squaredNorm, headDot := max(book.computeDot(coder.residual, coder.residual), minWorkingNorm), book.computeDot(coder.residual, router.head)
	best := scoredNode{firstIndex, math.Inf(1)}
	for _, candidate := range router.lists.scored {
		if candidate.index == firstIndex || candidate.score >= best.score {
			continue
		}
		book.computeCentroid(coder.centroid, candidate.index)
		dot := headDot - book.computeDot(coder.residual, coder.centroid)
		if loss := candidate.score + float64(parallelWeight*dot*dot/squaredNorm); loss < best.score {
			best = scoredNode{candidate.index, loss}
		}
	}
	return best.index
}
