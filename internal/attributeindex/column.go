package attributeindex

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/attributes"
)

// prefixInterval is the least number of postings between two prefix bitmaps. A lookup toggles fewer than that.
const prefixInterval = 64

// rowBitmap has one bit per row of a stripe.
type rowBitmap [stripeRowCount / 64]uint64

func (b *rowBitmap) toggleRows(rows []uint16) {
	for _, row := range rows {
		b[row%stripeRowCount/64] ^= 1 << (row % 64)
	}
}

func (b *rowBitmap) setRowsFrom(firstRow int) {
	for index := firstRow / 64; index < len(b); index++ {
		b[index] |= ^uint64(0) << max(firstRow-64*index, 0)
	}
}

// column is an immutable inverted index of one attribute over the first rowCount rows of a stripe.
// With prefix(t) as the XOR of the postings of all terms below t, the rows of any range [a, b) are
// prefix(a) XOR prefix(b), so its cost does not depend on the number of matching rows.
type column struct {
	name     string
	rowCount int
	// entries ascend by term. The last one only holds the end offsets.
	entries       []termEntry
	terms         Term
	postings      []uint16
	prefixBitmaps []prefixBitmap

	isRecentlyUsed atomic.Bool
	// missedRowCount sums, over all lookups, the rows appended after the column was built.
	missedRowCount atomic.Int64
}

type termEntry struct {
	termOffset, postingOffset uint32
	// prefixIndex selects the last prefix bitmap at or before postingOffset.
	prefixIndex uint32
}

// prefixBitmap is the XOR of postings[:postingOffset].
type prefixBitmap struct {
	rows          rowBitmap
	postingOffset uint32
}

func (c *column) getByteCount() int64 {
	return int64(int(unsafe.Sizeof(*c)) + len(c.name) + len(c.terms) + 2*len(c.postings) +
		cap(c.entries)*int(unsafe.Sizeof(termEntry{})) + cap(c.prefixBitmaps)*int(unsafe.Sizeof(prefixBitmap{})))
}

func (c *column) getTerm(index int) Term {
	return c.terms[c.entries[index].termOffset:c.entries[index+1].termOffset]
}

// findTerm returns the index of the first term at or above bound, which must be at least low. It
// tries low first, because the end of a range usually follows its start closely.
func (c *column) findTerm(bound Term, low int) int {
	high := len(c.entries) - 1
	for range 2 {
		if low == high || c.getTerm(low) >= bound {
			return low
		}
		low++
	}
	for low < high {
		if middle := (low + high) / 2; c.getTerm(middle) < bound {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// selectRows stores the rows of set in result, together with the rows that the column does not cover.
func (c *column) selectRows(set TermSet, result *rowBitmap) {
	*result = rowBitmap{}
	for end := 0; len(set) > 0 && end < len(c.entries)-1; set = set[2:] {
		start := c.findTerm(set[0], end)
		end = c.findTerm(set[1], start)
		if postings := c.postings[c.entries[start].postingOffset:c.entries[end].postingOffset]; len(postings) <= prefixInterval {
			result.toggleRows(postings)
		} else {
			c.togglePrefix(c.entries[start], result)
			c.togglePrefix(c.entries[end], result)
		}
	}
	result.setRowsFrom(c.rowCount)
}

func (c *column) togglePrefix(entry termEntry, result *rowBitmap) {
	prefix := &c.prefixBitmaps[entry.prefixIndex]
	for index := range result {
		result[index] ^= prefix.rows[index]
	}
	result.toggleRows(c.postings[prefix.postingOffset:entry.postingOffset])
}

// columnBuilder chains the postings of each distinct term, latest first.
type columnBuilder struct {
	termIndexes map[Term]int32
	terms       []postingList
	// links[0] ends every chain.
	links []postingLink
}

type postingList struct {
	term      Term
	firstLink int32
}

type postingLink struct {
	row, nextLink int32
}

func buildColumn(name string, rows Rows, firstRow, rowCount int) *column {
	builder := columnBuilder{termIndexes: make(map[Term]int32), links: append(make([]postingLink, 0, rowCount+1), postingLink{row: -1})}
	var term []byte
	for row := range rowCount {
		value, exists := attributes.Lookup(rows.GetAttributes(firstRow+row), name)
		term = appendValueTerm(term[:0], value, exists)
		builder.addPosting(term, int32(row))
		if term[0] == tagList {
			for element := range value.Elements() {
				term = append(append(term[:0], tagElement), element...)
				builder.addPosting(term, int32(row))
			}
		}
	}
	return builder.finishColumn(name, rowCount)
}

func (b *columnBuilder) addPosting(term []byte, row int32) {
	index, exists := b.termIndexes[Term(term)]
	if !exists {
		index = int32(len(b.terms))
		b.terms = append(b.terms, postingList{term: Term(term)})
		b.termIndexes[b.terms[index].term] = index
	}
	// A repeated list element would cancel itself.
	if list := &b.terms[index]; b.links[list.firstLink].row != row {
		b.links = append(b.links, postingLink{row, list.firstLink})
		list.firstLink = int32(len(b.links) - 1)
	}
}

func (b *columnBuilder) finishColumn(name string, rowCount int) *column {
	slices.SortFunc(b.terms, func(left, right postingList) int { return cmp.Compare(left.term, right.term) })
	c := &column{
		name: name, rowCount: rowCount, prefixBitmaps: make([]prefixBitmap, 1),
		entries: make([]termEntry, 1, len(b.terms)+1), postings: make([]uint16, 0, len(b.links)-1),
	}
	var terms strings.Builder
	for _, list := range b.terms {
		terms.WriteString(string(list.term))
		for link := list.firstLink; link != 0; link = b.links[link].nextLink {
			c.postings = append(c.postings, uint16(b.links[link].row))
		}
		if last := &c.prefixBitmaps[len(c.prefixBitmaps)-1]; len(c.postings)-int(last.postingOffset) >= prefixInterval {
			next := prefixBitmap{last.rows, uint32(len(c.postings))}
			next.rows.toggleRows(c.postings[last.postingOffset:])
			c.prefixBitmaps = append(c.prefixBitmaps, next)
		}
		c.entries = append(c.entries, termEntry{uint32(terms.Len()), uint32(len(c.postings)), uint32(len(c.prefixBitmaps) - 1)})
	}
	c.terms = Term(strings.Clone(terms.String()))
	return c
}
