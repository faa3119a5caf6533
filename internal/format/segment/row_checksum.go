package segment

import (
	"hash/crc32"

	"github.com/apache/arrow-go/v18/arrow"
)

// ChecksumRows returns a checksum of every byte that describes the rows [start, end), except for their
// vectors. It accepts corrupt offsets.
func (b *Batch) ChecksumRows(table *crc32.Table, start, end int) (checksum uint32) {
	checksum = crc32.Checksum(arrow.GetBytes(b.Positions[start:end]), table)
	checksum = crc32.Update(checksum, table, b.deleted[start/8:(end+7)/8])
	if len(b.versions) > 0 {
		checksum = crc32.Update(checksum, table, arrow.GetBytes(b.versions[start:end]))
	}
	for _, column := range [...]*binaryColumn{&b.keys, &b.attributes} {
		checksum = crc32.Update(checksum, table, arrow.GetBytes(column.offsets[start:end+1]))
		if first, last := int(column.offsets[start]), int(column.offsets[end]); 0 <= first && first <= last && last <= len(column.data) {
			checksum = crc32.Update(checksum, table, column.data[first:last])
		}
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

// PrefetchRow loads a byte of the row from each column that ChecksumRows reads, and returns their meaningless sum.
// It accepts corrupt offsets.
func (b *Batch) PrefetchRow(row int) byte {
	return byte(b.Positions[row]+b.GetVersion(row)) + b.deleted[row/8] + b.keys.loadFirstByte(row) + b.attributes.loadFirstByte(row)
}

func (c *binaryColumn) loadFirstByte(row int) byte {
	if offset := uint(c.offsets[row]); offset < uint(len(c.data)) {
		return c.data[offset]
	}
	return 0
}
