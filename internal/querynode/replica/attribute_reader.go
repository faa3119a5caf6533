package replica

import (
	"slices"
	"sync/atomic"
)

// AttributeReader reads attributes for the filters of one scan, whose workers may call it concurrently. It verifies
// each block of rows at its first read, because a corrupt attribute would make a filter omit a hit. The caller
// must check View.GetCorruption after the scan. The zero value is empty, and reuse avoids allocation.
type AttributeReader struct {
	sources []attributeSource
	// verifiedBlocks has one bit for each block checksum of each source.
	verifiedBlocks []atomic.Uint64
}

type attributeSource struct {
	SourceRows
	reader *AttributeReader
	// firstBit is the source's offset in reader.verifiedBlocks.
	firstBit int
}

// Reset starts a scan of list, whose sources then also read the keys that break ties through r.
func (r *AttributeReader) Reset(list *SourceList) {
	clear(r.sources)
	r.sources = r.sources[:0]
	bitCount := 0
	for _, rows := range list.Rows {
		r.sources = append(r.sources, attributeSource{rows, r, bitCount})
		if checksums := rows.part.checksums; checksums != nil {
			bitCount += len(checksums.values)
		}
	}
	for index := range r.sources {
		list.Sources[index].Rows = &r.sources[index]
	}
	wordCount := (bitCount + 63) / 64
	r.verifiedBlocks = slices.Grow(r.verifiedBlocks[:0], wordCount)[:wordCount]
	clear(r.verifiedBlocks)
}

// GetAttributes returns the encoded attributes of a row.
func (r *AttributeReader) GetAttributes(source, row int) []byte {
	return r.sources[source].GetAttributes(row)
}

// GetKey returns the key of a row.
func (r *AttributeReader) GetKey(source, row int) []byte { return r.sources[source].GetKey(row) }

// GetKey returns nil for a corrupt row.
func (s *attributeSource) GetKey(row int) []byte {
	if !s.verifyRow(row) {
		return nil
	}
	return s.part.fields.GetKey(row)
}

// GetAttributes returns nil for a corrupt row.
func (s *attributeSource) GetAttributes(row int) []byte {
	if !s.verifyRow(row) {
		return nil
	}
	return s.part.fields.GetAttributes(row)
}

// verifyRow reports corruption of the row's block, and then returns false.
func (s *attributeSource) verifyRow(row int) bool {
	if checksums := s.part.checksums; checksums != nil {
		block := row / checksumRowCount
		bit := uint(s.firstBit + block)
		if word, mask := &s.reader.verifiedBlocks[bit/64], uint64(1)<<(bit%64); word.Load()&mask == 0 {
			if actual, expected := checksums.computeValue(s.part.fields, block), checksums.values[block]; actual != expected {
				_ = s.part.reportMismatch(row, actual, expected, s.view.reportCorruption) // View.GetCorruption returns it.
				return false
			}
			word.Or(mask)
		}
	}
	return true
}
