package termindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	minSlotCount = 16
	// rowsPerLink is the number of bits of a link.
	rowsPerLink  = 32
	termKeySize  = termquery.TermPaddingSize
	longTermMark = termKeySize << 56
)

// The seeds keep a client from choosing values that collide.
var (
	termSeed  = maphash.MakeSeed()
	hashSeeds = [3]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64() | 1}
)

// termKey holds a term of fewer than termKeySize bytes, with its size in the highest byte. For a longer term it holds a hash and longTermMark.
type termKey struct{ first, second uint64 }

// slot is all that the posting of a known, short term reads and writes, in half a cache line.
type slot struct {
	// key.second is 0 in an empty slot.
	key      termKey
	termID   uint32
	lastLink link
}

// tableRows is the part of a termTable that is only appended to, so a copy of it can be read without a lock.
type tableRows struct {
	// Row i has the terms termIDs[termIDEnds[i]:termIDEnds[i+1]].
	rowIDs              []RowID
	termIDEnds, termIDs []uint32
	// Term i is termBytes[termEnds[i]:termEnds[i+1]], and termPrefixes[i] is getPrefix of it.
	termBytes    []byte
	termEnds     []uint32
	termPrefixes []uint64
	// links[0] ends every chain.
	links []link
	wordRows
}

// link holds the rows of a term among rowsPerLink consecutive ones. Each term has a chain of links, from its latest rows to its first.
type link struct {
	rowBits, wordIndex, previousIndex uint32
}

// termTable is a mutable inverted index of rows in any order. It holds no pointers, so the garbage collector does not scan it.
type termTable struct {
	tableRows
	wordCounters
	// slots is a linear-probing table, at most half full.
	slots []slot
	// Unless isSearched is set, a term's earlier links are not kept.
	isSearched bool
	rowKeys    []termKey
	// prefetchSink keeps the compiler from removing the loads that only prefetch.
	prefetchSink uint32
}

func newTermTable(column termquery.Column, isSearched bool) *termTable {
	t := &termTable{slots: make([]slot, minSlotCount), isSearched: isSearched}
	t.hasWords = column.Kind == termquery.KindWords
	t.termIDEnds, t.termEnds, t.links = []uint32{0}, []uint32{0}, []link{{}}
	return t
}

// reserveLike saves the copies by which t would grow to the size of previous.
func (t *termTable) reserveLike(previous *tableSize) {
	addMargin := func(count int) int { return count + count/16 }
	t.rowIDs, t.termIDEnds = slices.Grow(t.rowIDs, previous.rowCount), slices.Grow(t.termIDEnds, previous.rowCount)
	t.termIDs, t.links = slices.Grow(t.termIDs, addMargin(previous.postingCount)), slices.Grow(t.links, addMargin(previous.linkCount))
	t.frequencies = slices.Grow(t.frequencies, addMargin(previous.frequencyCount))
	termCount := addMargin(previous.termCount)
	t.termEnds, t.termPrefixes = slices.Grow(t.termEnds, termCount), slices.Grow(t.termPrefixes, termCount)
	t.termBytes, t.slots = slices.Grow(t.termBytes, addMargin(previous.termByteCount)), make([]slot, max(1<<bits.Len(uint(previous.slotCount)), minSlotCount))
}

// tableSize holds the lengths of the arrays of a termTable.
type tableSize struct{ rowCount, postingCount, linkCount, termCount, termByteCount, slotCount, frequencyCount int }

// getSize counts only what the rows need, so that an empty table is never full.
func (t *termTable) getSize() tableSize {
	return tableSize{len(t.rowIDs), len(t.termIDs), len(t.links), len(t.termPrefixes), len(t.termBytes), 2 * len(t.termPrefixes), len(t.frequencies)}
}

func (s tableSize) getByteCount() int64 {
	const linkSize, slotSize = int(unsafe.Sizeof(link{})), int(unsafe.Sizeof(slot{}))
	return int64(12*s.rowCount + 4*s.postingCount + linkSize*s.linkCount + 12*s.termCount + s.termByteCount + slotSize*s.slotCount + s.frequencyCount)
}

// getAllocatedByteCount includes the unused capacity.
func (t *termTable) getAllocatedByteCount() int64 {
	return tableSize{cap(t.rowIDs), cap(t.termIDs), cap(t.links), cap(t.termPrefixes), cap(t.termBytes), len(t.slots), cap(t.frequencies)}.getByteCount()
}

// getPrefix returns the first 8 bytes of term, padded with zeros. Terms with different prefixes order as those do.
func getPrefix[Term string | []byte](term Term) uint64 {
	var padded [8]byte
	copy(padded[:], term)
	return binary.BigEndian.Uint64(padded[:])
}

func (t *tableRows) getTerm(termID uint32) []byte {
	return t.termBytes[t.termEnds[termID]:t.termEnds[termID+1]]
}

func (t *tableRows) getTermIDs(row uint32) []uint32 {
	return t.termIDs[t.termIDEnds[row]:t.termIDEnds[row+1]]
}

// computeKey takes a term whose array extends at least termKeySize bytes past its start.
func computeKey(term []byte) termKey {
	if len(term) >= termKeySize {
		return termKey{maphash.Bytes(termSeed, term), longTermMark}
	}
	padded, bitCount := term[:termKeySize], 8*uint(len(term))
	first, second := binary.LittleEndian.Uint64(padded), binary.LittleEndian.Uint64(padded[8:])
	return termKey{first & (1<<bitCount - 1), second&(1<<(max(bitCount, 64)-64)-1) | uint64(len(term))<<56}
}

func (t *termTable) getHomeIndex(key termKey) int {
	high, low := bits.Mul64(key.first^hashSeeds[0], key.second^hashSeeds[1])
	high, low = bits.Mul64(high^low, hashSeeds[2])
	return int((high ^ low) & uint64(len(t.slots)-1))
}

// findSlot returns the slot of term, or the empty slot that ends its probe sequence.
func (t *termTable) findSlot(key termKey, term []byte) *slot {
	for index := t.getHomeIndex(key); ; index = (index + 1) & (len(t.slots) - 1) {
		if s := &t.slots[index]; s.key.second == 0 || s.key == key && (key.second != longTermMark || bytes.Equal(t.getTerm(s.termID), term)) {
			return s
		}
	}
}

// findLastLink returns a link without rows for an absent term.
func (t *termTable) findLastLink(term string) link {
	padded := append(make([]byte, 0, len(term)+termKeySize), term...)
	return t.findSlot(computeKey(padded), padded).lastLink
}

func (t *termTable) growSlots() {
	previous := t.slots
	t.slots = make([]slot, 2*len(previous))
	for _, moved := range previous {
		if moved.key.second != 0 {
			*t.findSlot(moved.key, t.getTerm(moved.termID)) = moved
		}
	}
}

// addRow takes a result of Extractor.ExtractTerms. It first computes the keys of all terms, and loads their slots in a short loop,
// so that those cache misses overlap.
func (t *termTable) addRow(id RowID, terms []byte, ends []uint32) {
	t.rowKeys = t.rowKeys[:0]
	for index := range len(ends) - 1 {
		t.rowKeys = append(t.rowKeys, computeKey(terms[ends[index]:ends[index+1]]))
	}
	var sum uint32
	for _, key := range t.rowKeys {
		sum += t.slots[t.getHomeIndex(key)].termID
	}
	t.prefetchSink = sum
	for index, key := range t.rowKeys {
		t.addPosting(key, terms[ends[index]:ends[index+1]])
	}
	t.rowIDs, t.termIDEnds = append(t.rowIDs, id), append(t.termIDEnds, uint32(len(t.termIDs)))
	if t.hasWords {
		t.addFrequencies(len(t.rowKeys))
	}
}

func (t *termTable) addPosting(key termKey, term []byte) {
	s := t.findSlot(key, term)
	if s.key.second == 0 {
		if 2*len(t.termPrefixes) >= len(t.slots) {
			t.growSlots()
			s = t.findSlot(key, term)
		}
		s.key, s.termID = key, uint32(len(t.termPrefixes))
		t.termBytes, t.termPrefixes = append(t.termBytes, term...), append(t.termPrefixes, getPrefix(term))
		t.termEnds = append(t.termEnds, uint32(len(t.termBytes)))
	}
	last, wordIndex, bit := &s.lastLink, uint32(len(t.rowIDs)/rowsPerLink), uint32(1)<<(len(t.rowIDs)%rowsPerLink)
	if last.wordIndex != wordIndex {
		if t.isSearched && last.rowBits != 0 {
			t.links = append(t.links, *last)
			last.previousIndex = uint32(len(t.links) - 1)
		}
		last.rowBits, last.wordIndex = 0, wordIndex
	}
	if last.rowBits&bit == 0 {
		last.rowBits, t.termIDs = last.rowBits|bit, append(t.termIDs, s.termID)
	} else if t.hasWords {
		t.repeatedIDs = append(t.repeatedIDs, s.termID)
	}
}

// truncateRows removes the later rows of a table that is not searched.
func (t *termTable) truncateRows(rowCount int) {
	t.rowIDs, t.termIDEnds, t.termIDs = t.rowIDs[:rowCount], t.termIDEnds[:rowCount+1], t.termIDs[:t.termIDEnds[rowCount]]
	if t.hasWords {
		t.frequencies, t.lengths = t.frequencies[:len(t.termIDs)], t.lengths[:rowCount]
	}
	for index := range t.slots {
		t.slots[index].lastLink = link{}
	}
}

// writeFile writes the rows that are in ranges, which ascend. The rows from firstValidRows[s] on of each shard s must ascend.
func (t *tableRows) writeFile(w *worker, output *termfile.Writer, ranges []Range, firstValidRows []uint32) error {
	rows := t.sortRows(ranges, firstValidRows)
	var rowNumbers []uint32
	var positions []uint64
	for _, r := range ranges {
		positions = positions[:0]
		for _, row := range rows[len(rowNumbers):] {
			if t.rowIDs[row] > NewRowID(r.ShardIndex, r.End) {
				break
			}
			positions = append(positions, t.rowIDs[row].GetPosition())
		}
		rowNumbers = output.AddRun(r.ShardIndex, r.Start, r.End, positions, rowNumbers)
	}
	// This is a counting sort of the postings by term, which keeps the rows of each in order.
	ends, postings := make([]uint32, len(t.termPrefixes)+1), make([]uint32, len(t.termIDs))
	for _, row := range rows {
		for _, termID := range t.getTermIDs(row) {
			ends[termID+1]++
		}
	}
	for termID := range t.termPrefixes {
		ends[termID+1] += ends[termID]
	}
	starts := slices.Clone(ends)
	var frequencies []uint8
	if len(t.lengths) > 0 {
		frequencies = t.sortFrequencies(output, rows, rowNumbers, starts)
	}
	for index, row := range rows {
		for _, termID := range t.getTermIDs(row) {
			postings[ends[termID]] = rowNumbers[index]
			ends[termID]++
		}
		if err := w.addWork(len(t.getTermIDs(row))); err != nil {
			return err
		}
	}
	for _, term := range t.sortTerms(w) {
		if start, end := starts[term.id], ends[term.id]; frequencies != nil {
			output.AddWord(t.getTerm(term.id), postings[start:end], frequencies[start:end])
		} else {
			output.AddTerm(t.getTerm(term.id), postings[start:end])
		}
		if err := cmp.Or(w.addWork(termWork+int(ends[term.id]-starts[term.id])), output.GetError()); err != nil {
			return err
		}
	}
	return nil
}

// sortRows returns the valid rows of the shards of ranges, in the order of their IDs.
func (t *tableRows) sortRows(ranges []Range, firstValidRows []uint32) []uint32 {
	if len(ranges) == 0 {
		return nil
	}
	rowsByShard := make([][]uint32, ranges[len(ranges)-1].ShardIndex+1)
	for row, id := range t.rowIDs {
		if shardIndex := id.GetShardIndex(); int(shardIndex) < len(rowsByShard) && isRowValid(firstValidRows, uint32(row), id) {
			rowsByShard[shardIndex] = append(rowsByShard[shardIndex], uint32(row))
		}
	}
	return slices.Concat(rowsByShard...)
}

func isRowValid(firstValidRows []uint32, row uint32, id RowID) bool {
	return firstValidRows == nil || row >= firstValidRows[id.GetShardIndex()]
}

// sortedTerm has 8 bytes of a term as its sort key.
type sortedTerm struct {
	key uint64
	id  uint32
}

func (t *tableRows) sortTerms(w *worker) []sortedTerm {
	terms := make([]sortedTerm, len(t.termPrefixes))
	for id, prefix := range t.termPrefixes {
		terms[id] = sortedTerm{prefix, uint32(id)}
	}
	t.sortTermsFrom(w, terms, make([]sortedTerm, len(terms)), 0, 0)
	return terms
}

// sortTermsFrom is a radix sort, most significant byte first. The keys start at keyOffset of the terms, whose bytes before
// keyOffset + byteIndex are equal.
func (t *tableRows) sortTermsFrom(w *worker, terms, buffer []sortedTerm, keyOffset, byteIndex int) {
	const minRadixSortCount, maxKeyOffset = 48, 64
	if len(terms) < minRadixSortCount || keyOffset == maxKeyOffset {
		slices.SortFunc(terms, func(left, right sortedTerm) int {
			if left.key != right.key {
				return cmp.Compare(left.key, right.key)
			}
			return bytes.Compare(t.getTerm(left.id), t.getTerm(right.id))
		})
		return
	}
	_ = w.addWork(len(terms)) // The caller's next call returns the error too.
	if byteIndex == 8 {
		keyOffset, byteIndex = keyOffset+8, 0
		for index := range terms {
			term := t.getTerm(terms[index].id)
			terms[index].key = getPrefix(term[min(keyOffset, len(term)):])
		}
	}
	var ends [256]int
	shift, start := uint(56-8*byteIndex)%64, 0
	for _, term := range terms {
		ends[uint8(term.key>>shift)]++
	}
	for digit, count := range ends {
		ends[digit], start = start, start+count
	}
	for _, term := range terms {
		buffer[ends[uint8(term.key>>shift)]] = term
		ends[uint8(term.key>>shift)]++
	}
	copy(terms, buffer)
	start = 0
	for _, end := range ends {
		if end-start > 1 {
			t.sortTermsFrom(w, terms[start:end], buffer, keyOffset, byteIndex+1)
		}
		start = end
	}
}
