package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// checksumRowCount trades 4 bytes of heap per checksum against the bytes read to verify one row (journal/cache-scrub.md).
const checksumRowCount = 8

// PrefetchRowCount is the number of scattered rows whose cache misses a verification overlaps.
const PrefetchRowCount = 32

// ErrCorrupt means that a mapped file has changed since it was verified.
var ErrCorrupt = errors.New("a mapped file is corrupt")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// rowChecksums protects the rows of a sealed batch or spilled chunk, whose pages can be evicted and read back changed.
type rowChecksums struct {
	rowCount int
	// values[i] covers checksumRowCount rows from row i*checksumRowCount, except for their vectors.
	values []uint32
	// positionValues[i] covers the positions of panel i, so that a scan can exclude rows by position without reading their attributes.
	positionValues []uint32
	// vectorValues is the output of encodeVectorChecksums. It may be mapped too, since corruption of it is also a mismatch.
	vectorValues []byte
}

// getVectorChecksumsSize is a multiple of vectorAlignment, so that any codes after the checksums stay aligned.
func getVectorChecksumsSize(rowCount int) int {
	return (rowCount*crc32.Size + vectorAlignment - 1) &^ (vectorAlignment - 1)
}

// encodeVectorChecksums returns a checksum per vector, so that verifying one reads no other row's vector.
func encodeVectorChecksums(fields rowFields, vectors []byte, vectorSize int) []byte {
	rowCount := len(vectors) / vectorSize
	encoded := make([]byte, 0, getVectorChecksumsSize(rowCount))
	for row := range rowCount {
		encoded = binary.LittleEndian.AppendUint32(encoded, computeVectorChecksum(fields.getPosition(row), vectors[row*vectorSize:][:vectorSize]))
	}
	return encoded[:cap(encoded)]
}

// computeVectorChecksum includes the position, which locates a candidate's vector and decides its visibility.
func computeVectorChecksum(position uint64, stored []byte) uint32 {
	return vector.ComputeChecksum(uint32(position^position>>32), stored)
}

func computeRowChecksums(fields rowFields, rowCount int, vectorValues []byte) *rowChecksums {
	c := &rowChecksums{
		rowCount: rowCount, values: make([]uint32, (rowCount+checksumRowCount-1)/checksumRowCount),
		positionValues: make([]uint32, (rowCount+vector.PanelRowCount-1)/vector.PanelRowCount), vectorValues: vectorValues,
	}
	var positions [vector.PanelRowCount]uint64
	for panel := range c.positionValues {
		c.positionValues[panel] = readPanelPositions(fields, panel*vector.PanelRowCount, rowCount, &positions)
	}
	for index := range c.values {
		c.values[index] = c.computeValue(fields, index)
	}
	return c
}

// readPanelPositions returns the checksum of the positions that it reads: those of the panel at firstRow, up to endRow.
func readPanelPositions(fields rowFields, firstRow, endRow int, positions *[vector.PanelRowCount]uint64) uint32 {
	// Any odd multiplier makes each step a bijection.
	const multiplier = 0x9e3779b97f4a7c15
	var hash uint64
	for index := range min(endRow-firstRow, len(positions)) {
		positions[index] = fields.getPosition(firstRow + index)
		hash = (hash ^ positions[index]) * multiplier
	}
	return uint32(hash>>32) ^ uint32(hash)
}

// ReadPanelPositions sets the positions of the rows of the panel at firstRow. View.GetCorruption returns the error if they have changed.
func (s *SourceRows) ReadPanelPositions(firstRow int, positions *[vector.PanelRowCount]uint64) {
	checksums := s.part.checksums
	if checksums == nil {
		readPanelPositions(s.part.fields, firstRow, s.endRow, positions)
	} else if actual, expected := readPanelPositions(s.part.fields, firstRow, checksums.rowCount, positions), checksums.positionValues[firstRow/vector.PanelRowCount]; actual != expected {
		_ = s.part.reportMismatch(firstRow, actual, expected, s.view.reportCorruption)
	}
}

func (c *rowChecksums) computeValue(fields rowFields, index int) uint32 {
	start := index * checksumRowCount
	return fields.ChecksumRows(checksumTable, start, min(start+checksumRowCount, c.rowCount))
}

// RowVerifier checks rows for the duration of one read. It does not check a block of fields twice in succession.
// The zero value is ready for use.
type RowVerifier struct {
	lastChecksum *uint32
	// prefetchSink keeps the compiler from removing the loads that only prefetch.
	prefetchSink byte
}

// VerifyRow returns ErrCorrupt, after calling Config.ReportCorruption, if the row's stored bytes have changed.
func (v *RowVerifier) VerifyRow(row StoredRow) error {
	return v.verifyPartRow(row.part, row.row, row.view.reportCorruption)
}

// VerifyFields is VerifyRow for the position, key and attributes only.
func (v *RowVerifier) VerifyFields(row StoredRow) error {
	return v.verifyPartFields(row.part, row.row, row.view.reportCorruption)
}

// VerifyVector is VerifyRow for the position and vector only.
func (v *RowVerifier) VerifyVector(row StoredRow) error {
	return row.part.verifyVector(row.row, row.view.reportCorruption)
}

// VerifyVectors is VerifyVector for scattered rows whose vectors and positions are in the CPU cache. View.GetCorruption returns the error.
func (v *RowVerifier) VerifyVectors(rows []StoredRow) {
	for _, row := range rows {
		if checksums := row.part.checksums; checksums != nil {
			v.prefetchSink += checksums.vectorValues[row.row*crc32.Size]
		}
	}
	for _, row := range rows {
		_ = v.VerifyVector(row)
	}
}

// VerifyVectors implements vector.Verifier. Its first loop lets the CPU overlap the cache misses of the checksums and positions.
func (s *SourceRows) VerifyVectors(rows []int) {
	var sum byte
	for _, row := range rows {
		sum += s.part.prefetchVectorChecksum(row)
	}
	runtime.KeepAlive(sum)
	for _, row := range rows {
		_ = s.part.verifyVector(row, s.view.reportCorruption)
	}
}

func (p *part) prefetchVectorChecksum(row int) byte {
	if p.checksums == nil {
		return 0
	}
	return p.checksums.vectorValues[row*crc32.Size] + byte(p.getPosition(row))
}

// ReportCorruptCodes implements vector.Verifier.
func (s *SourceRows) ReportCorruptCodes(row int) {
	s.view.reportCorruption(fmt.Errorf("%w: the codes of row %d after position %d fail their checksum", ErrCorrupt, row-s.part.startRow, s.part.firstPosition))
}

// VerifyHits is VerifyFields for every hit, whose vector was verified with its distance. The rows are scattered and each spans
// several pages, so a short loop first loads a group of them, which lets the CPU overlap their cache and TLB misses.
func (v *RowVerifier) VerifyHits(hits []Hit) error {
	for group := range slices.Chunk(hits, PrefetchRowCount) {
		for _, hit := range group {
			v.prefetchSink += hit.PrefetchFields()
		}
		for _, hit := range group {
			if err := v.VerifyFields(hit.StoredRow); err != nil {
				return err
			}
		}
	}
	return nil
}

// VerifyRowFields is VerifyHits for rows.
func (v *RowVerifier) VerifyRowFields(rows []StoredRow) error {
	for group := range slices.Chunk(rows, PrefetchRowCount) {
		PrefetchFields(group)
		for _, row := range group {
			if err := v.VerifyFields(row); err != nil {
				return err
			}
		}
	}
	return nil
}

// AppendLiveRows appends the rows at positions, which must be live in view, and verifies their fields as VerifyHits does.
func (v *RowVerifier) AppendLiveRows(rows []StoredRow, view *View, positions []uint64) ([]StoredRow, error) {
	for group := range slices.Chunk(positions, PrefetchRowCount) {
		for _, position := range group {
			p, row, isStored := view.layout.locateRow(position)
			if !isStored {
				return nil, v.VerifyPosition(*view, position)
			}
			rows = append(rows, StoredRow{p, view, row})
		}
		if err := v.VerifyRowFields(rows[len(rows)-len(group):]); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// VerifyPosition is VerifyRow for a position that is live in view.
func (v *RowVerifier) VerifyPosition(view View, position uint64) error {
	return v.verifyPosition(view.layout, position, view.reportCorruption)
}

func (v *RowVerifier) verifyPosition(l *layout, position uint64, reportCorruption func(error)) error {
	p, row, isStored := l.locateRow(position)
	if isStored {
		return v.verifyPartRow(p, row, reportCorruption)
	}
	err := fmt.Errorf("%w: live position %d is absent from its segment", ErrCorrupt, position)
	reportCorruption(err)
	return err
}

func (v *RowVerifier) verifyPartRow(p *part, row int, reportCorruption func(error)) error {
	if err := p.verifyVector(row, reportCorruption); err != nil {
		return err
	}
	return v.verifyPartFields(p, row, reportCorruption)
}

func (p *part) verifyVector(row int, reportCorruption func(error)) error {
	if p.checksums == nil {
		return nil
	}
	actual := computeVectorChecksum(p.getPosition(row), p.block.GetStoredVector(row))
	if expected := binary.LittleEndian.Uint32(p.checksums.vectorValues[row*crc32.Size:]); actual != expected {
		return p.reportMismatch(row, actual, expected, reportCorruption)
	}
	return nil
}

func (v *RowVerifier) verifyPartFields(p *part, row int, reportCorruption func(error)) error {
	if p.checksums == nil {
		return nil
	}
	if expected := &p.checksums.values[row/checksumRowCount]; expected != v.lastChecksum {
		if actual := p.checksums.computeValue(p.fields, row/checksumRowCount); actual != *expected {
			return p.reportMismatch(row, actual, *expected, reportCorruption)
		}
		v.lastChecksum = expected
	}
	return nil
}

func (p *part) reportMismatch(row int, actual, expected uint32, reportCorruption func(error)) error {
	err := fmt.Errorf("%w: row %d after position %d has checksum %08x, expected %08x", ErrCorrupt, row-p.startRow, p.firstPosition, actual, expected)
	reportCorruption(err)
	return err
}

// verifyLowerBound reports corruption unless row is the first at or after position. That is true if it and its
// predecessor are intact and enclose position, whichever other positions the search for it has read.
func (v *RowVerifier) verifyLowerBound(p *part, row int, position uint64, reportCorruption func(error)) {
	if p.checksums == nil {
		return
	}
	for neighbor := max(row-1, 0); neighbor < min(row+1, p.checksums.rowCount); neighbor++ {
		if v.verifyPartFields(p, neighbor, reportCorruption) == nil && (p.getPosition(neighbor) < position) != (neighbor < row) {
			reportCorruption(fmt.Errorf("%w: the positions around %d are out of order", ErrCorrupt, position))
		}
	}
}

// verifyCheckpointRows verifies the positions that determined which rows of the first chunk are sealed.
// Corruption of one in a spill file would otherwise repeat or hide intact rows.
func (l *layout) verifyCheckpointRows(reportCorruption func(error)) {
	if len(l.chunks) > 0 {
		p := &l.parts[len(l.parts)-len(l.chunks)]
		_ = guardReplicaRead(reportCorruption, func() { // The report is the only handling.
			new(RowVerifier).verifyLowerBound(p, p.startRow, p.firstPosition, reportCorruption)
		})
	}
}
