package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// rowFields is implemented by sealed batches and growing chunks. Its rows are the writes that have a vector,
// so a row's index is also that of its vector.
type rowFields interface {
	GetKey(row int) []byte
	GetAttributes(row int) []byte
	GetVersion(row int) uint64
	getPosition(row int) uint64
	// readFields combines the four methods above.
	readFields(row int) (position, version uint64, key, attributes []byte)
	// findRow returns the index of the first row at or after position, which must not precede the batch or chunk.
	findRow(position uint64) (row int, isStored bool)
	// PrefetchRow loads bytes that readFields will read. The result has no meaning, but keeps the loads.
	PrefetchRow(row int) byte
	// AppendFieldRanges appends the memory of the fields of the rows [start, end).
	AppendFieldRanges(ranges [][]byte, start, end int) [][]byte
}

// part is the rows [startRow, endRow) of one sealed batch or growing chunk.
type part struct {
	// firstPosition is that of startRow, or of a tombstone that precedes it.
	firstPosition uint64
	// startRow is nonzero only in the chunk that contains the checkpoint.
	startRow int
	// endRow is openEndRow in the last chunk if it is in memory, where it may still grow.
	endRow int
	fields rowFields
	block  *vector.Block
	// checksums is nil for a chunk in memory.
	checksums *rowChecksums
}

const openEndRow = -1

func (p *part) getPosition(row int) uint64 { return p.fields.getPosition(row) }

// getEndRow resolves openEndRow for a view at applied.
func (p *part) getEndRow(applied uint64) int {
	if p.endRow != openEndRow {
		return p.endRow
	}
	row, isStored := p.fields.findRow(applied)
	if isStored {
		row++
	}
	return row
}

// layout is the immutable list of a shard's segments and chunks. Views share it, so it changes only
// for a new chunk, a spill or a handoff. It holds one reference to each segment and chunk.
type layout struct {
	referenceCount
	manifest manifest.Manifest
	segments []*Segment
	// chunks cover (manifest.Checkpoint, applied]. The first may start at or before the checkpoint.
	chunks []*Chunk
	// parts ascend by position and hold each stored insert exactly once.
	parts []part
	// firstPositions[i] is parts[i].firstPosition. A search of it touches fewer cache lines.
	firstPositions []uint64
}

func newLayout(m manifest.Manifest, segments []*Segment, chunks []*Chunk, reportCorruption func(error)) *layout {
	l := &layout{manifest: m, segments: segments, chunks: chunks, parts: make([]part, 0, len(segments)+len(chunks))}
	for _, s := range segments {
		s.Retain()
		l.parts = append(l.parts, s.parts...)
	}
	for _, c := range chunks {
		c.Retain()
		firstPosition := max(c.firstPosition, m.Checkpoint+1)
		var startRow int
		_ = guardReplicaRead(reportCorruption, func() { startRow, _ = c.findRow(firstPosition) }) // The report is the only handling.
		l.parts = append(l.parts, part{
			firstPosition: firstPosition,
			startRow:      startRow,
			endRow:        c.getRowCount(),
			fields:        c,
			block:         c.block,
			checksums:     c.checksums,
		})
	}
	if len(chunks) > 0 && !chunks[len(chunks)-1].isSpilled {
		l.parts[len(l.parts)-1].endRow = openEndRow
	}
	l.firstPositions = make([]uint64, len(l.parts))
	for index := range l.parts {
		l.firstPositions[index] = l.parts[index].firstPosition
	}
	l.initialize(func() {
		ReleaseAll(segments)
		ReleaseAll(chunks)
	})
	return l
}

// findPart returns the last part that starts at or before position, or nil.
func (l *layout) findPart(position uint64) *part {
	next, _ := slices.BinarySearch(l.firstPositions, position+1)
	if next == 0 {
		return nil
	}
	return &l.parts[next-1]
}

// storesSealedPosition reports whether a segment holds the insert at position, which must be at most the checkpoint.
func (l *layout) storesSealedPosition(position uint64) bool {
	_, _, isStored := l.locateRow(position)
	return isStored
}

// locateRow returns the location of an applied position. A live one is stored unless a file is corrupt.
func (l *layout) locateRow(position uint64) (p *part, row int, isStored bool) {
	if p = l.findPart(position); p == nil {
		return nil, 0, false
	}
	row, isStored = p.fields.findRow(position)
	return p, row, isStored
}

// findRow returns the location of position, which the layout must store.
func (l *layout) findRow(position uint64) (*part, int) {
	p, row, isStored := l.locateRow(position)
	if !isStored {
		panic(fmt.Sprintf("replica: live position %d is absent from its segment", position))
	}
	return p, row
}

// verifyingKeyStore is the keyStore of a layout.
type verifyingKeyStore struct {
	layout           *layout
	reportCorruption func(error)
}

// hasKey verifies a row whose key differs. That is either a rare hash collision, or corruption that would hide the row
// from a get and leave it live after an overwrite.
func (s verifyingKeyStore) hasKey(position uint64, key []byte) (isEqual bool) {
	// For both errors, the report is the only handling.
	_ = guardReplicaRead(s.reportCorruption, func() {
		p, row, isStored := s.layout.locateRow(position)
		if isEqual = isStored && bytes.Equal(p.fields.GetKey(row), key); !isEqual {
			_ = new(RowVerifier).verifyPosition(s.layout, position, s.reportCorruption)
		}
	})
	return isEqual
}
