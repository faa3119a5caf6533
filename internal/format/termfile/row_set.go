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

// CountRowsIn returns how many rows of set have the current term.
func (c *Cursor) CountRowsIn(set RowSet, scratch *Scratch) (count int) {
	countMembers := func(rows []uint32) {
		for _, row := range rows {
			count += int(set[row/wordDataBitCount] >> (row % wordDataBitCount) & 1)
		}
	}
	f, list := c.file, c.getList()
	switch {
	case c.count <= maxInlineCount:
		scratch.partitionRows = c.AppendRows(scratch.partitionRows[:0])
		countMembers(scratch.partitionRows)
	case list.isBitmap():
		var mismatches uint64
		for index, members := range set {
			data, mismatch := readWord(f.words, list.getFirstWordIndex()+index)
			count, mismatches = count+bits.OnesCount64(data&members), mismatches|mismatch
		}
		f.checkMismatch(mismatches)
	default:
		for partition := uint32(0); partition<<list.shift < f.footer.RowCount; partition++ {
			scratch.partitionRows = f.appendPartitionRows(scratch.partitionRows[:0], list, partition, &scratch.partitionBuffer)
			countMembers(scratch.partitionRows)
		}
	}
	return count
}

// Seek moves c to the first term of f that is at least bound, and reuses its buffers.
func (c *Cursor) Seek(f *File, bound string) { c.reset(f, bound) }
