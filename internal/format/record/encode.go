package record

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// EncodedSize returns the unpacked size of a record that holds only w. Each further write adds less than its own EncodedSize.
func (w *Write) EncodedSize() int {
	size := headerSize + writeHeaderSize + w.getExtensionSize()
	for index := range w.Rows {
		row := &w.Rows[index]
		size += rowHeaderSize + len(row.Key) + len(row.Attributes) + len(row.Vector)
		if row.Version != 0 {
			size += versionSize
		}
	}
	return size
}

// Append encodes writes as one record at the end of buffer. It panics on a row that the format
// cannot hold, because the gateway has validated every row.
func (f Format) Append(buffer []byte, writes []Write) []byte {
	size, rowCount := 0, 0
	for index := range writes {
		size += writes[index].EncodedSize()
		rowCount += len(writes[index].Rows)
	}
	buffer = slices.Grow(buffer, size)
	start := len(buffer)
	buffer = append(buffer, 0, 0) // appendVectors sets the version.
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(f.Dimension))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(writes)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(rowCount))
	for index := range writes {
		buffer = appendWriteHeader(buffer, &writes[index])
	}
	visitRows(writes, func(row *Row) { buffer = appendRowHeader(buffer, f.getVectorSize(), row) })
	visitRows(writes, func(row *Row) { buffer = append(buffer, row.Key...) })
	visitRows(writes, func(row *Row) { buffer = append(buffer, row.Attributes...) })
	visitRows(writes, func(row *Row) {
		if row.Version != 0 {
			buffer = binary.LittleEndian.AppendUint64(buffer, row.Version)
		}
	})
	buffer = f.appendVectors(buffer, start, writes)
	for index := range writes {
		buffer = appendExtension(buffer, &writes[index])
	}
	return buffer
}

func visitRows(writes []Write, visit func(*Row)) {
	for writeIndex := range writes {
		rows := writes[writeIndex].Rows
		for rowIndex := range rows {
			visit(&rows[rowIndex])
		}
	}
}

func appendWriteHeader(buffer []byte, write *Write) []byte {
	buffer = append(buffer, write.Producer[:]...)
	buffer = binary.LittleEndian.AppendUint64(buffer, write.Sequence)
	buffer = binary.LittleEndian.AppendUint64(buffer, write.encodeTag())
	buffer = binary.LittleEndian.AppendUint64(buffer, write.PayloadHash)
	buffer = binary.LittleEndian.AppendUint32(buffer, write.RetryAgeMillis)
	rowCountField := uint32(len(write.Rows))
	if write.hasExtension() {
		rowCountField |= extensionFlag
	}
	return binary.LittleEndian.AppendUint32(buffer, rowCountField)
}

func appendRowHeader(buffer []byte, vectorSize int, row *Row) []byte {
	operation := byte(operationInsert)
	if row.Deleted {
		operation, vectorSize = operationDelete, 0
	}
	if row.Version != 0 {
		operation |= versionFlag
	}
	if len(row.Key) > MaxFieldSize || len(row.Attributes) > MaxFieldSize || len(row.Vector) != vectorSize {
		panic(fmt.Sprintf("record: row has %d key bytes, %d attribute bytes and %d vector bytes (expected %d)",
			len(row.Key), len(row.Attributes), len(row.Vector), vectorSize))
	}
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(row.Key)))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(row.Attributes)))
	return append(buffer, operation)
}

// SelectWrites returns a new record with only the writes at writeIndexes, which must not be empty, and without the
// rows that skips has for their indexes. A log leader uses it to remove duplicates and outdated rows before the proposal.
func (r Record) SelectWrites(writeIndexes []int, skips map[int]RowSkip) Record {
	writes := r.decodeWrites()
	selected := make([]Write, len(writeIndexes))
	for index, writeIndex := range writeIndexes {
		selected[index] = writes[writeIndex]
		if skip, exists := skips[writeIndex]; exists {
			selected[index].Rows, selected[index].Condition = RemoveIndexes(selected[index].Rows, skip.RowIndexes), skip.Condition
		}
	}
	return r.Format().Build(selected)
}

// Build encodes writes, which must not be empty, into a new record.
func (f Format) Build(writes []Write) Record {
	result, err := Decode(f.Append(nil, writes))
	if err != nil {
		panic(err)
	}
	return result
}

func (r Record) decodeWrites() []Write {
	rows := make([]Row, r.RowCount())
	for index, row := range r.Rows() {
		rows[index] = row
	}
	writes := make([]Write, r.WriteCount())
	for index := range writes {
		header, rowCount := r.GetWrite(index)
		writes[index], rows = Write{header, rows[:rowCount], r.GetCondition(index), r.GetParent(index)}, rows[rowCount:]
	}
	return writes
}
