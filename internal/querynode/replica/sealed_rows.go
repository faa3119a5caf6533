package replica

import (
	"hash/crc32"
	"slices"
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// sealedRows is the rowFields of a batch. It omits the batch rows without a vector.
type sealedRows struct {
	batch *segment.Batch
	// firstPosition and droppedCount, the positions that compaction removed between the first and last batch rows,
	// confine a search of the mapped positions. A seal needs none.
	firstPosition, droppedCount uint64
	// omissions[i] is the number of vectors before the i-th batch row that has none.
	omissions []int32
}

func newSealedRows(batch *segment.Batch, vectorCount int) *sealedRows {
	first, last := batch.Positions[0], batch.Positions[batch.RowCount()-1]
	s := &sealedRows{batch, first, last - first - uint64(batch.RowCount()-1), make([]int32, 0, batch.RowCount()-vectorCount)}
	for batchRow := 0; len(s.omissions) < cap(s.omissions) && batchRow < batch.RowCount(); batchRow++ {
		if !batch.HasVector(batchRow) {
			s.omissions = append(s.omissions, int32(batchRow-len(s.omissions)))
		}
	}
	return s
}

func (s *sealedRows) getBatchRow(row int) int {
	omittedCount, _ := slices.BinarySearch(s.omissions, int32(row+1))
	return row + omittedCount
}

func (s *sealedRows) getPosition(row int) uint64 {
	if s.droppedCount == 0 {
		return s.firstPosition + uint64(s.getBatchRow(row))
	}
	return s.batch.Positions[s.getBatchRow(row)]
}

func (s *sealedRows) findRow(position uint64) (row int, isStored bool) {
	batchRow, isStored := s.findBatchRow(position)
	omittedCount, isOmitted := sort.Find(len(s.omissions), func(index int) int { return batchRow - (int(s.omissions[index]) + index) })
	return batchRow - omittedCount, isStored && !isOmitted
}

func (s *sealedRows) findBatchRow(position uint64) (batchRow int, isStored bool) {
	offset, rowCount := position-s.firstPosition, uint64(s.batch.RowCount())
	if s.droppedCount == 0 {
		return int(min(offset, rowCount)), offset < rowCount
	}
	start := min(offset-min(offset, s.droppedCount), rowCount)
	index, isStored := slices.BinarySearch(s.batch.Positions[start:min(offset+1, rowCount)], position)
	return int(start) + index, isStored
}

func (s *sealedRows) GetKey(row int) []byte { return s.batch.GetKey(s.getBatchRow(row)) }

func (s *sealedRows) GetAttributes(row int) []byte { return s.batch.GetAttributes(s.getBatchRow(row)) }

func (s *sealedRows) PrefetchRow(row int) byte { return s.batch.PrefetchRow(s.getBatchRow(row)) }

func (s *sealedRows) ChecksumRows(table *crc32.Table, start, end int) uint32 {
	return s.batch.ChecksumRows(table, s.getBatchRow(start), s.getBatchRow(end-1)+1)
}
