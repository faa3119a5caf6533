package replica

import (
	"errors"
	"fmt"
	"hash/crc32"
)

// checksumRowCount trades 4 bytes of heap per checksum against the bytes read to verify one row (journal/cache-scrub.md).
const checksumRowCount = 8

// ErrDamaged means that a mapped file has changed since it was verified.
var ErrDamaged = errors.New("a mapped file is damaged")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// rowChecksums protects the rows of a sealed batch or spilled chunk, whose pages can be evicted and read back changed.
type rowChecksums struct {
	rowCount int
	// values[i] covers checksumRowCount rows from row i*checksumRowCount.
	values []uint32
}

func computeRowChecksums(fields rowFields, rowCount int) *rowChecksums {
	c := &rowChecksums{rowCount: rowCount, values: make([]uint32, (rowCount+checksumRowCount-1)/checksumRowCount)}
	for index := range c.values {
		c.values[index] = c.computeValue(fields, index)
	}
	return c
}

func (c *rowChecksums) computeValue(fields rowFields, index int) uint32 {
	start := index * checksumRowCount
	return fields.ChecksumRows(checksumTable, start, min(start+checksumRowCount, c.rowCount))
}

// RowVerifier checks rows for the duration of one read. It skips a row whose checksum was the last that it checked.
// The zero value is ready for use.
type RowVerifier struct {
	lastChecksum *uint32
}

// VerifyRow returns ErrDamaged, after calling Config.ReportDamage, if the row's stored bytes have changed.
func (v *RowVerifier) VerifyRow(rows *SourceRows, row int) error {
	return v.verifyPartRow(rows.part, row, rows.view.reportDamage)
}

// VerifyPosition is VerifyRow for a position that is live in view.
func (v *RowVerifier) VerifyPosition(view View, position uint64) error {
	return v.verifyPosition(view.layout, position, view.reportDamage)
}

func (v *RowVerifier) verifyPosition(l *layout, position uint64, reportDamage func(error)) error {
	p, row, isStored := l.locateRow(position)
	if isStored {
		return v.verifyPartRow(p, row, reportDamage)
	}
	err := fmt.Errorf("%w: live position %d is absent from its segment", ErrDamaged, position)
	reportDamage(err)
	return err
}

func (v *RowVerifier) verifyPartRow(p *part, row int, reportDamage func(error)) error {
	if p.checksums == nil {
		return nil
	}
	index := row / checksumRowCount
	expected := &p.checksums.values[index]
	if expected == v.lastChecksum {
		return nil
	}
	if actual := p.checksums.computeValue(p.fields, index); actual != *expected {
		err := fmt.Errorf("%w: row %d after position %d has checksum %08x, expected %08x", ErrDamaged, row-p.startRow, p.firstPosition, actual, *expected)
		reportDamage(err)
		return err
	}
	v.lastChecksum = expected
	return nil
}
