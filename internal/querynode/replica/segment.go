package replica

import (
	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/segment"
	"github.com/gunnarsen-visual/veclog/internal/vector"
)

// Segment is a loaded sealed segment.
type Segment struct {
	referenceCount
	description manifest.Segment
	// parts[i] describes batches[i]. No batch is empty.
	batches []*segment.Batch
	parts   []part
}

// NewSegment prepares file, which the caller has verified against description, for searches.
// The caller holds the first reference, and the last Release calls freeData.
func NewSegment(space vector.Space, description manifest.Segment, file *segment.File, freeData func()) *Segment {
	s := &Segment{description: description}
	for index := range file.Batches {
		if batch := &file.Batches[index]; batch.RowCount() > 0 {
			s.batches = append(s.batches, batch)
			s.parts = append(s.parts, newSealedPart(space, batch))
		}
	}
	s.initialize(func() {
		for index := range s.parts {
			s.parts[index].block.Release()
		}
		freeData()
	})
	return s
}

func newSealedPart(space vector.Space, batch *segment.Batch) part {
	p := part{
		fields:        batch,
		vectors:       batch.Vectors,
		block:         vector.NewBlock(space, batch.Vectors),
		firstPosition: batch.Positions[0],
		endRow:        batch.RowCount(),
	}
	if batch.Positions[p.endRow-1]-p.firstPosition != uint64(p.endRow-1) {
		p.sparsePositions = batch.Positions
	}
	p.block.Extend(p.endRow)
	return p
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
