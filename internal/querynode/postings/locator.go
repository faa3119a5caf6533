package postings

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// location is an entry's list, the generation of that list, and the entry's index in it.
type location uint64

const noLocation = ^location(0)

func newLocation(target *list, state *listState, index int) location {
	return location(target.index)<<32 | location(state.generation%2)<<31 | location(index)
}

func (l location) getList() uint32      { return uint32(l >> 32) }
func (l location) getGeneration() uint8 { return uint8(l >> 31 & 1) }
func (l location) getIndex() int        { return int(l & (1<<31 - 1)) }

// locatorWord is noWord, or groupWordFlag and a groupID, or a location with only the low bits of its index: 1 more than its list, its generation, and those bits.
type locatorWord uint32

const (
	noWord        locatorWord = 0
	groupWordFlag locatorWord = 1 << 31
	// A word has room for listHeadroom times the lists of the base, and for at least minLocatedListCount.
	listHeadroom, minLocatedListCount = 4, 1 << 14
	locatorWordSize                   = 4
	// locatorChunkLength positions share a chunk.
	locatorChunkLength = 1024
	// A chunk is packed once fewer than maxPackedShare of its words are in use.
	maxPackedShare = 0.75
)

func packGroup(id groupID) locatorWord { return groupWordFlag | locatorWord(id) }

// locator maps the position of a row to its entries, or to its group, so that a filtered search can scan only the entries of its matches.
// Readers take no lock. It does not describe the lists that have received duplicates, until they are settled.
type locator struct {
	// indexBitCount is at least 6, so a word keeps the index of an entry in its page.
	indexBitCount uint
	// rowWordCount is the number of entries of a row.
	rowWordCount int
	// slots is replaced when it grows.
	slots atomic.Pointer[[]*slotLocator]
	// memory holds the chunks in huge pages, because a search reads them at random.
	memory *sizedArena
}

// slotLocator holds the chunks of one slot that have a word.
type slotLocator struct {
	// mutex serializes the writers.
	mutex sync.Mutex
	// chunks ascend by number. It is replaced when it gains or loses an element.
	chunks atomic.Pointer[[]numberedChunk]
}

type numberedChunk struct {
	number uint64
	chunk  atomic.Pointer[locatorChunk]
	// denseWords is the first word of a chunk that has all its positions, and otherwise nil. It saves a search the cache miss of the chunk's header.
	denseWords atomic.Pointer[atomic.Uint32]
}

// locatorChunk has words for the positions in isPresent. Overwrites leave few live rows among old positions, so it omits the others.
type locatorChunk struct {
	words []atomic.Uint32
	// ranks[i] counts the bits of isPresent[:i].
	ranks     [locatorChunkLength / 64]uint16
	isPresent [locatorChunkLength / 64]uint64
}

func (l *locator) initialize(memory *sizedArena, baseListCount, entriesPerRow int) {
	l.memory = memory
	l.indexBitCount, l.rowWordCount = uint(30-bits.Len(uint(max(listHeadroom*baseListCount, minLocatedListCount)))), entriesPerRow
	l.slots.Store(new([]*slotLocator))
}

// canLocate reports whether a word has room for the numbers of listCount lists.
func (l *locator) canLocate(listCount int) bool { return listCount < 1<<(30-l.indexBitCount) }

func (l *locator) packLocation(at location) locatorWord {
	word := (locatorWord(at.getList()+1)<<1|locatorWord(at.getGeneration()))<<l.indexBitCount | locatorWord(at.getIndex())&(1<<l.indexBitCount-1)
	return word &^ groupWordFlag
}

// unpackLocation returns a location with only the low bits of the index.
func (l *locator) unpackLocation(word locatorWord) location {
	return location(word>>(l.indexBitCount+1)-1)<<32 | location(word>>l.indexBitCount&1)<<31 | location(word&(1<<l.indexBitCount-1))
}

// addSlot and clearSlot must be serial.
func (l *locator) addSlot() {
	added := &slotLocator{}
	added.chunks.Store(new([]numberedChunk))
	l.slots.Store(new(append(*l.slots.Load(), added)))
}

func (l *locator) getSlot(slot Slot) *slotLocator { return (*l.slots.Load())[slot] }

func (l *locator) clearSlot(slot Slot) {
	s := l.getSlot(slot)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunks := *s.chunks.Swap(new([]numberedChunk))
	for index := range chunks {
		l.retireChunk(chunks[index].chunk.Load())
	}
}

func (c *locatorChunk) getByteCount() int { return int(unsafe.Sizeof(*c)) + 4*len(c.words) }

// allocateChunk returns a copy of header with wordCount words that are noWord.
func (l *locator) allocateChunk(header *locatorChunk, wordCount int) *locatorChunk {
	size := header.getByteCount() + 4*wordCount
	start, _ := l.memory.allocate(size)
	clear(unsafe.Slice((*byte)(start), size))
	chunk := (*locatorChunk)(start)
	if chunk.ranks, chunk.isPresent = header.ranks, header.isPresent; wordCount > 0 {
		chunk.words = unsafe.Slice((*atomic.Uint32)(unsafe.Add(start, header.getByteCount())), wordCount)
	}
	return chunk
}

// retireChunk may be called with nil.
func (l *locator) retireChunk(chunk *locatorChunk) {
	if chunk != nil {
		l.memory.retire(unsafe.Pointer(chunk), chunk.getByteCount())
	}
}

// findWords returns the rowWordCount words of position, or nil.
func (c *locatorChunk) findWords(position uint64, rowWordCount int) []atomic.Uint32 {
	index := int(position % locatorChunkLength)
	if len(c.words) < locatorChunkLength*rowWordCount {
		isPresent, bit := c.isPresent[index/64], uint64(1)<<(index%64)
		if isPresent&bit == 0 {
			return nil
		}
		index = int(c.ranks[index/64]) + bits.OnesCount64(isPresent&(bit-1))
	}
	return c.words[index*rowWordCount:][:rowWordCount]
}

// findChunk returns the index of the chunk of position, or where to insert it. It is fastest if that is hint or the next.
func findChunk(chunks []numberedChunk, position uint64, hint int) (index int, exists bool) {
	number := position / locatorChunkLength
	for index = max(hint, 0); index < min(hint+2, len(chunks)); index++ {
		if chunks[index].number == number {
			return index, true
		}
	}
	low, high := 0, len(chunks)
	for low < high {
		if middle := (low + high) / 2; cmp.Less(chunks[middle].number, number) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(chunks) && chunks[low].number == number
}

// locatedBatchSize rows are located together.
const locatedBatchSize = 128

// absentWords stands for the words of a position that the locator lacks.
var absentWords [2]atomic.Uint32

// appendWords appends rowWordCount words for each of up to locatedBatchSize rows. slots is indexed by shard.
// Each loop has one load per row that depends on no other row, so the CPU overlaps their cache misses.
func (l *locator) appendWords(words []locatorWord, slots []Slot, rows []termindex.RowID) []locatorWord {
	var chunks [locatedBatchSize]*numberedChunk
	var numbered []numberedChunk
	shardIndex := ^uint32(0)
	for index, row := range rows {
		if row.GetShardIndex() != shardIndex {
			shardIndex = row.GetShardIndex()
			numbered = *l.getSlot(slots[shardIndex]).chunks.Load()
		}
		if len(numbered) == 0 {
			continue
		}
		// The guess is right unless a sweep has removed whole chunks.
		if guess := row.GetPosition()/locatorChunkLength - numbered[0].number; guess < uint64(len(numbered)) && numbered[guess].number == row.GetPosition()/locatorChunkLength {
			chunks[index] = &numbered[guess]
		} else if chunkIndex, exists := findChunk(numbered, row.GetPosition(), 0); exists {
			chunks[index] = &numbered[chunkIndex]
		}
	}
	var firstWords [locatedBatchSize]*atomic.Uint32
	for index, row := range rows {
		if firstWords[index] = &absentWords[0]; chunks[index] == nil {
			continue
		}
		if dense := chunks[index].denseWords.Load(); dense != nil {
			firstWords[index] = (*atomic.Uint32)(unsafe.Add(unsafe.Pointer(dense), int(row.GetPosition()%locatorChunkLength)*l.rowWordCount*locatorWordSize))
		} else if found := chunks[index].chunk.Load().findWords(row.GetPosition(), l.rowWordCount); found != nil {
			firstWords[index] = &found[0]
		}
	}
	start := len(words)
	words = slices.Grow(words, len(rows)*l.rowWordCount)[:start+len(rows)*l.rowWordCount]
	for offset := range l.rowWordCount {
		output, stride := words[start+offset:], l.rowWordCount
		for index, first := range firstWords[:len(rows)] {
			output[index*stride] = locatorWord((*atomic.Uint32)(unsafe.Add(unsafe.Pointer(first), offset*locatorWordSize)).Load())
		}
	}
	return words
}

// setLocation and setGroup do nothing on a nil locator.
func (l *locator) setLocation(row reference, isSecond bool, at location) {
	if l != nil {
		l.replaceWord(row, isSecond, noWord, l.packLocation(at), true)
	}
}

func (l *locator) setGroup(row reference, id groupID) {
	if l != nil {
		l.replaceWord(row, false, noWord, packGroup(id), true)
	}
}

// replaceWord sets a word of row to next, if it is previous or isForced is set.
func (l *locator) replaceWord(row reference, isSecond bool, previous, next locatorWord, isForced bool) {
	s, position := l.getSlot(row.getSlot()), row.getPosition()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	chunks := *s.chunks.Load()
	index, exists := findChunk(chunks, position, len(chunks)-1)
	var words []atomic.Uint32
	if exists {
		words = chunks[index].chunk.Load().findWords(position, l.rowWordCount)
	}
	if words == nil && isForced {
		words = l.expandChunk(s, index, exists, position).findWords(position, l.rowWordCount)
	}
	if isSecond && words != nil {
		words = words[1:]
	}
	if words != nil && (isForced || words[0].Load() == uint32(previous)) {
		words[0].Store(uint32(next))
	}
}

// expandChunk gives the chunk at index words for all its positions, or inserts such a chunk. The caller holds the slot's mutex.
func (l *locator) expandChunk(s *slotLocator, index int, exists bool, position uint64) *locatorChunk {
	chunks := *s.chunks.Load()
	if !exists {
		// Positions arrive in ascending order, so the previous chunk is complete. A shard that is being loaded may have few of its positions.
		if index > 0 {
			l.packChunk(&chunks[index-1])
		}
		if index < len(chunks) {
			chunks = slices.Clip(chunks)
		}
		chunks = slices.Insert(chunks, index, numberedChunk{number: position / locatorChunkLength})
	}
	expanded := l.replaceChunk(&chunks[index], func([]atomic.Uint32) bool { return true })
	s.chunks.Store(&chunks)
	return expanded
}

// replaceChunk copies the positions for whose words isPresent returns true. Those of an absent position are nil.
func (l *locator) replaceChunk(target *numberedChunk, isPresent func(words []atomic.Uint32) bool) *locatorChunk {
	previous, next, count := target.chunk.Load(), &locatorChunk{}, 0
	findPreviousWords := func(position uint64) []atomic.Uint32 {
		if previous == nil {
			return nil
		}
		return previous.findWords(position, l.rowWordCount)
	}
	for position := range uint64(locatorChunkLength) {
		if position%64 == 0 {
			next.ranks[position/64] = uint16(count)
		}
		if isPresent(findPreviousWords(position)) {
			next.isPresent[position/64], count = next.isPresent[position/64]|1<<(position%64), count+1
		}
	}
	next = l.allocateChunk(next, count*l.rowWordCount)
	for position := uint64(0); previous != nil && position < locatorChunkLength; position++ {
		source, copied := findPreviousWords(position), next.findWords(position, l.rowWordCount)
		for word := range min(len(source), len(copied)) {
			copied[word].Store(source[word].Load())
		}
	}
	var denseWords *atomic.Uint32
	if count == locatorChunkLength {
		denseWords = &next.words[0]
	}
	target.chunk.Store(next)
	target.denseWords.Store(denseWords)
	l.retireChunk(previous)
	return next
}

func (l *locator) packChunk(target *numberedChunk) {
	words, usedCount := target.chunk.Load().words, 0
	isUsed := func(words []atomic.Uint32) bool {
		return words != nil && words[0].Load()|words[len(words)-1].Load() != 0
	}
	for start := 0; start < len(words); start += l.rowWordCount {
		if isUsed(words[start : start+l.rowWordCount]) {
			usedCount += l.rowWordCount
		}
	}
	if float64(usedCount) < maxPackedShare*float64(len(words)) {
		l.replaceChunk(target, isUsed)
	}
}

// packSlots frees the words that a sweep has cleared. It locks a slot for one chunk at a time.
func (l *locator) packSlots() {
	for _, s := range *l.slots.Load() {
		for index, isLast := 0, false; !isLast; index++ {
			s.mutex.Lock()
			chunks := *s.chunks.Load()
			if isLast = index >= len(chunks); isLast {
				l.dropEmptyChunks(s)
			} else {
				l.packChunk(&chunks[index])
			}
			s.mutex.Unlock()
		}
	}
}

// dropEmptyChunks retires a chunk only once no later search can find it. The caller holds the slot's mutex.
func (l *locator) dropEmptyChunks(s *slotLocator) {
	var kept []numberedChunk
	var dropped []*locatorChunk
	chunks := *s.chunks.Load()
	for index := range chunks {
		if chunk := chunks[index].chunk.Load(); len(chunk.words) == 0 {
			dropped = append(dropped, chunk)
		} else {
			kept = append(kept, chunks[index:index+1]...)
		}
	}
	s.chunks.Store(&kept)
	for _, chunk := range dropped {
		l.retireChunk(chunk)
	}
}
