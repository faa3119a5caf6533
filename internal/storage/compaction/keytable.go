package compaction

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

const (
	// keyOverhead is the memory of one keyEntry and its slots.
	keyOverhead    = 64
	typicalKeySize = 40
	hashSpaceSize  = 1 << 32
)

var errTableFull = errors.New("key table is full")

// keyEntry describes the last input row of one key.
type keyEntry struct {
	rowNumber uint
	position  uint64
	keyOffset uint32
	rowSize   int32
	// firstInput and lastInput are the indexes of the first and last input that hold the key.
	firstInput, lastInput int32
	keySize               uint16
	deleted               bool
	// These record that a segment before or after the inputs holds the key.
	inEarlierSegment, inLaterSegment bool
}

// keyTable holds the distinct keys of the inputs, one partition of the hash space at a time.
// It compares whole keys, so a hash collision cannot drop a row.
type keyTable struct {
	inputs      []manifest.Segment
	memoryLimit int64
	// The current partition is the hashes in [partitionStart, partitionEnd).
	partitionStart, partitionEnd, partitionWidth uint64

	seed maphash.Seed
	// slots is a hash table with linear probing, whose length is a power of two. At most three quarters are used.
	slots   []keySlot
	entries []keyEntry
	keys    []byte
}

// keySlot has an entryNumber of 0 if it is free, and otherwise of 1 plus an index in entries.
type keySlot struct{ hash, entryNumber uint32 }

func newKeyTable(memoryLimit int64, inputs []manifest.Segment) *keyTable {
	rowCount := SumRowCounts(inputs)
	partitionCount := 1 + rowCount*(keyOverhead+typicalKeySize)/memoryLimit
	capacity := rowCount / partitionCount
	return &keyTable{
		inputs: inputs, memoryLimit: memoryLimit, partitionWidth: uint64(hashSpaceSize/partitionCount + 1),
		seed: maphash.MakeSeed(), slots: make([]keySlot, 1<<bits.Len64(uint64(capacity+capacity/2))), entries: make([]keyEntry, 0, capacity+capacity/16),
	}
}

// advancePartition moves to the next partition, and reports whether there is one.
func (t *keyTable) advancePartition() bool {
	if t.partitionEnd > 0 && t.getMemoryUsage() <= t.memoryLimit/4 {
		t.partitionWidth *= 2
	}
	t.partitionStart, t.partitionEnd = t.partitionEnd, min(t.partitionEnd+t.partitionWidth, hashSpaceSize)
	return t.partitionStart < hashSpaceSize
}

func (t *keyTable) isInPartition(key []byte) bool {
	if t.partitionEnd-t.partitionStart == hashSpaceSize {
		return true
	}
	// The keys of one shard share the low bits of this hash.
	hash := xxhash.Sum64(key) >> 32
	return t.partitionStart <= hash && hash < t.partitionEnd
}

// findEntry returns the entry of key, or nil and the free slot that key would take.
func (t *keyTable) findEntry(key []byte) (entry *keyEntry, slot *keySlot, hash uint32) {
	hash = uint32(maphash.Bytes(t.seed, key))
	for index := int(hash); ; index++ {
		if slot = &t.slots[index&(len(t.slots)-1)]; slot.entryNumber == 0 {
			return nil, slot, hash
		}
		if slot.hash != hash {
			continue
		}
		if entry = &t.entries[slot.entryNumber-1]; bytes.Equal(key, t.keys[entry.keyOffset:][:entry.keySize]) {
			return entry, slot, hash
		}
	}
}

// reserveSlot leaves a free slot after the next insertion.
func (t *keyTable) reserveSlot() {
	if 4*(len(t.entries)+1) <= 3*len(t.slots) {
		return
	}
	previous := t.slots
	t.slots = make([]keySlot, 2*len(previous))
	for _, slot := range previous {
		for index := int(slot.hash); slot.entryNumber != 0; index++ {
			if target := &t.slots[index&(len(t.slots)-1)]; target.entryNumber == 0 {
				*target = slot
				break
			}
		}
	}
}

// keyVisitor is visitKeysWithoutSizes or (*segment.KeyReader).VisitRowSizes.
type keyVisitor func(reader *segment.KeyReader, visit func(columns *segment.KeyColumns, sizes []int32) error) error

func visitKeysWithoutSizes(reader *segment.KeyReader, visit func(*segment.KeyColumns, []int32) error) error {
	return reader.VisitKeys(func(columns *segment.KeyColumns) error { return visit(columns, nil) })
}

// loadPartition reads the keys of the current partition, and halves it until they fit in memory.
func (t *keyTable) loadPartition(ctx context.Context, store Store, visitKeys keyVisitor) error {
	for {
		clear(t.slots)
		t.entries, t.keys = t.entries[:0], t.keys[:0]
		var rowNumber uint
		err := store.visitKeys(ctx, t.inputs, func(inputIndex int, reader *segment.KeyReader) error {
			return visitKeys(reader, func(columns *segment.KeyColumns, sizes []int32) error {
				t.addRows(columns, sizes, int32(inputIndex), rowNumber)
				rowNumber += uint(columns.RowCount())
				return t.checkMemoryLimit()
			})
		})
		if !errors.Is(err, errTableFull) {
			return err
		}
		t.partitionWidth = (t.partitionEnd - t.partitionStart) / 2
		t.partitionEnd = t.partitionStart + t.partitionWidth
	}
}

func (t *keyTable) getMemoryUsage() int64 { return int64(len(t.entries)*keyOverhead + len(t.keys)) }

func (t *keyTable) checkMemoryLimit() error {
	if t.getMemoryUsage() > t.memoryLimit && len(t.entries) > 1 && t.partitionEnd-t.partitionStart > 1 {
		return errTableFull
	}
	return nil
}

func (t *keyTable) addRows(columns *segment.KeyColumns, sizes []int32, inputIndex int32, firstRowNumber uint) {
	for row := range columns.RowCount() {
		key := columns.GetKey(row)
		if !t.isInPartition(key) {
			continue
		}
		t.reserveSlot()
		entry, slot, hash := t.findEntry(key)
		if entry == nil {
			*slot = keySlot{hash, uint32(len(t.entries) + 1)}
			t.entries = append(t.entries, keyEntry{keyOffset: uint32(len(t.keys)), keySize: uint16(len(key)), firstInput: inputIndex})
			t.keys, entry = append(t.keys, key...), &t.entries[len(t.entries)-1]
		}
		entry.rowNumber, entry.lastInput, entry.deleted = firstRowNumber+uint(row), inputIndex, columns.IsDeleted(row)
		if entry.position = columns.Positions[row]; sizes != nil {
			entry.rowSize = sizes[row]
		}
	}
}

// markKeys calls mark on the entry of each key that segments hold.
func (t *keyTable) markKeys(ctx context.Context, store Store, segments []manifest.Segment, mark func(*keyEntry)) error {
	markBatch := func(columns *segment.KeyColumns) error {
		for row := range columns.RowCount() {
			if key := columns.GetKey(row); t.isInPartition(key) {
				if entry, _, _ := t.findEntry(key); entry != nil {
					mark(entry)
				}
			}
		}
		return nil
	}
	return store.visitKeys(ctx, segments, func(_ int, reader *segment.KeyReader) error { return reader.VisitKeys(markBatch) })
}

func (t *keyTable) hasDroppableTombstone(retained RetainedTombstones) bool {
	return slices.ContainsFunc(t.entries, func(entry keyEntry) bool { return !retained.keepsEntry(entry) && !entry.inLaterSegment })
}
