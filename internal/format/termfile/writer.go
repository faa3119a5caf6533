package termfile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// Writer streams a file. Call AddRun for all runs, then AddTerm for all terms, and then Finish.
type Writer struct {
	output io.Writer
	err    error
	offset uint64
	footer footer

	runs []byte
	// presence has the data of the words of the bitmap of the indexed rows.
	presence []uint64
	// ordinals is indexed by row number. It is nil unless hasOrdinals is set.
	hasOrdinals bool
	ordinals    []uint32
	// rowLengths and frequenciesByRow are indexed by row number, and nil unless hasWords is set. The second is a buffer.
	hasWords         bool
	rowLengths       []uint16
	frequenciesByRow []uint8

	// entries holds those of the current block, which follow the term separator and have firstOrdinal.
	entries, separator, lastTerm []byte
	firstOrdinal                 uint32
	earlierPostingCount          uint64
	blockOffsets                 []uint64
	separatorOffsets             []uint32
	separators                   []byte

	buffer     []byte
	words      []uint64
	sortedRows []uint32
}

// NewWriter returns a writer that makes many small writes to output. isSingleValued promises that no row has two terms, and adds
// each row's term ordinal to the file.
func NewWriter(output io.Writer, isSingleValued bool) *Writer {
	w := &Writer{output: output, hasOrdinals: isSingleValued, footer: footer{Magic: magic, Version: formatVersion}, firstOrdinal: 1}
	// The header keeps offset 0 free to mean an absent section.
	w.writeBytes(binary.LittleEndian.AppendUint64(nil, formatVersion<<32|magic))
	return w
}

func (w *Writer) writeBytes(data []byte) {
	if w.err == nil {
		_, w.err = w.output.Write(data)
	}
	w.offset, w.footer.BodyChecksum = w.offset+uint64(len(data)), crc32.Update(w.footer.BodyChecksum, checksumTable, data)
}

// alignToWord returns the index of the next word.
func (w *Writer) alignToWord() int {
	w.writeBytes(make([]byte, wordSize)[:-w.offset%wordSize])
	return int(w.offset / wordSize)
}

// writeWords adds the checks to words, writes them and returns their offset.
func (w *Writer) writeWords(words []uint64) uint64 {
	firstWordIndex := w.alignToWord()
	for index, data := range words {
		words[index] |= computeCheck(data, firstWordIndex+index) &^ wordDataMask
	}
	w.writeBytes(cast.Slice[byte](words))
	return uint64(firstWordIndex) * wordSize
}

func (w *Writer) resetWords(wordCount int) []uint64 {
	w.words = slices.Grow(w.words[:0], wordCount)[:wordCount]
	clear(w.words)
	return w.words
}

// writeArray writes a packed array, whose values it takes from getValue in ascending order.
func (w *Writer) writeArray(width uint32, valueCount int, getValue func(index int) uint64) (offset uint64) {
	array := newPackedArray(0, width)
	words := w.resetWords(array.getWordCount(valueCount))
	for index := range valueCount {
		wordOffset, shift := array.locateValue(uint32(index))
		words[wordOffset] |= getValue(index) << (shift % 64)
	}
	return w.writeWords(words)
}

// AddRun adds the positions in (start, end] of a shard, which follow those of the earlier runs. positions ascend, and are the rows
// that the file indexes. It appends their row numbers to rows.
func (w *Writer) AddRun(shardIndex uint32, start, end uint64, positions []uint64, rows []uint32) []uint32 {
	run := Run{ShardIndex: shardIndex, FirstRow: w.footer.RowCount, RowCount: uint32(len(positions)), Start: start, End: end}
	if end-start <= 2*uint64(len(positions)) {
		run.RowCount = uint32(end - start)
	} else {
		w.writeSparseRun(&run, positions)
	}
	if w.footer.RowCount += run.RowCount; w.footer.RowCount > MaxRowCount {
		panic(fmt.Sprintf("termfile: %d row numbers exceed the limit of %d", w.footer.RowCount, MaxRowCount))
	}
	w.runs, w.footer.RunCount = appendRun(w.runs, &run), w.footer.RunCount+1
	w.footer.IndexedRowCount += uint32(len(positions))
	w.presence = append(w.presence, make([]uint64, w.getBitmapWordCount()-len(w.presence))...)
	for index, position := range positions {
		row := run.FirstRow + uint32(index)
		if run.IsDense() {
			row = run.FirstRow + uint32(position-start-1)
		}
		rows = append(rows, row)
		w.presence[row/wordDataBitCount] |= 1 << (row % wordDataBitCount)
	}
	return rows
}

func (w *Writer) getBitmapWordCount() int {
	return int(w.footer.RowCount+wordDataBitCount-1) / wordDataBitCount
}

func (w *Writer) writeSparseRun(run *Run, positions []uint64) {
	run.sparse = newSparseRun(run, w.alignToWord())
	w.writeArray(run.sparse.offsets.width, len(positions), func(index int) uint64 { return positions[index] - run.Start - 1 })
	earlierCount := 0
	w.writeArray(run.sparse.directory.width, int((run.End-run.Start-1)>>run.sparse.shift)+2, func(bucket int) uint64 {
		for earlierCount < len(positions) && (positions[earlierCount]-run.Start-1)>>run.sparse.shift < uint64(bucket) {
			earlierCount++
		}
		return uint64(earlierCount)
	})
}

// AddTerm adds a term that is above the previous one and not empty. It may sort rows, which are distinct. Without rows it does nothing.
func (w *Writer) AddTerm(term []byte, rows []uint32) {
	if len(rows) == 0 {
		return
	}
	sharedSize := 0
	for sharedSize < len(w.lastTerm) && w.lastTerm[sharedSize] == term[sharedSize] {
		sharedSize++
	}
	if w.footer.TermCount+1-w.firstOrdinal == maxBlockTermCount || len(w.entries) >= maxBlockSize {
		sharedSize++
		w.finishBlock(term[:sharedSize])
	}
	w.lastTerm = append(w.lastTerm[:0], term...)
	w.footer.TermCount, w.footer.PostingCount = w.footer.TermCount+1, w.footer.PostingCount+uint64(len(rows))
	w.entries = binary.AppendUvarint(appendBytes(binary.AppendUvarint(w.entries, uint64(sharedSize)), term[sharedSize:]), uint64(len(rows)))
	if len(rows) > maxInlineCount {
		w.entries = binary.AppendUvarint(w.entries, w.writeList(rows))
	} else {
		w.addInlineRows(rows)
	}
	if w.hasOrdinals {
		ordinals := w.getOrdinals()
		for _, row := range rows {
			ordinals[row] = w.footer.TermCount
		}
	}
}

func (w *Writer) getOrdinals() []uint32 {
	if w.ordinals == nil {
		w.ordinals = make([]uint32, w.footer.RowCount)
	}
	return w.ordinals
}

func (w *Writer) addInlineRows(rows []uint32) {
	if len(rows) > 1 {
		slices.Sort(rows)
	}
	w.buffer = w.buffer[:0]
	var previous uint32
	for _, row := range rows {
		w.buffer, previous = binary.AppendUvarint(w.buffer, uint64(row-previous)), row
	}
	w.entries = appendBytes(w.entries, w.buffer)
}

func (w *Writer) writeList(rows []uint32) (offset uint64) {
	list := newPostingList(w.offset, len(rows), w.footer.RowCount)
	if list.isBitmap() {
		words := w.resetWords(w.getBitmapWordCount())
		for _, row := range rows {
			words[row/wordDataBitCount] |= 1 << (row % wordDataBitCount)
		}
		return w.writeWords(words)
	}
	sortRows(rows, &w.sortedRows)
	w.buffer = encodePartitions(w.buffer, list, rows, w.footer.RowCount)
	w.writeBytes(w.buffer)
	return list.offset
}

// finishBlock takes the separator of the next block, or nil.
func (w *Writer) finishBlock(endSeparator []byte) {
	block := appendIntegers(append(w.buffer[:0], make([]byte, blockHeaderSize)...), uint64(w.firstOrdinal), w.earlierPostingCount)
	block = append(appendBytes(appendBytes(block, w.separator), endSeparator), w.entries...)
	binary.LittleEndian.PutUint32(block, crc32.Update(w.footer.BlockCount, checksumTable, block[blockHeaderSize:]))
	binary.LittleEndian.PutUint32(block[crc32.Size:], uint32(len(block)-blockHeaderSize))
	w.blockOffsets, w.separatorOffsets = append(w.blockOffsets, w.offset), append(w.separatorOffsets, uint32(len(w.separators)))
	w.separators = append(w.separators, w.separator...)
	w.writeBytes(block)
	w.buffer, w.entries, w.separator = block, w.entries[:0], append(w.separator[:0], endSeparator...)
	w.footer.BlockCount, w.firstOrdinal, w.earlierPostingCount = w.footer.BlockCount+1, w.footer.TermCount+1, w.footer.PostingCount
}

// GetError returns the first error of the output so far.
func (w *Writer) GetError() error { return w.err }

// Finish writes the rest of the file, and returns the first error of the output.
func (w *Writer) Finish() error {
	if len(w.entries) > 0 {
		w.finishBlock(nil)
	}
	w.footer.PresenceOffset = w.writeWords(w.presence)
	if w.hasOrdinals {
		ordinals := w.getOrdinals()
		w.footer.OrdinalsOffset = w.writeArray(getBitCount(uint64(w.footer.TermCount)), len(ordinals), func(row int) uint64 { return uint64(ordinals[row]) })
	}
	if w.hasWords {
		w.writeRowLengths()
	}
	w.footer.BlockIndexOffset = w.offset
	w.blockOffsets, w.separatorOffsets = append(w.blockOffsets, 0), append(w.separatorOffsets, uint32(len(w.separators)))
	entries := w.buffer[:0]
	for index, offset := range w.blockOffsets {
		entries = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(entries, offset), uint32(len(w.blockOffsets)*blockEntrySize)+w.separatorOffsets[index])
	}
	w.writeBytes(append(entries, w.separators...))
	w.footer.RunsOffset = w.offset
	tail, _ := binary.Append(w.runs, binary.LittleEndian, &w.footer) // It fails only for a type without a fixed size.
	checkedSize := len(tail) - crc32.Size
	w.writeBytes(binary.LittleEndian.AppendUint32(tail[:checkedSize], crc32.Checksum(tail[:checkedSize], checksumTable)))
	return w.err
}
