package attributeindex

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// columnBuilder chains the postings of each distinct term, latest first.
type columnBuilder struct {
	termIndexes map[Term]int32
	terms       []postingList
	// links[0] ends every chain.
	links      []postingLink
	termBuffer []byte
}

type postingList struct {
	term      Term
	firstLink int32
}

type postingLink struct {
	row, nextLink int32
}

var builderPool = sync.Pool{New: func() any {
	return &columnBuilder{termIndexes: make(map[Term]int32), links: []postingLink{{row: -1}}}
}}

func (b *columnBuilder) release() {
	clear(b.termIndexes)
	clear(b.terms)
	b.terms, b.links = b.terms[:0], b.links[:1]
	builderPool.Put(b)
}

func buildColumn(name string, rows Rows, firstRow, rowCount int) *column {
	builder := builderPool.Get().(*columnBuilder)
	defer builder.release()
	for row := range int32(rowCount) {
		if name == KeyColumnName {
			builder.addValue(nil, attributes.NewString(rows.GetKey(firstRow+int(row))), row)
		} else if value, exists := lookupColumn(rows.GetAttributes(firstRow+int(row)), name); exists {
			builder.addValue(nil, value, row)
		} else {
			builder.addPosting([]byte{tagAbsent}, row)
		}
	}
	return builder.finishColumn(name, rowCount)
}

var elementPrefix = []byte{tagElement}

// addValue adds the terms of value, each after prefix.
func (b *columnBuilder) addValue(prefix []byte, value attributes.Value, row int32) {
	term := append(b.termBuffer[:0], prefix...)
	if value.Kind == attributes.KindString {
		tag := tagText
		if instant, isTime := value.ParseTime(); isTime {
			tag = tagTimeText
			b.addPosting(appendInstantTerm(term, instant), row)
		}
		term = append(append(term, tag), value.Bytes()...)
	} else {
		term = appendNonStringTerm(term, value)
	}
	b.addPosting(term, row)
	if b.termBuffer = term; prefix == nil && value.IsContainer() {
		for member := range value.Members() {
			b.addValue(elementPrefix, member, row)
		}
	}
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
	c.buildLookupTables()
	return c
}

func (c *column) buildLookupTables() {
	c.slots = make([]uint32, 2*len(c.entries))
	c.bloomWords = make([]uint64, len(c.entries)/termsPerBloomWord+1)
	for index := range len(c.entries) - 1 {
		term := hashTerm(c.getTerm(index))
		slot, _ := c.findSlot(term)
		c.slots[slot] = term.hash<<slotIndexBits | uint32(index+1)
		*c.getBloomWord(term.hash) |= term.bloomBits
		c.tagStarts[term.term[0]+1]++
	}
	for tag := 1; tag < len(c.tagStarts); tag++ {
		c.tagStarts[tag] += c.tagStarts[tag-1]
	}
}
