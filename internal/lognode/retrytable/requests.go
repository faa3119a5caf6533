package retrytable

import (
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// generationSpan trades probes per write against the time by which an entry outlives limits.RetryWindow.
var generationSpan = limits.RetryWindow / 5

const (
	// A slot holds an entry's index plus 1 in its low ordinalBits, and the top bits of the ID's hash above them.
	ordinalBits = 24
	ordinalMask = 1<<ordinalBits - 1
	// removedPosition marks an entry that was rolled back or superseded.
	removedPosition = math.MaxUint64 - 1
	// A generation is compacted once more than 1 in compactionDivisor of its entries is superseded.
	compactionDivisor = 8
)

// idSeed keeps clients from choosing IDs that collide.
var idSeed = maphash.MakeSeed()

// requestTable holds the writes of one-request producers. It expires whole generations, so entries need
// no timestamp and expiry needs no scan.
type requestTable struct {
	// generations is ordered by creation.
	generations []generation
	entryCount  int
}

// generation is a dense array with a hash index. A Go map takes about twice the memory, and is far slower to encode.
type generation struct {
	// start is the log time at creation. Every insertion precedes start+generationSpan.
	start   time.Duration
	entries []requestEntry
	// slots is a linear-probing table that is at most 3/4 full. Its length is a power of two, and 0 is an empty slot.
	slots []uint32
	// supersededCount is the number of entries that a newer generation has replaced.
	supersededCount int
}

type requestEntry struct {
	id record.ProducerID
	result
}

func hashID(id record.ProducerID) uint64 { return maphash.Comparable(idSeed, id) }

func getSlotTag(hash uint64) uint32 { return uint32(hash>>32) &^ ordinalMask }

// findSlot returns the slot and the entry of id, or the empty slot that ends its probe sequence and nil.
func (g *generation) findSlot(id record.ProducerID, hash uint64) (*uint32, *requestEntry) {
	for index := hash; ; index++ {
		slot := &g.slots[index&uint64(len(g.slots)-1)]
		if *slot == 0 {
			return slot, nil
		}
		if *slot&^ordinalMask == getSlotTag(hash) {
			if entry := &g.entries[*slot&ordinalMask-1]; entry.id == id {
				return slot, entry
			}
		}
	}
}

func (g *generation) buildSlots(slotCount int) {
	g.slots = make([]uint32, max(slotCount, 4))
	for index := range g.entries {
		hash := hashID(g.entries[index].id)
		slot, _ := g.findSlot(g.entries[index].id, hash)
		*slot = getSlotTag(hash) | uint32(index+1)
	}
}

// lookup returns the newest result of id.
func (t *requestTable) lookup(id record.ProducerID) (result, Outcome) {
	if len(t.generations) == 0 {
		return result{}, Absent
	}
	hash := hashID(id)
	for index := len(t.generations) - 1; index >= 0; index-- {
		if _, entry := t.generations[index].findSlot(id, hash); entry != nil && entry.position != removedPosition {
			return entry.result, Duplicate
		}
	}
	return result{}, Absent
}

func (t *requestTable) insert(id record.ProducerID, stored result, now time.Duration) {
	if count := len(t.generations); count == 0 || now >= t.generations[count-1].start+generationSpan || len(t.generations[count-1].entries) == ordinalMask {
		t.generations = append(t.generations, generation{start: now})
	}
	newest, hash := &t.generations[len(t.generations)-1], hashID(id)
	if 4*(len(newest.entries)+1) > 3*len(newest.slots) {
		newest.buildSlots(2 * len(newest.slots))
	}
	slot, entry := newest.findSlot(id, hash)
	if entry != nil {
		entry.result = stored
		return
	}
	newest.entries = append(newest.entries, requestEntry{id, stored})
	*slot = getSlotTag(hash) | uint32(len(newest.entries))
	t.entryCount++
}

// remove spares the applied entries of id. It frees no memory; the entry counts until its generation expires.
func (t *requestTable) remove(id record.ProducerID, appliedPosition uint64) {
	hash := hashID(id)
	for index := range t.generations {
		if _, entry := t.generations[index].findSlot(id, hash); entry != nil && entry.position > appliedPosition {
			entry.position = removedPosition
		}
	}
}

// freeSuperseded frees the entries of id in all generations but the newest, whose entry must be applied.
func (t *requestTable) freeSuperseded(id record.ProducerID) {
	hash := hashID(id)
	for index := range len(t.generations) - 1 {
		g := &t.generations[index]
		_, entry := g.findSlot(id, hash)
		if entry == nil || entry.position == removedPosition {
			continue
		}
		entry.position = removedPosition
		if g.supersededCount++; compactionDivisor*g.supersededCount > len(g.entries) {
			// A new array releases the memory.
			kept := append([]requestEntry(nil), slices.DeleteFunc(g.entries, func(e requestEntry) bool { return e.position == removedPosition })...)
			t.entryCount -= len(g.entries) - len(kept)
			g.entries, g.supersededCount = kept, 0
			g.buildSlots(1 << bits.Len(uint(4*len(kept)/3)))
		}
	}
}

func (t *requestTable) expire(cutoff time.Duration) {
	t.generations = slices.DeleteFunc(t.generations, func(g generation) bool {
		isExpired := g.start+generationSpan <= cutoff
		if isExpired {
			t.entryCount -= len(g.entries)
		}
		return isExpired
	})
}
