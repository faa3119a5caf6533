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

// PrefetchRowCount is the number of scattered rows whose cache misses a verification overlaps.
const PrefetchRowCount = 32

// ErrCorrupt means that a mapped file has changed since it was verified.
var ErrCorrupt = errors.New("a mapped file is corrupt")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// The record of a row has three checksums, so that a read verifies only the bytes that it uses (journal/cache-scrub.md).
const (
	vectorChecksumOffset = iota * crc32.Size
	keyChecksumOffset
	attributesChecksumOffset
	checksumRecordSize
)

// rowChecksums protects the rows of a sealed batch or spilled chunk, whose pages can be evicted and read back changed.
type rowChecksums struct {
	rowCount int
	// positionValues[i] covers the positions of panel i, so that a scan can exclude rows by position without reading their keys.
	positionValues []uint32
	// records is the output of encodeChecksumRecords. It may be mapped too, since corruption of it is also a mismatch.
	records []byte
}

// getChecksumRecordsSize is a multiple of vectorAlignment, so that any codes after the records stay aligned.
func getChecksumRecordsSize(rowCount int) int {
	return (rowCount*checksumRecordSize + vectorAlignment - 1) &^ (vectorAlignment - 1)
}

func encodeChecksumRecords(fields rowFields, vectors []byte, vectorSize int) []byte {
	rowCount := len(vectors) / vectorSize
	encoded := make([]byte, 0, getChecksumRecordsSize(rowCount))
	for row := range rowCount {
		position, version, key, attributes := fields.readFields(row)
		encoded = binary.LittleEndian.AppendUint32(encoded, computeVectorChecksum(position, vectors[row*vectorSize:][:vectorSize]))
		encoded = binary.LittleEndian.AppendUint32(encoded, computeKeyChecksum(position, key))
		encoded = binary.LittleEndian.AppendUint32(encoded, computeAttributesChecksum(version, attributes))
	}
	return encoded[:cap(encoded)]
}

// mixChecksum adds value to hash. Any odd multiplier makes that a bijection of each operand.
func mixChecksum(hash, value uint64) uint64 { return (hash ^ value) * 0x9e3779b97f4a7c15 }

func foldChecksum(hash uint64) uint32 { return uint32(hash ^ hash>>32) }

// computeVectorChecksum includes the position, which locates a candidate's vector and decides its visibility.
func computeVectorChecksum(position uint64, stored []byte) uint32 {
	return vector.ComputeChecksum(foldChecksum(position), stored)
}

// computeKeyChecksum includes the length of key, which corrupt offsets change.
func computeKeyChecksum(position uint64, key []byte) uint32 {
	return crc32.Update(foldChecksum(mixChecksum(mixChecksum(0, position), uint64(len(key)))), checksumTable, key)
}

func computeAttributesChecksum(version uint64, attributes []byte) uint32 {
	seed := foldChecksum(mixChecksum(mixChecksum(0, version), uint64(len(attributes))))
	if len(attributes) == 0 {
		return seed
	}
	return vector.ComputeChecksum(seed, attributes)
}

// newRowChecksums takes the output of encodeChecksumRecords.
func newRowChecksums(fields rowFields, rowCount int, records []byte) *rowChecksums {
	c := &rowChecksums{rowCount: rowCount, positionValues: make([]uint32, (rowCount+vector.PanelRowCount-1)/vector.PanelRowCount), records: records}
	var positions [vector.PanelRowCount]uint64
	for panel := range c.positionValues {
		c.positionValues[panel] = readPanelPositions(fields, panel*vector.PanelRowCount, rowCount, &positions)
	}
	return c
}

// readPanelPositions returns the checksum of the positions that it reads: those of the panel at firstRow, up to endRow.
func readPanelPositions(fields rowFields, firstRow, endRow int, positions *[vector.PanelRowCount]uint64) uint32 {
	panel := positions[:min(endRow-firstRow, len(positions))]
	if sealed, isSealed := fields.(*sealedRows); isSealed {
		sealed.readPositions(firstRow, panel)
	} else {
		for index := range panel {
			panel[index] = fields.getPosition(firstRow + index)
		}
	}
	var hash uint64
	for _, position := range panel {
		hash = mixChecksum(hash, position)
	}
	return foldChecksum(hash)
}

// ReadPanelPositions sets the positions of the rows of the panel at firstRow. After ErrCorrupt, which View.GetCorruption
// also returns, they can have any value.
func (s *SourceRows) ReadPanelPositions(firstRow int, positions *[vector.PanelRowCount]uint64) error {
	if s.part.checksums == nil {
		readPanelPositions(s.part.fields, firstRow, s.endRow, positions)
		return nil
	}
	return s.part.readVerifiedPositions(firstRow, positions, s.view.reportCorruption)
}

// readVerifiedPositions is SourceRows.ReadPanelPositions for a part with checksums.
func (p *part) readVerifiedPositions(firstRow int, positions *[vector.PanelRowCount]uint64, reportCorruption func(error)) error {
	actual := readPanelPositions(p.fields, firstRow, p.checksums.rowCount, positions)
	if expected := p.checksums.positionValues[firstRow/vector.PanelRowCount]; actual != expected {
		return p.reportMismatch(firstRow, actual, expected, reportCorruption)
	}
	return nil
}

// RowVerifier checks rows. The zero value is ready for use.
type RowVerifier struct {
	// prefetchSink keeps the compiler from removing the loads that only prefetch.
	prefetchSink byte
}

// VerifyRow returns ErrCorrupt, after calling Config.ReportCorruption, if the row's stored bytes have changed.
func (v *RowVerifier) VerifyRow(row StoredRow) error {
	return row.part.verifyRow(row.row, row.view.reportCorruption)
}

// VerifyFields is VerifyRow for the position, version, key and attributes only.
func (v *RowVerifier) VerifyFields(row StoredRow) error {
	return row.part.verifyFields(row.row, row.view.reportCorruption)
}

// VerifyVector is VerifyRow for the position and vector only.
func (v *RowVerifier) VerifyVector(row StoredRow) error {
	return row.part.verifyVector(row.row, row.view.reportCorruption)
}

// VerifyVectors is VerifyVector for scattered rows whose vectors and positions are in the CPU cache. View.GetCorruption returns the error.
func (v *RowVerifier) VerifyVectors(rows []StoredRow) {
	for _, row := range rows {
		if checksums := row.part.checksums; checksums != nil {
			v.prefetchSink += checksums.records[row.row*checksumRecordSize]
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
	return p.checksums.records[row*checksumRecordSize] + byte(p.getPosition(row))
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

// VerifyKeys is VerifyHits for the positions and keys only.
func (v *RowVerifier) VerifyKeys(hits []Hit) error {
	for group := range slices.Chunk(hits, PrefetchRowCount) {
		for _, hit := range group {
			if checksums := hit.part.checksums; checksums != nil {
				if key := hit.GetKey(); len(key) > 0 {
					v.prefetchSink += key[0] + checksums.records[hit.row*checksumRecordSize+keyChecksumOffset]
				}
			}
		}
		for _, hit := range group {
			if err := hit.part.verifyKey(hit.row, hit.view.reportCorruption); err != nil {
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
		return p.verifyRow(row, reportCorruption)
	}
	err := fmt.Errorf("%w: live position %d is absent from its segment", ErrCorrupt, position)
	reportCorruption(err)
	return err
}

func (p *part) verifyRow(row int, reportCorruption func(error)) error {
	if err := p.verifyVector(row, reportCorruption); err != nil {
		return err
	}
	return p.verifyFields(row, reportCorruption)
}

func (p *part) verifyVector(row int, reportCorruption func(error)) error {
	if p.checksums == nil {
		return nil
	}
	return p.compareChecksum(row, vectorChecksumOffset, computeVectorChecksum(p.getPosition(row), p.block.GetStoredVector(row)), reportCorruption)
}

// verifyKey also verifies the position.
func (p *part) verifyKey(row int, reportCorruption func(error)) error {
	if p.checksums == nil {
		return nil
	}
	return p.compareChecksum(row, keyChecksumOffset, computeKeyChecksum(p.getPosition(row), p.fields.GetKey(row)), reportCorruption)
}

func (p *part) verifyFields(row int, reportCorruption func(error)) error {
	if p.checksums == nil {
		return nil
	}
	position, version, key, attributes := p.fields.readFields(row)
	if err := p.compareChecksum(row, keyChecksumOffset, computeKeyChecksum(position, key), reportCorruption); err != nil {
		return err
	}
	return p.compareChecksum(row, attributesChecksumOffset, computeAttributesChecksum(version, attributes), reportCorruption)
}

// compareChecksum compares actual with the checksum at offset in the record of row.
func (p *part) compareChecksum(row, offset int, actual uint32, reportCorruption func(error)) error {
	if expected := binary.LittleEndian.Uint32(p.checksums.records[row*checksumRecordSize+offset:]); actual != expected {
		return p.reportMismatch(row, actual, expected, reportCorruption)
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
func (p *part) verifyLowerBound(row int, position uint64, reportCorruption func(error)) {
	if p.checksums == nil {
		return
	}
	for neighbor := max(row-1, 0); neighbor < min(row+1, p.checksums.rowCount); neighbor++ {
		if p.verifyKey(neighbor, reportCorruption) == nil && (p.getPosition(neighbor) < position) != (neighbor < row) {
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
			p.verifyLowerBound(p.startRow, p.firstPosition, reportCorruption)
		})
	}
}
