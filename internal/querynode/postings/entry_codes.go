package postings

import (
	"math"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

const (
	// The codes from 1 to CodeCount stand for terms. An entry has two, because a group can straddle the border of two categories.
	// An unused one is 0. The second is mixedCode if the entry has further terms.
	CodeCount = 254
	mixedCode = math.MaxUint8
	// The codes of entriesPerWord entries share an atomic word.
	entriesPerWord = 4
)

// CodeSet has a bit for each code.
type CodeSet [4]uint64

// Add inserts code.
func (s *CodeSet) Add(code uint8) { s[code/64] |= 1 << (code % 64) }

// EntryCodes holds the rows of some terms by list: two bytes for each entry name the terms of its rows. A search tests those in
// place of the rows, and lists none. One writer may add rows while searches read.
//
// A rewrite of a list moves its entries, so searches then scan all of that list.
type EntryCodes struct {
	lists            []codedList
	placementVersion uint64
	byteCount        atomic.Int64
}

type codedList struct {
	// words is nil, or is replaced when it grows. It repeats with the period of the locator's indexes.
	words atomic.Pointer[[]atomic.Uint64]
	// generation is that of the list when the codes were created. isStale is set once a row had a location of another.
	generation uint32
	isStale    atomic.Bool
}

// NewEntryCodes returns codes without rows, or nil while rows cannot be located.
func (l *Lists) NewEntryCodes() *EntryCodes {
	c := &EntryCodes{placementVersion: l.getPlacementVersion()}
	if c.placementVersion == 0 {
		return nil
	}
	c.lists = make([]codedList, l.codebook.ListCount())
	for index := range c.lists {
		c.lists[index].generation = l.getList(uint32(index)).state.Load().generation
	}
	c.byteCount.Store(int64(getCapacitySize(c.lists)))
	return c
}

// getPlacementVersion changes whenever rows that have moved are no longer found by Selection.hasDuplicates, or a slot may get other rows. It is 0 while rows cannot be located.
func (l *Lists) getPlacementVersion() uint64 {
	if version := l.placementVersion.Load(); l.canLocateRows() {
		return version + 1
	}
	return 0
}

// IsValid reports whether a Selection with the codes has every row that has been added. Once it is false, it stays so.
func (c *EntryCodes) IsValid(l *Lists) bool { return c.placementVersion == l.getPlacementVersion() }

// EstimateRewrittenShare returns the share of a sample of the lists whose codes no longer exclude entries.
func (c *EntryCodes) EstimateRewrittenShare(l *Lists) float64 {
	const sampleCount = 8
	rewrittenCount := 0
	for sample := range sampleCount {
		if index := (2*sample + 1) * len(c.lists) / (2 * sampleCount); c.lists[index].generation != l.getList(uint32(index)).state.Load().generation {
			rewrittenCount++
		}
	}
	return float64(rewrittenCount) / sampleCount
}

// GetByteCount returns the memory of the codes.
func (c *EntryCodes) GetByteCount() int64 { return c.byteCount.Load() }

// AddRows gives code to the entries of rows, and sets the bits of their lists in bitmap. It invalidates the searcher's Selection.
func (c *EntryCodes) AddRows(searcher *Searcher, slots []Slot, rows []termindex.RowID, code uint8, bitmap []atomic.Uint64) {
	selection := searcher.StartSelection()
	if selection.isAll {
		return
	}
	for _, at := range selection.locateRows(slots, rows) {
		if int(at.getList()) >= len(c.lists) {
			continue
		}
		if word, bit := &bitmap[at.getList()/64], uint64(1)<<(at.getList()%64); word.Load()&bit == 0 {
			word.Or(bit)
		}
		target, index := &c.lists[at.getList()], at.getIndex()&(1<<selection.lists.locator.indexBitCount-1)
		if at.getGeneration() != uint8(target.generation%2) {
			target.isStale.Store(true)
			continue
		}
		word, shift := &c.growWords(target, index/entriesPerWord+1)[index/entriesPerWord], 16*(index%entriesPerWord)
		switch first, second := uint8(word.Load()>>shift), uint8(word.Load()>>shift>>8); {
		case first == code || second == code:
		case first == 0:
			word.Or(uint64(code) << shift)
		case second == 0:
			word.Or(uint64(code) << 8 << shift)
		default:
			word.Or(mixedCode << 8 << shift)
		}
	}
}

// growWords returns the words of target, which are then at least count.
func (c *EntryCodes) growWords(target *codedList, count int) []atomic.Uint64 {
	previous := target.loadWords()
	if count <= len(previous) {
		return previous
	}
	const pageWordCount = pageRowCount / entriesPerWord
	grown := make([]atomic.Uint64, (count+pageWordCount-1)/pageWordCount*pageWordCount)
	for index := range previous {
		grown[index].Store(previous[index].Load())
	}
	target.words.Store(&grown)
	c.byteCount.Add(int64(8 * (len(grown) - len(previous))))
	return grown
}

func (l *codedList) loadWords() []atomic.Uint64 {
	if words := l.words.Load(); words != nil {
		return *words
	}
	return nil
}

// prefetchLists overlaps the cache misses of selectEntries for up to listGroupSize lists. The result only keeps the loads.
func (c *EntryCodes) prefetchLists(lists []uint32) (sum byte) {
	var words [listGroupSize][]atomic.Uint64
	for index, list := range lists {
		words[index] = c.lists[list].loadWords()
	}
	const lineWordCount = 8
	for _, listWords := range words[:len(lists)] {
		for index := 0; index < len(listWords); index += lineWordCount {
			sum += byte(listWords[index].Load())
		}
	}
	return sum
}

// selectEntries sets the bits of the entries of list with one of accepted, in a word for each page. It fails if the codes do not describe generation.
func (c *EntryCodes) selectEntries(list, generation uint32, accepted *[math.MaxUint8 + 1]uint8, selected []uint64) (isValid bool) {
	source := &c.lists[list]
	words := source.loadWords()
	for index := range min(len(words), len(selected)*pageRowCount/entriesPerWord) {
		if word := words[index].Load(); word != 0 {
			rows := accepted[uint8(word)] | accepted[uint8(word>>8)] | (accepted[uint8(word>>16)]|accepted[uint8(word>>24)])<<1 |
				(accepted[uint8(word>>32)]|accepted[uint8(word>>40)])<<2 | (accepted[uint8(word>>48)]|accepted[uint8(word>>56)])<<3
			selected[index*entriesPerWord/pageRowCount] |= uint64(rows) << (index * entriesPerWord % pageRowCount)
		}
	}
	return source.generation == generation && !source.isStale.Load()
}
