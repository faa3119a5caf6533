package postings

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

const (
	// The CodeCount codes from FirstCode on stand for terms. An entry has two, because a group can straddle the border of two
	// categories. An unused one is 0. Further codes of an entry are in an overflowSet.
	FirstCode = 16
	CodeCount = math.MaxUint8 + 1 - FirstCode
	// overflowGrowth sets are added to a list at a time.
	overflowGrowth = 4
	// The codes of entriesPerWord entries share an atomic word.
	entriesPerWord = 4
	pageWordCount  = pageRowCount / entriesPerWord
)

// CodeSet has a bit for each code.
type CodeSet [4]uint64

// Add inserts code.
func (s *CodeSet) Add(code uint8) { s[code/64] |= 1 << (code % 64) }

// acceptedCodes is a CodeSet, and a table with a 1 for each of its codes.
type acceptedCodes struct {
	set   CodeSet
	table [math.MaxUint8 + 1]uint8
	// onlyCode has the code of a set of one in each byte, and is otherwise 0.
	onlyCode uint64
}

func (a *acceptedCodes) assignSet(set CodeSet) {
	count, sum := 0, 0
	for code := range a.table {
		a.table[code] = uint8(set[code/64] >> (code % 64) & 1)
		count, sum = count+int(a.table[code]), sum+code*int(a.table[code])
	}
	a.set, a.onlyCode = set, uint64(convertBool(count == 1)*sum)*0x0101010101010101
}

// selectPage takes the words of one page, and returns a bit for each entry that has an accepted code.
func (a *acceptedCodes) selectPage(words []atomic.Uint64) (selected uint64) {
	if a.onlyCode != 0 {
		const lowBits, entryBits, gatherFactor = 0x7f7f7f7f7f7f7f7f, 0x0080008000800080, 1<<53 | 1<<38 | 1<<23 | 1<<8
		for index := range words {
			// The highest bit of a byte of differences is set unless it has the code. The product moves the bits of the four entries to the top.
			differences := words[index].Load() ^ a.onlyCode
			differences |= differences&lowBits + lowBits
			selected = selected>>entriesPerWord | (^(differences&(differences>>8))&entryBits)*gatherFactor>>60<<60
		}
		return selected
	}
	accepted := &a.table
	for index := range words {
		word := words[index].Load()
		rows := accepted[uint8(word)] | accepted[uint8(word>>8)] | (accepted[uint8(word>>16)]|accepted[uint8(word>>24)])<<1 |
			(accepted[uint8(word>>32)]|accepted[uint8(word>>40)])<<2 | (accepted[uint8(word>>48)]|accepted[uint8(word>>56)])<<3
		selected = selected>>entriesPerWord | uint64(rows)<<60
	}
	return selected
}

// overflowSet is a CodeSet with the index of its entry in the FirstCode lowest bits. It is zero while it is unused.
type overflowSet [4]atomic.Uint64

func (o *overflowSet) getEntryIndex() int { return int(o[0].Load() % (1 << FirstCode)) }

// EntryCodes holds the rows of some terms by list: two bytes for each entry, and a set for a group with more terms, name the terms of its rows. A search tests those in
// place of the rows, and lists none. It is safe for concurrent use.
//
// A rewrite of a list moves its entries, so searches then scan all of that list.
type EntryCodes struct {
	lists            []codedList
	placementVersion uint64
	byteCount        atomic.Int64
	// writerMutex is held for one batch of entries, which is located before. prefetchSink keeps the loads with which its holder prefetches.
	writerMutex  sync.Mutex
	prefetchSink uint64
}

type codedList struct {
	// words repeats with the period of the locator's indexes.
	words growingSlice[atomic.Uint64]
	// Only the writer uses overflowCount, the number of overflows that are in use.
	overflows     growingSlice[overflowSet]
	overflowCount uint32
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

// CodedTerm is the code of a term, and a bit for each list with one of its rows.
type CodedTerm struct {
	Code  uint8
	Lists []atomic.Uint64
}

// codedEntry is the location of an entry that has a row of term.
type codedEntry struct {
	location
	term *CodedTerm
}

// AddRows adds rows[i] to getTerm(i). slots is indexed by shard. The caller must be within Lists.BeginSearch.
func (c *EntryCodes) AddRows(l *Lists, slots []Slot, rows []termindex.RowID, getTerm func(index int) *CodedTerm) {
	var wordBuffer [2 * locatedBatchSize]locatorWord
	var entryBuffer [2 * len(wordBuffer)]codedEntry
	// recentGroups skips most repetitions of a group, whose members usually have one term.
	var recentGroups [256]struct {
		word locatorWord
		term *CodedTerm
	}
	for start := 0; start < len(rows); start += locatedBatchSize {
		entries := entryBuffer[:0]
		for index, word := range l.locator.appendWords(wordBuffer[:0], slots, rows[start:min(start+locatedBatchSize, len(rows))]) {
			term := getTerm(start + index/l.locator.rowWordCount)
			if word&groupWordFlag == 0 {
				entries = append(entries, codedEntry{l.locator.unpackLocation(word), term})
			} else if recent := &recentGroups[uint8(word)]; recent.word != word || recent.term != term {
				g := l.groups.getGroup(groupID(word &^ groupWordFlag))
				entries = append(entries, codedEntry{location(g.first.Load()), term}, codedEntry{location(g.second.Load()), term})
				recent.word, recent.term = word, term
			}
		}
		c.addEntries(slices.DeleteFunc(entries, func(entry codedEntry) bool { return int(entry.getList()) >= len(c.lists) }), 1<<l.locator.indexBitCount)
	}
}

// addEntries takes the period of the locator's indexes. Its short loops let the CPU overlap the cache misses of all entries.
func (c *EntryCodes) addEntries(entries []codedEntry, period int) {
	c.writerMutex.Lock()
	defer c.writerMutex.Unlock()
	for _, entry := range entries {
		c.prefetchSink += uint64(len(c.lists[entry.getList()].words.loadElements()))
	}
	for _, entry := range entries {
		if words, wordIndex := c.lists[entry.getList()].words.loadElements(), entry.getIndex()&(period-1)/entriesPerWord; wordIndex < len(words) {
			c.prefetchSink += words[wordIndex].Load()
		}
	}
	for _, entry := range entries {
		if word, bit := &entry.term.Lists[entry.getList()/64], uint64(1)<<(entry.getList()%64); word.Load()&bit == 0 {
			word.Or(bit)
		}
		target, index, code := &c.lists[entry.getList()], entry.getIndex()&(period-1), entry.term.Code
		if entry.getGeneration() != uint8(target.generation%2) {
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
			c.findOrAddOverflow(target, index)[code/64].Or(1 << (code % 64))
		}
	}
}

func (c *EntryCodes) findOrAddOverflow(target *codedList, entryIndex int) *overflowSet {
	sets := target.overflows.loadElements()
	for index := range sets[:target.overflowCount] {
		if sets[index].getEntryIndex() == entryIndex {
			return &sets[index]
		}
	}
	if int(target.overflowCount) == len(sets) {
		grown := make([]overflowSet, len(sets)+max(overflowGrowth, len(sets)/4))
		for index := range sets {
			for wordIndex := range sets[index] {
				grown[index][wordIndex].Store(sets[index][wordIndex].Load())
			}
		}
		c.byteCount.Add(int64(getCapacitySize(grown) - getCapacitySize(sets)))
		target.overflows.storeElements(grown)
		sets = grown
	}
	added := &sets[target.overflowCount]
	added[0].Store(uint64(entryIndex))
	target.overflowCount++
	return added
}

// growWords returns the words of target, which are then at least count.
func (c *EntryCodes) growWords(target *codedList, count int) []atomic.Uint64 {
	previous := target.words.loadElements()
	if count <= len(previous) {
		return previous
	}
	grown := copyWords(previous, (count+pageWordCount-1)/pageWordCount*pageWordCount)
	target.words.storeElements(grown)
	c.byteCount.Add(int64(8 * (len(grown) - len(previous))))
	return grown
}

// prefetchLists overlaps the cache misses of selectEntries for up to listGroupSize lists. The result only keeps the loads.
func (c *EntryCodes) prefetchLists(lists []uint32) (sum byte) {
	var words [2 * listGroupSize][]atomic.Uint64
	for index, list := range lists {
		words[2*index], words[2*index+1] = c.lists[list].words.loadElements(), cast.Slice[atomic.Uint64](c.lists[list].overflows.loadElements())
	}
	const lineWordCount = 8
	for _, listWords := range words[:2*len(lists)] {
		for index := 0; index < len(listWords); index += lineWordCount {
			sum += byte(listWords[index].Load())
		}
	}
	return sum
}

// selectEntries sets the bits of the entries of list with one of accepted, in a word for each page. It fails if the codes do not describe generation.
func (c *EntryCodes) selectEntries(list, generation uint32, codes *acceptedCodes, selected []uint64) (isValid bool) {
	source := &c.lists[list]
	words, overflows := source.words.loadElements(), source.overflows.loadElements()
	for pageIndex := range min(len(words)/pageWordCount, len(selected)) {
		selected[pageIndex] |= codes.selectPage(words[pageIndex*pageWordCount:][:pageWordCount])
	}
	for index := range overflows {
		set := &overflows[index]
		common := set[3].Load()&codes.set[3] | set[2].Load()&codes.set[2] | set[1].Load()&codes.set[1] | set[0].Load()&codes.set[0]
		if entryIndex := set.getEntryIndex(); entryIndex/pageRowCount < len(selected) {
			selected[entryIndex/pageRowCount] |= uint64(convertBool(common != 0)) << (entryIndex % pageRowCount)
		}
	}
	return source.generation == generation && !source.isStale.Load()
}
