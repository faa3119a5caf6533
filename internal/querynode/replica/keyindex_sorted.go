package replica

import (
	"cmp"
	"iter"
	"slices"
)

// sortedBlockSize is the capacity of each block of a sortedEntries.
const sortedBlockSize = 256

// sortedEntries replaces the table of a partition whose hashes are clustered, as are those of keys that a writer has
// selected from a scan (journal/bugs/keys-chosen-from-scan-order.md).
type sortedEntries struct {
	// blocks are nonempty, and together ascend by hash.
	blocks [][]indexEntry
}

func compareHash(entry indexEntry, hash uint32) int { return cmp.Compare(entry.hash, hash) }

// newSortedEntries modifies entries, which may include empty slots.
func newSortedEntries(entries []indexEntry) *sortedEntries {
	entries = slices.DeleteFunc(entries, func(entry indexEntry) bool { return entry.getPosition() == 0 })
	slices.SortFunc(entries, func(left, right indexEntry) int { return compareHash(left, right.hash) })
	s := &sortedEntries{}
	for block := range slices.Chunk(entries, sortedBlockSize) {
		s.blocks = append(s.blocks, copyBlock(block))
	}
	return s
}

func copyBlock(entries []indexEntry) []indexEntry {
	return append(make([]indexEntry, 0, sortedBlockSize), entries...)
}

// findLowerBound locates the first entry with at least hash. If there is none, block is len(s.blocks).
func (s *sortedEntries) findLowerBound(hash uint32) (block, offset int) {
	block, _ = slices.BinarySearchFunc(s.blocks, hash, func(entries []indexEntry, hash uint32) int { return compareHash(entries[len(entries)-1], hash) })
	if block < len(s.blocks) {
		offset, _ = slices.BinarySearchFunc(s.blocks[block], hash, compareHash)
	}
	return block, offset
}

// iterateFrom yields the block and the offset of each entry with at least hash, in ascending order.
func (s *sortedEntries) iterateFrom(hash uint32) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		for block, offset := s.findLowerBound(hash); block < len(s.blocks); block, offset = block+1, 0 {
			for ; offset < len(s.blocks[block]); offset++ {
				if !yield(block, offset) {
					return
				}
			}
		}
	}
}

// findEntry returns the position 0 if key is absent.
func (s *sortedEntries) findEntry(hash uint32, key []byte, keys keyStore) (block, offset int, position uint64) {
	for block, offset := range s.iterateFrom(hash) {
		if entry := s.blocks[block][offset]; entry.hash != hash {
			break
		} else if keys.hasKey(entry.getPosition(), key) {
			return block, offset, entry.getPosition()
		}
	}
	return 0, 0, 0
}

// putEntry returns the previous position of key, or 0.
func (s *sortedEntries) putEntry(entry indexEntry, key []byte, keys keyStore) uint64 {
	if block, offset, previous := s.findEntry(entry.hash, key, keys); previous != 0 {
		s.blocks[block][offset] = entry
		return previous
	}
	block, offset := s.findLowerBound(entry.hash)
	if block == len(s.blocks) {
		if block == 0 {
			s.blocks = append(s.blocks, copyBlock(nil))
		}
		block = len(s.blocks) - 1
		offset = len(s.blocks[block])
	}
	if full := s.blocks[block]; len(full) == sortedBlockSize {
		const half = sortedBlockSize / 2
		s.blocks = slices.Insert(s.blocks, block+1, copyBlock(full[half:]))
		if s.blocks[block] = full[:half]; offset > half {
			block, offset = block+1, offset-half
		}
	}
	s.blocks[block] = slices.Insert(s.blocks[block], offset, entry)
	return 0
}

// removeEntry returns the previous position of key, or 0.
func (s *sortedEntries) removeEntry(hash uint32, key []byte, keys keyStore) uint64 {
	block, offset, previous := s.findEntry(hash, key, keys)
	if previous != 0 {
		if s.blocks[block] = slices.Delete(s.blocks[block], offset, offset+1); len(s.blocks[block]) == 0 {
			s.blocks = slices.Delete(s.blocks, block, block+1)
		}
	}
	return previous
}

// appendHashRange appends about count entries with hashes from first to before end, which is above first.
func (s *sortedEntries) appendHashRange(entries []ScanEntry, baseOrder uint64, first uint32, count int) (_ []ScanEntry, end uint64) {
	lastHash := first
	for block, offset := range s.iterateFrom(first) {
		entry := s.blocks[block][offset]
		if count <= 0 && entry.hash != lastHash {
			return entries, uint64(entry.hash)
		}
		entries, lastHash, count = append(entries, ScanEntry{baseOrder | uint64(entry.hash), entry.getPosition()}), entry.hash, count-1
	}
	return entries, 1 << 32
}
