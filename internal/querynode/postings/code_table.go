package postings

import (
	"math"
	"math/bits"
	"sync/atomic"
	"unsafe"
)

const (
	// The codes are 1 to CodeCount. The byte of an entry is 0, or its only code, or from firstOverflowMark on a mark that it is in an overflowPage.
	CodeCount         = 224
	firstOverflowMark = CodeCount + 1
	// A mark has the index of that page, modulo overflowMarkCount.
	overflowMarkCount  = math.MaxUint8 - CodeCount
	overflowPageLength = 32
	entriesPerWord     = 8
	cacheLineSize      = 64
)

// codePage has a byte for each entry of a page.
type codePage [pageRowCount / entriesPerWord]atomic.Uint64

// overflowPage holds groups with several codes. It is stored by code, so that a search for a few codes reads a few words.
type overflowPage struct {
	entryIndexes [overflowPageLength]atomic.Uint32
	// Bit i of entryBits[code-1] is set if the entry at entryIndexes[i] has code.
	entryBits [CodeCount]atomic.Uint32
}

// codeTable holds the codes of the entries of one list in one CodeColumn. It is followed by its codePages and its overflowPages, and is
// replaced by a larger copy when those are full. The list's mutex serializes its writers. A nil table has no codes.
type codeTable struct {
	pageCount, overflowPageCount int32
	overflowCount                atomic.Int64
}

func getCodeTableSize(pageCount, overflowPageCount int) int {
	return int(unsafe.Sizeof(codeTable{})) + pageCount*int(unsafe.Sizeof(codePage{})) + overflowPageCount*int(unsafe.Sizeof(overflowPage{}))
}

func (t *codeTable) getByteCount() int64 {
	if t == nil {
		return 0
	}
	return int64(getCodeTableSize(int(t.pageCount), int(t.overflowPageCount)))
}

func (t *codeTable) getPages() []codePage {
	if t == nil {
		return nil
	}
	return unsafe.Slice((*codePage)(unsafe.Add(unsafe.Pointer(t), getCodeTableSize(0, 0))), t.pageCount)
}

func (t *codeTable) getOverflowPages() []overflowPage {
	if t == nil || t.overflowPageCount == 0 {
		return nil
	}
	return unsafe.Slice((*overflowPage)(unsafe.Add(unsafe.Pointer(t), getCodeTableSize(int(t.pageCount), 0))), t.overflowPageCount)
}

// grow returns t, or a copy with at least pageCount pages, which is positive, and overflowPageCount overflow pages.
func (t *codeTable) grow(pageCount, overflowPageCount int) *codeTable {
	pages, overflowPages := t.getPages(), t.getOverflowPages()
	if pageCount <= len(pages) && overflowPageCount <= len(overflowPages) {
		return t
	}
	chooseCount := func(count, previousCount int) int {
		if count <= previousCount {
			return previousCount
		}
		return max(count, previousCount+previousCount/4)
	}
	pageCount, overflowPageCount = chooseCount(pageCount, len(pages)), chooseCount(overflowPageCount, len(overflowPages))
	grown := (*codeTable)(unsafe.Pointer(&make([]uint64, getCodeTableSize(pageCount, overflowPageCount)/8)[0]))
	grown.pageCount, grown.overflowPageCount = int32(pageCount), int32(overflowPageCount)
	copy(grown.getPages(), pages)
	if copy(grown.getOverflowPages(), overflowPages); t != nil {
		grown.overflowCount.Store(t.overflowCount.Load())
	}
	return grown
}

func (t *codeTable) getByte(index int) uint8 {
	if pages := t.getPages(); index/pageRowCount < len(pages) {
		return uint8(pages[index/pageRowCount][index%pageRowCount/entriesPerWord].Load() >> (8 * (index % entriesPerWord)))
	}
	return 0
}

func (t *codeTable) setByte(index int, value uint8) {
	word, shift := &t.getPages()[index/pageRowCount][index%pageRowCount/entriesPerWord], 8*(index%entriesPerWord)
	word.Store(word.Load()&^(math.MaxUint8<<shift) | uint64(value)<<shift)
}

// findOverflow takes an entry whose byte is mark.
func (t *codeTable) findOverflow(index int, mark uint8) (_ *overflowPage, entryBit uint32) {
	// Unused elements follow all others, so their index of 0 is never taken for the entry's.
	for pages, pageIndex := t.getOverflowPages(), int(mark-firstOverflowMark); ; pageIndex += overflowMarkCount {
		for offset := range overflowPageLength {
			if pages[pageIndex].entryIndexes[offset].Load() == uint32(index) {
				return &pages[pageIndex], 1 << offset
			}
		}
	}
}

// appendCodes appends the codes of the entry at index.
func (t *codeTable) appendCodes(codes []uint8, index int) []uint8 {
	switch value := t.getByte(index); {
	case value >= firstOverflowMark:
		overflow, entryBit := t.findOverflow(index, value)
		for offset := range overflow.entryBits {
			if overflow.entryBits[offset].Load()&entryBit != 0 {
				codes = append(codes, uint8(offset+1))
			}
		}
	case value != 0:
		codes = append(codes, value)
	}
	return codes
}

// addCodes adds one or more codes to the entry at index of a list with pageCount pages. The caller publishes the result if it is not t.
func (t *codeTable) addCodes(index, pageCount int, codes []uint8) (_ *codeTable, isChanged bool) {
	value := t.getByte(index)
	if len(codes) == 1 && value == codes[0] {
		return t, false
	}
	if t = t.grow(pageCount, 0); value == 0 && len(codes) == 1 {
		t.setByte(index, codes[0])
		return t, true
	}
	if value < firstOverflowMark {
		// A reader loads the bytes before the overflow pages, so it finds the entry's earlier code in one of them.
		count := int(t.overflowCount.Load())
		t = t.grow(pageCount, count/overflowPageLength+1)
		overflow := &t.getOverflowPages()[count/overflowPageLength]
		if overflow.entryIndexes[count%overflowPageLength].Store(uint32(index)); value != 0 {
			overflow.entryBits[value-1].Or(1 << (count % overflowPageLength))
		}
		t.overflowCount.Store(int64(count + 1))
		value = uint8(firstOverflowMark + count/overflowPageLength%overflowMarkCount)
		t.setByte(index, value)
	}
	overflow, entryBit := t.findOverflow(index, value)
	for _, code := range codes {
		if word := &overflow.entryBits[code-1]; word.Load()&entryBit == 0 {
			word.Or(entryBit)
			isChanged = true
		}
	}
	return t, isChanged
}

// acceptedCodes is the codes that a search selects.
type acceptedCodes struct {
	// codes ascend, and are at least one. table has a 1 for each of them.
	codes []uint8
	table [math.MaxUint8 + 1]uint8
}

func (a *acceptedCodes) assignCodes(codes []uint8) {
	a.codes = codes
	clear(a.table[:])
	for _, code := range codes {
		a.table[code] = 1
	}
}

// selectPage returns a bit for each entry whose byte is an accepted code.
func (a *acceptedCodes) selectPage(words *codePage) (selected uint64) {
	const lowestBits, highestBits, gatherFactor = 0x0101010101010101, 0x8080808080808080, 0x0002040810204081
	first, width := uint64(a.codes[0]), uint64(len(a.codes))
	if uint64(a.codes[width-1]) == first+width-1 && width <= 0x80 {
		for index := range words {
			// Each byte of offsets is that of word less first, modulo 256. Its highest bit in isBeyond is set unless it is below width.
			word := words[index].Load()
			offsets := ((word | highestBits) - first*lowestBits&^highestBits) ^ (word^^(first*lowestBits))&highestBits
			isBeyond := offsets | (offsets&^highestBits + (0x80-width)*lowestBits)
			// The product moves the eight bits to the top.
			selected = selected>>entriesPerWord | (^isBeyond&highestBits)*gatherFactor>>56<<56
		}
		return selected
	}
	table := &a.table
	for index := range words {
		word := words[index].Load()
		rows := table[uint8(word)] | table[uint8(word>>8)]<<1 | table[uint8(word>>16)]<<2 | table[uint8(word>>24)]<<3 |
			table[uint8(word>>32)]<<4 | table[uint8(word>>40)]<<5 | table[uint8(word>>48)]<<6 | table[uint8(word>>56)]<<7
		selected = selected>>entriesPerWord | uint64(rows)<<56
	}
	return selected
}

// selectEntries sets the bits of the entries with an accepted code, in a word for each page.
func (t *codeTable) selectEntries(accepted *acceptedCodes, selected []uint64) {
	pages := t.getPages()
	for index := range min(len(pages), len(selected)) {
		selected[index] = accepted.selectPage(&pages[index])
	}
	overflowPages := t.getOverflowPages()
	for pageIndex := range overflowPages {
		overflow, entryBits := &overflowPages[pageIndex], uint32(0)
		for _, code := range accepted.codes {
			entryBits |= overflow.entryBits[code-1].Load()
		}
		for ; entryBits != 0; entryBits &= entryBits - 1 {
			if index := overflow.entryIndexes[bits.TrailingZeros32(entryBits)].Load(); int(index/pageRowCount) < len(selected) {
				selected[index/pageRowCount] |= 1 << (index % pageRowCount)
			}
		}
	}
}

// prefetch loads what selectEntries reads. The result only keeps the loads.
func (t *codeTable) prefetch(accepted *acceptedCodes) (sum byte) {
	pages, overflowPages := t.getPages(), t.getOverflowPages()
	for index := range pages {
		sum += byte(pages[index][len(pages[index])-1].Load())
	}
	for index := range overflowPages {
		overflow := &overflowPages[index]
		sum += byte(overflow.entryIndexes[overflowPageLength/2].Load() + overflow.entryBits[accepted.codes[len(accepted.codes)-1]-1].Load())
		for code := int(accepted.codes[0]); code < int(accepted.codes[len(accepted.codes)-1]); code += cacheLineSize / 4 {
			sum += byte(overflow.entryBits[code-1].Load())
		}
	}
	return sum
}
