package replica

import (
	"fmt"
	"io"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// Segment is a loaded sealed segment.
type Segment struct {
	referenceCount
	description manifest.Segment
	data, codes []byte
	// No batch is empty. Each batch with a vector has a part.
	batches []*segment.Batch
	parts   []part
	// batchChecksums[i] covers all of batches[i] but its vectors. Unlike those of the parts, it includes every tombstone.
	batchChecksums []uint32
}

// GetBatchCodeSize returns the number of bytes that WriteSegmentCodes writes for a batch of rowCount vectors.
func GetBatchCodeSize(space vector.Space, rowCount int) int {
	return space.GetCodeSize(rowCount) + getChecksumRecordsSize(rowCount)
}

// GetSegmentCodeSize returns the number of bytes that WriteSegmentCodes writes.
func GetSegmentCodeSize(space vector.Space, file *segment.File) (size int) {
	for index := range file.Batches {
		size += GetBatchCodeSize(space, file.Batches[index].GetVectorCount())
	}
	return size
}

// WriteSegmentCodes writes the quantized codes and the row checksums of every batch of file.
func WriteSegmentCodes(output io.Writer, space vector.Space, file *segment.File) error {
	for index := range file.Batches {
		batch := &file.Batches[index]
		if err := space.WriteCodes(output, batch.Vectors); err != nil {
			return err
		}
		if _, err := output.Write(encodeChecksumRecords(newSealedRows(batch, batch.GetVectorCount()), batch.Vectors, space.GetVectorSize())); err != nil {
			return err
		}
	}
	return nil
}

// NewSegment returns a segment over file, which the caller has verified against description, and the
// output of WriteSegmentCodes. The caller holds the first reference, and the last Release calls freeData.
func NewSegment(space vector.Space, description manifest.Segment, file *segment.File, codes []byte, freeData func()) *Segment {
	s := &Segment{description: description, data: file.Data, codes: codes}
	for index := range file.Batches {
		batch := &file.Batches[index]
		s.batches, s.batchChecksums = append(s.batches, batch), append(s.batchChecksums, batch.ChecksumFields(checksumTable))
		if len(batch.Vectors) > 0 {
			codeSize := GetBatchCodeSize(space, batch.GetVectorCount())
			s.parts = append(s.parts, newSealedPart(space, batch, codes[:codeSize]))
			codes = codes[codeSize:]
		}
	}
	s.initialize(freeData)
	return s
}

func newSealedPart(space vector.Space, batch *segment.Batch, codes []byte) part {
	rowCount := batch.GetVectorCount()
	rows, checksumsStart := newSealedRows(batch, rowCount), space.GetCodeSize(rowCount)
	block := vector.OpenBlock(space, batch.Vectors, codes[:checksumsStart])
	block.RecordCodeChecksums(block)
	return part{
		fields:        rows,
		block:         block,
		checksums:     newRowChecksums(rows, rowCount, codes[checksumsStart:]),
		firstPosition: batch.Positions[0],
		endRow:        rowCount,
	}
}

func (s *Segment) verifyBatch(index int) error {
	if actual := s.batches[index].ChecksumFields(checksumTable); actual != s.batchChecksums[index] {
		return fmt.Errorf("%w: batch %d of %s has checksum %08x, expected %08x", ErrCorrupt, index, s.description.GetName(), actual, s.batchChecksums[index])
	}
	return nil
}

// ID returns the segment's identity within its shard.
func (s *Segment) ID() manifest.SegmentID { return s.description.SegmentID }

// pruneDroppedPositions removes from superseded the positions of the segment's range that it does not store.
func (s *Segment) pruneDroppedPositions(superseded *positionSet) {
	if uint64(s.description.RowCount) == s.description.End-s.description.Start {
		return
	}
	first := s.description.Start + 1
	for _, batch := range s.batches {
		last := batch.Positions[len(batch.Positions)-1]
		superseded.prune(pruneRange{first: first, last: last, retained: batch.Positions})
		first = last + 1
	}
	superseded.prune(pruneRange{first: first, last: s.description.End})
}
