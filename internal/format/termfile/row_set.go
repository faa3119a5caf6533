package termfile

import "math/bits"

// RowSet is a set of the row numbers of one file, in the layout of its bitmaps.
type RowSet []uint64

// NewRowSet returns an empty set.
func (f *File) NewRowSet() RowSet {
	return make(RowSet, (f.footer.RowCount+wordDataBitCount-1)/wordDataBitCount)
}

// AddRow takes a row number of the file.
func (s RowSet) AddRow(row uint32) { s[row/wordDataBitCount] |= 1 << (row % wordDataBitCount) }

// GetRowCount returns the number of rows with the current term.
func (c *Cursor) GetRowCount() int { return c.count }

func (s RowSet) countMembers(rows []uint32) (count int) {
	for _, row := range rows {
		count += int(s[row/wordDataBitCount] >> (row % wordDataBitCount % 64) & 1)
	}
	return count
}

// CountRowsIn returns how many rows of set have the current term. isExact is false if it has stopped, because they are fewer than minCount.
func (c *Cursor) CountRowsIn(set RowSet, minCount int, scratch *Scratch) (count int, isExact bool) {
	f, list := c.file, c.getList()
	switch {
	case c.count <= maxInlineCount:
		scratch.partitionRows = c.AppendRows(scratch.partitionRows[:0])
		count = set.countMembers(scratch.partitionRows)
	case list.isBitmap():
		var mismatches uint64
		for index, members := range set {
			data, mismatch := readWord(f.words, list.getFirstWordIndex()+index)
			count, mismatches = count+bits.OnesCount64(data&members), mismatches|mismatch
		}
		f.checkMismatch(mismatches)
	default:
		for partition, remainingCount := uint32(0), c.count; partition<<list.shift < f.footer.RowCount; partition++ {
			if count+remainingCount < minCount {
				return count, false
			}
			scratch.partitionRows = f.appendPartitionRows(scratch.partitionRows[:0], list, partition, &scratch.partitionBuffer)
			count, remainingCount = count+set.countMembers(scratch.partitionRows), remainingCount-len(scratch.partitionRows)
		}
	}
	return count, true
}

// Seek moves c to the first term of f that is at least bound, and reuses its buffers.
func (c *Cursor) Seek(f *File, bound string) { c.reset(f, bound) }
