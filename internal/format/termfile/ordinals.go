package termfile

import "sort"

// GetTermCount returns the highest ordinal.
func (f *File) GetTermCount() uint32 { return f.footer.TermCount }

// ReadOrdinals replaces each of rows with the ordinal of its term. The file must be single-valued. A row that is not indexed has
// ordinal 0. No branch depends on a loaded word, so that the cache misses overlap.
func (f *File) ReadOrdinals(rows []uint32) {
	var mismatches uint64
	words, ordinals, mask, maxOrdinal := f.words, f.ordinals, f.ordinals.getValueMask(), f.footer.TermCount
	for index, row := range rows {
		wordOffset, shift := ordinals.locateValue(row)
		data, mismatch := readWord(words, ordinals.firstWordIndex+int(wordOffset))
		rows[index], mismatches = min(uint32(data>>(shift%64)&mask), maxOrdinal), mismatches|mismatch
	}
	f.checkMismatch(mismatches)
}

// SortOrdinals sorts ordinals or row numbers.
func (s *Scratch) SortOrdinals(ordinals []uint32) { sortRows(ordinals, &s.sortedRows) }

// GetOrdinal returns the ordinal of the current term.
func (c *Cursor) GetOrdinal() uint32 { return c.ordinal }

// GetEarlierPostingCount returns the postings of all terms before the current one, also after the last.
func (c *Cursor) GetEarlierPostingCount() int64 { return int64(c.earlierPostingCount) }

// SeekOrdinal advances to the term with ordinal, which the file must have, and which must not precede the current one.
func (c *Cursor) SeekOrdinal(ordinal uint32) {
	if ordinal-c.ordinal > maxBlockTermCount {
		// No block has more than maxBlockTermCount terms, so the search skips those that must precede ordinal.
		firstBlockIndex := c.blockIndex + (ordinal-c.ordinal)/maxBlockTermCount
		c.seekBlock(firstBlockIndex, func(firstOrdinal, _ uint64) bool { return firstOrdinal > uint64(ordinal) })
	}
	for c.IsValid() && c.ordinal < ordinal {
		c.Advance()
	}
	if !c.IsValid() || c.ordinal != ordinal {
		c.file.abortRead()
	}
}

// NewCursorAtPosting returns a cursor at the term of the posting with index, which must be below GetPostingCount.
func (f *File) NewCursorAtPosting(index int64) *Cursor {
	c := &Cursor{file: f}
	c.seekBlock(0, func(_, earlierPostingCount uint64) bool { return earlierPostingCount > uint64(index) })
	for c.IsValid() && c.earlierPostingCount+uint64(c.count) <= uint64(index) {
		c.Advance()
	}
	return c
}

// seekBlock moves to the first term of the last block from firstIndex on for which isBeyond is false. isBeyond receives
// unverified values, so the caller must check the result.
func (c *Cursor) seekBlock(firstIndex uint32, isBeyond func(firstOrdinal, earlierPostingCount uint64) bool) {
	f := c.file
	isBlockBeyond := func(distance int) bool {
		if int(firstIndex)+distance >= int(f.footer.BlockCount) {
			return true
		}
		offset, _ := f.getBlockEntry(firstIndex + uint32(distance))
		input := decoder{data: f.getRange(offset+blockHeaderSize, f.footer.RunsOffset)}
		return isBeyond(input.readInteger(), input.readInteger())
	}
	end := 1
	for !isBlockBeyond(end) {
		end *= 2
	}
	distance := end/2 + sort.Search(end-end/2-1, func(index int) bool { return isBlockBeyond(end/2 + 1 + index) })
	c.loadBlock(min(firstIndex+uint32(distance), f.footer.BlockCount-1))
	c.Advance()
}
