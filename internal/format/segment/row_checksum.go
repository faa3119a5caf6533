package segment

import (
	"hash/crc32"

	"github.com/apache/arrow-go/v18/arrow"
)

// ChecksumFields returns a checksum of every byte that describes the rows, except for their vectors. It accepts corrupt offsets.
func (b *Batch) ChecksumFields(table *crc32.Table) uint32 {
	checksum := crc32.Checksum(b.deleted[:(b.RowCount()+7)/8], table)
	for _, data := range b.AppendFieldRanges(nil, 0, b.RowCount()) {
		checksum = crc32.Update(checksum, table, data)
	}
	return checksum
}

// AppendFieldRanges appends the memory of the positions, versions, keys and attributes of the rows [start, end). It accepts corrupt offsets.
func (b *Batch) AppendFieldRanges(ranges [][]byte, start, end int) [][]byte {
	ranges = append(ranges, arrow.GetBytes(b.Positions[start:end]))
	if len(b.versions) > 0 {
		ranges = append(ranges, arrow.GetBytes(b.versions[start:end]))
	}
	for _, column := range [...]*binaryColumn{&b.keys, &b.attributes} {
		ranges = append(ranges, arrow.GetBytes(column.offsets[start:end+1]))
		if first, last := int(column.offsets[start]), int(column.offsets[end]); 0 <= first && first <= last && last <= len(column.data) {
			ranges = append(ranges, column.data[first:last])
		}
	}
	return ranges
}

// PrefetchRow loads a byte of the row's version, key and attributes, and returns their meaningless sum.
// It accepts corrupt offsets.
func (b *Batch) PrefetchRow(row int) byte {
	return byte(b.GetVersion(row)) + b.keys.loadFirstByte(row) + b.attributes.loadFirstByte(row)
}

func (c *binaryColumn) loadFirstByte(row int) byte {
	if offset := uint(c.offsets[row]); offset < uint(len(c.data)) {
		return c.data[offset]
	}
	return 0
}
