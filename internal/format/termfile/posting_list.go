package termfile

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

const (
	// A term with at most maxInlineCount rows has them in its dictionary entry.
	maxInlineCount = 24
	// A term on one row in maxBitmapSparsity, or on more, has a bitmap. That takes at most 5.3 bytes a posting.
	maxBitmapSparsity = 32
	// Any other term has partitions, which hold between minPartitionMean rows and twice as many on average.
	minPartitionMean = 32
	// partitionEntrySize covers the end offset and the checksum of a partition.
	partitionEntrySize = 8
	// partitionHeaderSize covers a uint32 with the row count above the 5 bits of the width.
	partitionHeaderSize = 4
	widthBitCount       = 5
	maxDeltaWidth       = 28
)

// postingList locates the rows of a term with more than maxInlineCount.
type postingList struct {
	offset uint64
	// shift is 0 for a bitmap. Otherwise partition i holds the rows r with r >> shift == i.
	shift uint32
}

func newPostingList(offset uint64, count int, rowCount uint32) postingList {
	if count*maxBitmapSparsity >= int(rowCount) {
		return postingList{offset: offset}
	}
	return postingList{offset, getBitCount(uint64(rowCount) * minPartitionMean / uint64(count))}
}

func (l postingList) isBitmap() bool { return l.shift == 0 }

func (l postingList) getFirstWordIndex() int { return int(l.offset / wordSize) }

// getChecksumSeed depends on the location, so that a checksum also verifies the directory entries that have led to the partition.
func (l postingList) getChecksumSeed(partition uint32) uint32 {
	return uint32(l.offset) + partition*partitionEntrySize
}

func computePartitionChecksum(seed uint32, encoded []byte) uint32 {
	if len(encoded) == 0 {
		return seed | 1<<31
	}
	return crc32.Update(seed, checksumTable, encoded)
}

// encodePartitions overwrites buffer with the directory and the partitions of rows, which ascend.
func encodePartitions(buffer []byte, list postingList, rows []uint32, rowCount uint32) []byte {
	partitionCount := (rowCount-1)>>list.shift + 1
	buffer = slices.Grow(buffer[:0], int(partitionCount)*partitionEntrySize)[:partitionCount*partitionEntrySize]
	for partition := range partitionCount {
		count, previous, allDeltas := 0, partition<<list.shift, uint32(0)
		for ; count < len(rows) && rows[count]>>list.shift == partition; count++ {
			allDeltas, previous = allDeltas|(rows[count]-previous), rows[count]
		}
		start := len(buffer)
		if count > 0 {
			buffer = appendDeltas(buffer, rows[:count], partition<<list.shift, getBitCount(uint64(allDeltas)))
		}
		rows = rows[count:]
		entry := uint64(len(buffer)) | uint64(computePartitionChecksum(list.getChecksumSeed(partition), buffer[start:]))<<32
		binary.LittleEndian.PutUint64(buffer[partition*partitionEntrySize:], entry)
	}
	return buffer
}

func appendDeltas(buffer []byte, rows []uint32, previous, width uint32) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(rows))<<widthBitCount|width)
	end := len(buffer) + (len(rows)*int(width)+7)/8
	var pending uint64
	var pendingBitCount uint32
	for _, row := range rows {
		pending |= uint64(row-previous) << (pendingBitCount % 64)
		if previous, pendingBitCount = row, pendingBitCount+width; pendingBitCount >= 32 {
			buffer, pending, pendingBitCount = binary.LittleEndian.AppendUint32(buffer, uint32(pending)), pending>>32, pendingBitCount-32
		}
	}
	return binary.LittleEndian.AppendUint32(buffer, uint32(pending))[:end]
}

// deltaReader reads the verified deltas of one partition.
type deltaReader struct {
	// data extends past the deltas, so that every load can take 8 bytes.
	data         []byte
	count, width uint32
}

// readBits returns at least 57 bits from bitOffset on, which hold two deltas.
func readBits(data []byte, bitOffset uint32) uint64 {
	return *cast.Pointer[uint64](&data[bitOffset/8]) >> (bitOffset % 8)
}

// partitionBuffers holds the buffers of readPartition for the reads that have no Scratch.
var partitionBuffers = sync.Pool{New: func() any { return new([]byte) }}

// readPartition returns a reader of a copy in *buffer.
func (f *File) readPartition(list postingList, partition uint32, buffer *[]byte) deltaReader {
	entryOffset := list.offset + uint64(partition)*partitionEntrySize
	start := uint64((f.footer.RowCount-1)>>list.shift+1) * partitionEntrySize
	if partition > 0 {
		start = uint64(binary.LittleEndian.Uint32(f.data[entryOffset-partitionEntrySize:]))
	}
	entry := binary.LittleEndian.Uint64(f.data[entryOffset:])
	mapped, seed, checksum := f.getRange(list.offset+start, list.offset+uint64(uint32(entry))), list.getChecksumSeed(partition), uint32(entry>>32)
	if len(mapped) == 0 && checksum == computePartitionChecksum(seed, nil) {
		return deltaReader{}
	}
	encoded := f.copyVerified(buffer, mapped, seed, checksum)
	if len(encoded) < partitionHeaderSize {
		f.abortRead()
	}
	header := binary.LittleEndian.Uint32(encoded)
	r := deltaReader{encoded[partitionHeaderSize : len(encoded)+wordSize], header >> widthBitCount, header % (1 << widthBitCount)}
	if r.width == 0 || r.width > maxDeltaWidth || int(r.count)*int(r.width) > 8*len(encoded) {
		f.abortRead()
	}
	return r
}

func (f *File) appendPartitionRows(rows []uint32, list postingList, partition uint32, buffer *[]byte) []uint32 {
	deltas := f.readPartition(list, partition, buffer)
	rows = slices.Grow(rows, int(deltas.count)+1)
	decodeDeltas(cast.Slice[[2]uint32](rows[len(rows):][:deltas.count+1]), deltas.data, deltas.width, partition<<list.shift)
	return rows[:len(rows)+int(deltas.count)]
}

func decodeDeltas(pairs [][2]uint32, data []byte, width, row uint32) {
	mask, bitOffset := uint32(1)<<(width%32)-1, uint32(0)
	for index := range pairs {
		packed := readBits(data, bitOffset)
		first := row + uint32(packed)&mask
		row, bitOffset = first+uint32(packed>>(width%32))&mask, bitOffset+2*width
		pairs[index][0], pairs[index][1] = first, row
	}
}

// appendListRows appends the rows of list in [start, end), in ascending order.
func (f *File) appendListRows(rows []uint32, list postingList, start, end uint32) []uint32 {
	if list.isBitmap() {
		return f.appendBitmapRows(rows, start, end, list.getFirstWordIndex())
	}
	previousCount, buffer := len(rows), partitionBuffers.Get().(*[]byte)
	defer partitionBuffers.Put(buffer)
	for partition := start >> list.shift; partition<<list.shift < end; partition++ {
		rows = f.appendPartitionRows(rows, list, partition, buffer)
	}
	return clipAppendedRows(rows, previousCount, start, end)
}

// appendBitmapRows appends the rows in [start, end) that the bitmap at firstWordIndex and those at otherWordIndexes all have.
func (f *File) appendBitmapRows(rows []uint32, start, end uint32, firstWordIndex int, otherWordIndexes ...int) []uint32 {
	previousCount := len(rows)
	var mismatches uint64
	for wordOffset := start / wordDataBitCount; wordOffset*wordDataBitCount < end; wordOffset++ {
		data, mismatch := readWord(f.words, firstWordIndex+int(wordOffset))
		for _, otherWordIndex := range otherWordIndexes {
			otherData, otherMismatch := readWord(f.words, otherWordIndex+int(wordOffset))
			data, mismatch = data&otherData, mismatch|otherMismatch
		}
		if mismatches |= mismatch; data != 0 {
			rows = appendBitIndexes(rows, data, wordOffset*wordDataBitCount)
		}
	}
	f.checkMismatch(mismatches)
	return clipAppendedRows(rows, previousCount, start, end)
}

// appendBitIndexes appends base plus the index of each bit of data. It writes eight at a time, because the end of a loop over
// single bits would be mispredicted for most words.
func appendBitIndexes(rows []uint32, data uint64, base uint32) []uint32 {
	end := len(rows) + bits.OnesCount64(data)
	rows = slices.Grow(rows, wordDataBitCount)
	for output := rows[len(rows):cap(rows)]; data != 0; output = output[8:] {
		group := (*[8]uint32)(output)
		takeBit := func() (row uint32) {
			row, data = base+uint32(bits.TrailingZeros64(data)), data&(data-1)
			return row
		}
		group[0], group[1], group[2], group[3] = takeBit(), takeBit(), takeBit(), takeBit()
		group[4], group[5], group[6], group[7] = takeBit(), takeBit(), takeBit(), takeBit()
	}
	return rows[:end]
}

// clipAppendedRows removes the rows outside [start, end) from rows[previousCount:], which ascend.
func clipAppendedRows(rows []uint32, previousCount int, start, end uint32) []uint32 {
	for len(rows) > previousCount && rows[len(rows)-1] >= end {
		rows = rows[:len(rows)-1]
	}
	firstKept := previousCount
	for firstKept < len(rows) && rows[firstKept] < start {
		firstKept++
	}
	if firstKept == previousCount {
		return rows
	}
	return append(rows[:previousCount], rows[firstKept:]...)
}

func (f *File) containsListRow(list postingList, row uint32, buffer *[]byte) bool {
	if list.isBitmap() {
		bit, mismatch := readBit(f.words, list.getFirstWordIndex(), row)
		f.checkMismatch(mismatch)
		return bit != 0
	}
	deltas, current := f.readPartition(list, row>>list.shift, buffer), row>>list.shift<<list.shift
	for bitOffset := uint32(0); bitOffset < deltas.count*deltas.width; bitOffset += deltas.width {
		if current += uint32(readBits(deltas.data, bitOffset)) & (1<<(deltas.width%32) - 1); current >= row {
			return current == row
		}
	}
	return false
}

// markListRows sets marks[i] to 1 if list has rows[i]. rows ascend, so it decodes no partition twice.
func (f *File) markListRows(list postingList, rows []uint32, marks []uint8, scratch *Scratch) {
	if list.isBitmap() {
		var mismatches uint64
		for index, row := range rows {
			bit, mismatch := readBit(f.words, list.getFirstWordIndex(), row)
			marks[index], mismatches = marks[index]|uint8(bit), mismatches|mismatch
		}
		f.checkMismatch(mismatches)
		return
	}
	for len(rows) > 0 {
		partition, count := rows[0]>>list.shift, 1
		for count < len(rows) && rows[count]>>list.shift == partition {
			count++
		}
		if count == 1 {
			marks[0] |= convertBool(f.containsListRow(list, rows[0], &scratch.partitionBuffer))
		} else if scratch.partitionRows = f.appendPartitionRows(scratch.partitionRows[:0], list, partition, &scratch.partitionBuffer); list.shift > probeTableBitCount {
			markSortedRows(scratch.partitionRows, rows[:count], marks)
		} else {
			scratch.markNearbyRows(scratch.partitionRows, rows[:count], marks)
		}
		rows, marks = rows[count:], marks[count:]
	}
}

// markNearbyRows is markSortedRows for rows that differ only in their lowest probeTableBitCount bits. A table avoids the mispredicted
// branches of a merge. Its cells hold the number of the call that wrote them, so it is rarely cleared.
func (s *Scratch) markNearbyRows(members, rows []uint32, marks []uint8) {
	if s.probeNumber++; s.probeNumber == 0 {
		clear(s.probeTable[:])
		s.probeNumber++
	}
	number := s.probeNumber
	for _, row := range members {
		s.probeTable[row%(1<<probeTableBitCount)] = number
	}
	for index, row := range rows {
		marks[index] |= convertBool(s.probeTable[row%(1<<probeTableBitCount)] == number)
	}
}

// markSortedRows sets marks[i] to 1 if members has rows[i]. Both ascend.
func markSortedRows(members, rows []uint32, marks []uint8) {
	for index := 0; index < len(rows) && len(members) > 0; index++ {
		end := 1
		for end < len(members) && members[end-1] < rows[index] {
			end *= 2
		}
		skippedCount, isFound := slices.BinarySearch(members[:min(end, len(members))], rows[index])
		members, marks[index] = members[skippedCount:], marks[index]|convertBool(isFound)
	}
}

func convertBool(value bool) uint8 {
	if value {
		return 1
	}
	return 0
}
