package termfile

import "math/bits"

// RowSet is a set of the row numbers of one file.
type RowSet struct {
	// words has the layout of the file's bitmaps.
	words []uint64
	// earlierCounts[i] is the number of rows in the words before i. It is empty until the first count.
	earlierCounts []uint32
}

// NewRowSet returns an empty set.
func (f *File) NewRowSet() *RowSet {
	return &RowSet{words: make([]uint64, (f.footer.RowCount+wordDataBitCount-1)/wordDataBitCount)}
}

// AddRow takes a row number of the file. It must precede all counts.
func (s *RowSet) AddRow(row uint32) { s.words[row/wordDataBitCount] |= 1 << (row % wordDataBitCount) }

// GetSize returns the most bytes that s takes.
func (s *RowSet) GetSize() int { return (8 + 4) * len(s.words) }

// mayIntersect is false only if s has no row in [start, end). A node's files also hold the shards that a read omits.
func (s *RowSet) mayIntersect(start, end uint32) bool {
	if len(s.earlierCounts) == 0 {
		s.earlierCounts = make([]uint32, len(s.words)+1)
		for index, word := range s.words {
			s.earlierCounts[index+1] = s.earlierCounts[index] + uint32(bits.OnesCount64(word))
		}
	}
	return s.earlierCounts[start/wordDataBitCount] < s.earlierCounts[min(int((end-1)/wordDataBitCount+1), len(s.words))]
}

// GetRowCount returns the number of rows with the current term.
func (c *Cursor) GetRowCount() int { return c.count }

func (s *RowSet) countMembers(rows []uint32) (count int) {
	words := s.words
	for _, row := range rows {
		count += int(words[row/wordDataBitCount] >> (row % wordDataBitCount % 64) & 1)
	}
	return count
}

// CountRowsIn returns how many rows of set have the current term. isExact is false if it has stopped, because they are fewer than minCount.
func (c *Cursor) CountRowsIn(set *RowSet, minCount int, scratch *Scratch) (count int, isExact bool) {
	f, list := c.file, c.getList()
	switch {
	case c.count <= maxInlineCount:
		scratch.partitionRows = c.AppendRows(scratch.partitionRows[:0])
		count = set.countMembers(scratch.partitionRows)
	case list.isBitmap():
		var mismatches uint64
		for index, members := range set.words {
			data, mismatch := readWord(f.words, list.getFirstWordIndex()+index)
			count, mismatches = count+bits.OnesCount64(data&members), mismatches|mismatch
		}
		f.checkMismatch(mismatches)
	default:
		for partition, remainingCount := uint32(0), c.count; partition<<list.shift < f.footer.RowCount; partition++ {
			if count+remainingCount < minCount {
				return count, false
			} else if !set.mayIntersect(partition<<list.shift, (partition+1)<<list.shift) {
				continue
			}
			scratch.partitionRows = f.appendPartitionRows(scratch.partitionRows[:0], list, partition, &scratch.partitionBuffer)
			count, remainingCount = count+set.countMembers(scratch.partitionRows), remainingCount-len(scratch.partitionRows)
		}
	}
	return count, true
}

// Seek moves c to the first term of f that is at least bound, and reuses its buffers.
func (c *Cursor) Seek(f *File, bound string) { c.reset(f, bound) }
