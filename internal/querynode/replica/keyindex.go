package replica

import (
	"math"
	"slices"
	"unsafe"
)

const (
	// The index is split into partitions, so that one resize moves a sixteenth of the entries.
	partitionBits         = 4
	minimumPartitionSize  = 8
	partitionGrowthFactor = 1.5
	maxLoadPercent        = 85
	// With uniform hashes, a longer probe sequence practically never occurs.
	maxProbeDistance = 2048
)

// keyStore resolves the positions that a keyIndex holds.
type keyStore interface {
	hasKey(position uint64, key []byte) bool
}

// keyIndex maps each live key to the position of its latest write. It stores a hash instead of the
// key, and confirms every hash match against the key stored at the position.
type keyIndex struct {
	partitions [1 << partitionBits]indexPartition
	keyCount   int64
	slotCount  int
}

// indexPartition is a linear-probing table. It grows at 85% full, which leaves it 57% full.
type indexPartition struct {
	entries  []indexEntry
	keyCount int
	// sorted replaces entries from a probe sequence above maxProbeDistance until the next resize.
	sorted *sortedEntries
}

// indexEntry splits the position to avoid padding. Position 0 marks an empty slot.
type indexEntry struct {
	hash, positionLow, positionHigh uint32
}

func (e indexEntry) getPosition() uint64 { return uint64(e.positionHigh)<<32 | uint64(e.positionLow) }

func (x *keyIndex) getPartition(hash uint64) *indexPartition {
	return &x.partitions[hash>>(64-partitionBits)]
}

// get returns the position of key, or 0 if it is absent.
func (x *keyIndex) get(hash uint64, key []byte, keys keyStore) uint64 {
	partition := x.getPartition(hash)
	if partition.sorted != nil {
		_, _, position := partition.sorted.findEntry(uint32(hash), key, keys)
		return position
	}
	_, position := partition.findSlot(uint32(hash), key, keys)
	return position
}

// put maps key to position. It returns the previous position, or 0 if key was absent.
func (x *keyIndex) put(hash uint64, key []byte, position uint64, keys keyStore) uint64 {
	partition := x.getPartition(hash)
	if partition.sorted == nil && (partition.keyCount+1)*100 > len(partition.entries)*maxLoadPercent {
		x.resizePartition(int(hash>>(64-partitionBits)), partition.keyCount+1)
	}
	slotCount := partition.getSlotCount()
	previous := partition.putEntry(indexEntry{uint32(hash), uint32(position), uint32(position >> 32)}, key, keys)
	x.slotCount += partition.getSlotCount() - slotCount
	if previous == 0 {
		partition.keyCount++
		x.keyCount++
	}
	return previous
}

// remove deletes key. It returns the previous position, or 0 if key was absent.
func (x *keyIndex) remove(hash uint64, key []byte, keys keyStore) uint64 {
	partition := x.getPartition(hash)
	slotCount := partition.getSlotCount()
	previous := partition.removeEntry(uint32(hash), key, keys)
	if previous != 0 {
		x.slotCount += partition.getSlotCount() - slotCount
		partition.keyCount--
		x.keyCount--
	}
	return previous
}

// shrink resizes the partitions that deletes have left less than half full.
func (x *keyIndex) shrink() {
	for index := range x.partitions {
		partition := &x.partitions[index]
		// Sorted blocks are half full after their splits.
		if len(partition.entries) > max(2*partition.keyCount, 2*minimumPartitionSize) || partition.sorted != nil && partition.getSlotCount() >= 3*partition.keyCount {
			x.resizePartition(index, partition.keyCount)
		}
	}
}

// reserve sizes an empty index for keyCount keys.
func (x *keyIndex) reserve(keyCount int) {
	for index := range x.partitions {
		x.resizePartition(index, keyCount/len(x.partitions))
	}
}

// resizePartition selects the partition's smallest size that holds keyCount keys. The partitions' sizes are staggered,
// so that they grow one after another and the index stays near 17 bytes per key. If they grew together, the
// index could pass the node's memory limit between two checks.
func (x *keyIndex) resizePartition(index, keyCount int) {
	slotCount := minimumPartitionSize * math.Pow(partitionGrowthFactor, float64(index)/float64(len(x.partitions)))
	for keyCount*100 > int(slotCount)*maxLoadPercent {
		slotCount *= partitionGrowthFactor
	}
	partition := &x.partitions[index]
	x.slotCount -= partition.getSlotCount()
	partition.resize(int(slotCount))
	x.slotCount += partition.getSlotCount()
}

func (x *keyIndex) getByteCount() int64 {
	return int64(x.slotCount) * int64(unsafe.Sizeof(indexEntry{}))
}

func (p *indexPartition) getSlotCount() int {
	if p.sorted != nil {
		return len(p.sorted.blocks) * sortedBlockSize
	}
	return len(p.entries)
}

// putEntry returns the previous position of key, or 0.
func (p *indexPartition) putEntry(entry indexEntry, key []byte, keys keyStore) uint64 {
	if p.sorted != nil {
		return p.sorted.putEntry(entry, key, keys)
	}
	slot, previous := p.findSlot(entry.hash, key, keys)
	if p.entries[slot] = entry; p.getProbeDistance(p.getHomeSlot(entry.hash), slot) > maxProbeDistance {
		p.entries, p.sorted = nil, newSortedEntries(p.entries)
	}
	return previous
}

// removeEntry returns the previous position of key, or 0.
func (p *indexPartition) removeEntry(hash uint32, key []byte, keys keyStore) uint64 {
	if p.sorted != nil {
		return p.sorted.removeEntry(hash, key, keys)
	}
	slot, previous := p.findSlot(hash, key, keys)
	if previous != 0 {
		p.clearSlot(slot)
	}
	return previous
}

// getHomeSlot is monotonic in hash, so a resize reads and writes memory sequentially.
func (p *indexPartition) getHomeSlot(hash uint32) int {
	return int(uint64(hash) * uint64(len(p.entries)) >> 32)
}

func (p *indexPartition) getNextSlot(slot int) int {
	if slot+1 == len(p.entries) {
		return 0
	}
	return slot + 1
}

func (p *indexPartition) getProbeDistance(from, to int) int {
	if to < from {
		return to + len(p.entries) - from
	}
	return to - from
}

// findSlot returns the slot and position of key, or the empty slot that ends its probe sequence and 0.
func (p *indexPartition) findSlot(hash uint32, key []byte, keys keyStore) (slot int, position uint64) {
	if len(p.entries) == 0 {
		return 0, 0
	}
	for slot = p.getHomeSlot(hash); ; slot = p.getNextSlot(slot) {
		entry := p.entries[slot]
		position = entry.getPosition()
		if position == 0 || entry.hash == hash && keys.hasKey(position, key) {
			return slot, position
		}
	}
}

// clearSlot empties a slot by backward-shift deletion, which needs no tombstones.
func (p *indexPartition) clearSlot(emptySlot int) {
	for slot := p.getNextSlot(emptySlot); p.entries[slot].getPosition() != 0; slot = p.getNextSlot(slot) {
		if p.getProbeDistance(p.getHomeSlot(p.entries[slot].hash), slot) >= p.getProbeDistance(emptySlot, slot) {
			p.entries[emptySlot], emptySlot = p.entries[slot], slot
		}
	}
	p.entries[emptySlot] = indexEntry{}
}

func (p *indexPartition) resize(slotCount int) {
	previous := p.entries
	if p.sorted != nil {
		previous = slices.Concat(p.sorted.blocks...)
	}
	p.entries, p.sorted = make([]indexEntry, slotCount), nil
	// A new page that is read first faults twice, and the second fault interrupts every CPU. See journal/cold-start.md.
	clear(p.entries)
	for _, entry := range previous {
		if entry.getPosition() == 0 {
			continue
		}
		slot := p.getHomeSlot(entry.hash)
		for distance := 0; p.entries[slot].getPosition() != 0; distance++ {
			if distance == maxProbeDistance {
				p.entries, p.sorted = nil, newSortedEntries(previous)
				return
			}
			slot = p.getNextSlot(slot)
		}
		p.entries[slot] = entry
	}
}
