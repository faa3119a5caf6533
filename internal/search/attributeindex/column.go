package attributeindex

import (
	"hash/maphash"
	"sync/atomic"
	"unsafe"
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
	// tagStarts[tag] is the index of the first entry with that tag or a higher one.
	tagStarts [tagElement + 2]uint32
	// slots is a linear-probing table of the terms, at most half full. A slot holds 8 bits of the hash
	// above the entry's index plus 1, or 0 if it is empty.
	slots []uint32
	// bloomWords is a blocked Bloom filter of the terms. Most values of a large set are absent from a stripe, and
	// it rejects those without the mispredicted branches of probing.
	bloomWords []uint64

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
	return int64(int(unsafe.Sizeof(*c)) + len(c.name) + len(c.terms) + 2*len(c.postings) + 4*len(c.slots) + 8*len(c.bloomWords) +
		cap(c.entries)*int(unsafe.Sizeof(termEntry{})) + cap(c.prefixBitmaps)*int(unsafe.Sizeof(prefixBitmap{})))
}

func (c *column) getTerm(index int) Term {
	return c.terms[c.entries[index].termOffset:c.entries[index+1].termOffset]
}

const (
	slotIndexBits = 24
	// termsPerBloomWord gives about 2% false positives.
	termsPerBloomWord = 6
)

// hashedTerm is a term that is looked up in many columns.
type hashedTerm struct {
	term      Term
	hash      uint32
	bloomBits uint64
}

var termSeed = maphash.MakeSeed()

func hashTerm(term Term) hashedTerm {
	hash := maphash.String(termSeed, string(term))
	return hashedTerm{term, uint32(hash), 1<<(hash>>58) | 1<<(hash>>52%64) | 1<<(hash>>46%64) | 1<<(hash>>40%64)}
}

func (c *column) getBloomWord(hash uint32) *uint64 {
	return &c.bloomWords[uint64(hash)*uint64(len(c.bloomWords))>>32]
}

// findSlot returns the slot and entry index of term, or the empty slot that ends its probe sequence and -1.
func (c *column) findSlot(term hashedTerm) (slot, entryIndex int) {
	for slot = int(uint64(term.hash) * uint64(len(c.slots)) >> 32); c.slots[slot] != 0; {
		// The XOR leaves only the index if the hash bits are equal.
		if number := int(c.slots[slot] ^ term.hash<<slotIndexBits); number < 1<<slotIndexBits && c.getTerm(number-1) == term.term {
			return slot, number - 1
		}
		if slot++; slot == len(c.slots) {
			slot = 0
		}
	}
	return slot, -1
}

// findEntry returns the entry of the first term at or above bound.
func (c *column) findEntry(bound Term) termEntry {
	low, high := int(c.tagStarts[bound[0]]), int(c.tagStarts[bound[0]+1])
	for len(bound) > 1 && low < high {
		if middle := (low + high) / 2; c.getTerm(middle) < bound {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return c.entries[low]
}

// selectRows stores the rows of a lookup in result, together with the rows that the column does not cover.
func (c *column) selectRows(lookup *Selector, result *rowBitmap) {
	*result = rowBitmap{}
	for termIndex := range lookup.terms {
		term := &lookup.terms[termIndex]
		if term.bloomBits&^*c.getBloomWord(term.hash) != 0 {
			continue
		}
		if _, index := c.findSlot(*term); index >= 0 {
			c.toggleTerm(c.entries[index], c.entries[index+1], result)
		}
	}
	for _, bound := range lookup.bounds {
		if entry := c.findEntry(bound); entry.postingOffset > 0 {
			c.togglePrefix(entry, result)
		}
	}
	result.setRowsFrom(c.rowCount)
}

func (c *column) toggleTerm(entry, next termEntry, result *rowBitmap) {
	if postings := c.postings[entry.postingOffset:next.postingOffset]; len(postings) < prefixInterval {
		result.toggleRows(postings)
	} else {
		c.togglePrefix(entry, result)
		c.togglePrefix(next, result)
	}
}

func (c *column) togglePrefix(entry termEntry, result *rowBitmap) {
	prefix := &c.prefixBitmaps[entry.prefixIndex]
	for index := range result {
		result[index] ^= prefix.rows[index]
	}
	result.toggleRows(c.postings[prefix.postingOffset:entry.postingOffset])
}
