// Package facet counts the rows of each value of an attribute, and merges the counts of several query nodes exactly.
package facet

import (
	"bytes"
	"hash/maphash"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	minSlotCount = 16
	// A term of fewer than inlineSize bytes is compared within its slot.
	inlineSize = 16
	// maxPendingCount terms have their slots loaded together, so that the cache misses overlap.
	maxPendingCount = 64
)

// The seed keeps a client from choosing values that collide.
var seed = maphash.MakeSeed()

// slot is all that the count of a known, short term reads and writes, in half a cache line.
type slot struct {
	// inline has the start of the term, and in its last byte the term's size up to inlineSize. That is 0 in an empty slot.
	inline   [inlineSize]byte
	rowCount uint64
	// lastList is the pendingTerm.list of the latest addition. index counts the terms in the order of their first addition.
	lastList, index uint32
}

func (s *slot) isEmpty() bool { return s.inline[inlineSize-1] == 0 }

// pendingTerm is an addition that has not reached its slot.
type pendingTerm struct {
	hash, rowCount uint64
	// end is that of the term in pendingBytes. list is 0, or numbers the list that has the term.
	end  int
	list uint32
}

// Table counts rows by value, of which at most 2^32 may be lists. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	// slots is a linear-probing table, at most half full. The term with index i ends at termBytes[termEnds[i]], and has hashes[i].
	slots     []slot
	termBytes []byte
	termEnds  []int
	hashes    []uint64
	// rowCount counts the calls of AddRow.
	rowCount uint64

	pending      []pendingTerm
	pendingBytes []byte
	listCount    uint32
	// prefetchSink keeps the compiler from removing the loads that only prefetch.
	prefetchSink uint32
}

func (t *Table) getTerm(index uint32) []byte {
	if index == 0 {
		return t.termBytes[:t.termEnds[0]]
	}
	return t.termBytes[t.termEnds[index-1]:t.termEnds[index]]
}

// encodeInline returns the slot.inline of term, which is not empty.
func encodeInline(term []byte) (inline [inlineSize]byte) {
	copy(inline[:], term)
	inline[inlineSize-1] = byte(min(len(term), inlineSize))
	return inline
}

// findSlot returns the slot of term, or the empty slot that ends its probe sequence.
func (t *Table) findSlot(term []byte, hash uint64) *slot {
	inline := encodeInline(term)
	for mask, index := uint64(len(t.slots)-1), hash; ; index++ {
		if s := &t.slots[index&mask]; s.isEmpty() || s.inline == inline && (len(term) < inlineSize || t.hashes[s.index] == hash && bytes.Equal(t.getTerm(s.index), term)) {
			return s
		}
	}
}

// reserveSlots makes room for termCount further terms.
func (t *Table) reserveSlots(termCount int) {
	slotCount := max(len(t.slots), minSlotCount)
	for slotCount < 2*(len(t.hashes)+termCount) {
		slotCount *= 2
	}
	if slotCount == len(t.slots) {
		return
	}
	previous, mask := t.slots, uint64(slotCount-1)
	t.slots = make([]slot, slotCount)
	for _, moved := range previous {
		if !moved.isEmpty() {
			index := t.hashes[moved.index]
			for !t.slots[index&mask].isEmpty() {
				index++
			}
			t.slots[index&mask] = moved
		}
	}
}

// addPendingTerm takes the term that pendingBytes has gained.
func (t *Table) addPendingTerm(pendingBytes []byte, rowCount uint64, list uint32) {
	if term := pendingBytes[len(t.pendingBytes):]; termquery.IsScalar(term) {
		t.pending, t.pendingBytes = append(t.pending, pendingTerm{maphash.Bytes(seed, term), rowCount, len(pendingBytes), list}), pendingBytes
	}
	if len(t.pending) == maxPendingCount {
		t.applyPendingTerms()
	}
}

func (t *Table) applyPendingTerms() {
	t.reserveSlots(len(t.pending))
	var sum uint32
	for _, term := range t.pending {
		sum += t.slots[term.hash&uint64(len(t.slots)-1)].index
	}
	start := 0
	for _, term := range t.pending {
		text := t.pendingBytes[start:term.end]
		s := t.findSlot(text, term.hash)
		if s.isEmpty() {
			s.inline, s.index, t.termBytes = encodeInline(text), uint32(len(t.hashes)), append(t.termBytes, text...)
			t.termEnds, t.hashes = append(t.termEnds, len(t.termBytes)), append(t.hashes, term.hash)
		}
		if term.list == 0 || s.lastList != term.list {
			s.rowCount, s.lastList = s.rowCount+term.rowCount, term.list
		}
		start = term.end
	}
	t.pending, t.pendingBytes, t.prefetchSink = t.pending[:0], t.pendingBytes[:0], sum
}

// AddTerm counts rowCount further rows with term. It ignores a term that is no scalar's.
func (t *Table) AddTerm(term []byte, rowCount uint64) {
	t.addPendingTerm(append(t.pendingBytes, term...), rowCount, 0)
}

// AddRow counts a row with value once for that scalar, or for each distinct scalar of that list. An object has no values.
func (t *Table) AddRow(value attributes.Value) {
	if t.rowCount++; !value.IsContainer() {
		t.addPendingTerm(termquery.AppendScalarTerm(t.pendingBytes, value), 1, 0)
	} else if value.Kind != attributes.KindObject {
		t.listCount++
		for element := range value.Members() {
			t.addPendingTerm(termquery.AppendScalarTerm(t.pendingBytes, element), 1, t.listCount)
		}
	}
}

// AddValues adds counts of rows that t has not counted.
func (t *Table) AddValues(values []Value) {
	for _, value := range values {
		t.addPendingTerm(append(t.pendingBytes, value.Term...), value.RowCount, 0)
	}
}

// ListValues returns all values, in the order of their first addition.
func (t *Table) ListValues() []Value {
	t.applyPendingTerms()
	values, terms := make([]Value, len(t.hashes)), termquery.Term(t.termBytes)
	for index := range t.slots {
		if s := &t.slots[index]; !s.isEmpty() {
			values[s.index].RowCount = s.rowCount
		}
	}
	start := 0
	for index, end := range t.termEnds {
		values[index].Term, start = terms[start:end], end
	}
	return values
}

// GetMemorySize returns about the bytes that t and the result of ListValues hold.
func (t *Table) GetMemorySize() int {
	return len(t.slots)*int(unsafe.Sizeof(slot{})) + cap(t.termBytes) + len(t.termBytes) + cap(t.hashes)*16 + len(t.hashes)*int(unsafe.Sizeof(Value{}))
}
