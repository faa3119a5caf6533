package replica

// The scan order of a key is the 36 bits of its hash that the key index stores. It does not depend on the key's
// position, so a rewrite, handoff or compaction does not move a key across a scan's cursor. The index is sorted
// by it except within probe sequences, so a range costs time proportional to its size (journal/scan-order.md).

// EndScanOrder is above the scan order of every key.
const EndScanOrder = 1 << (partitionBits + 32)

// GetScanOrder returns the scan order of a key whose Config.HashKey is hash.
func GetScanOrder(hash uint64) uint64 { return hash>>(64-partitionBits)<<32 | uint64(uint32(hash)) }

// ScanEntry locates a live row.
type ScanEntry struct{ Order, Position uint64 }

// AppendScanRange appends, unsorted, the live rows with scan orders in [start, end), where end is above start and
// is chosen to cover about slotCount slots of the index. The positions are valid in a view acquired before the next Apply.
func (r *Replica) AppendScanRange(entries []ScanEntry, start uint64, slotCount int) (_ []ScanEntry, end uint64) {
	for end = start; end < EndScanOrder && slotCount > 0; {
		partition, base := &r.index.partitions[end>>32], end>>32<<32
		if partition.sorted != nil {
			previousCount := len(entries)
			entries, end = partition.sorted.appendHashRange(entries, base, uint32(end), slotCount)
			end, slotCount = base+end, slotCount-(len(entries)-previousCount)
			continue
		}
		firstSlot := partition.getHomeSlot(uint32(end))
		endHash := uint64(1) << 32
		if endSlot := firstSlot + slotCount; endSlot < len(partition.entries) {
			// This is the lowest hash whose home slot is endSlot.
			endHash = (uint64(endSlot)<<32-1)/uint64(len(partition.entries)) + 1
		}
		entries = partition.appendHashRange(entries, base, uint32(end), uint32(endHash-1))
		end, slotCount = base+endHash, slotCount-(len(partition.entries)-firstSlot)
	}
	return entries, end
}

// appendHashRange appends the entries with hashes in [first, last]. Each lies between its home slot and the next empty slot.
func (p *indexPartition) appendHashRange(entries []ScanEntry, baseOrder uint64, first, last uint32) []ScanEntry {
	slot := p.getHomeSlot(first)
	homeSlotCount := p.getHomeSlot(last) - slot + 1
	for visitedCount := range len(p.entries) {
		entry := p.entries[slot]
		if position := entry.getPosition(); position == 0 && visitedCount >= homeSlotCount {
			break
		} else if position != 0 && entry.hash >= first && entry.hash <= last {
			entries = append(entries, ScanEntry{baseOrder | uint64(entry.hash), position})
		}
		slot = p.getNextSlot(slot)
	}
	return entries
}
