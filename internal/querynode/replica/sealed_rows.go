package replica

import (
	"slices"
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// sealedRows is the rowFields of a batch. It omits the batch rows without a vector.
type sealedRows struct {
	batch *segment.Batch
	// positions is batch.Positions. It saves a lookup one cache miss.
	positions []uint64
	// firstPosition and droppedCount, the positions that compaction removed between the first and last batch rows,
	// confine a search of the mapped positions. A seal needs none.
	firstPosition, droppedCount uint64
	// omissions[i] is the number of vectors before the i-th batch row that has none.
	omissions []int32
}

func newSealedRows(batch *segment.Batch, vectorCount int) *sealedRows {
	first, last := batch.Positions[0], batch.Positions[batch.RowCount()-1]
	s := &sealedRows{batch, batch.Positions, first, last - first - uint64(batch.RowCount()-1), make([]int32, 0, batch.RowCount()-vectorCount)}
	for batchRow := 0; len(s.omissions) < cap(s.omissions) && batchRow < batch.RowCount(); batchRow++ {
		if !batch.HasVector(batchRow) {
			s.omissions = append(s.omissions, int32(batchRow-len(s.omissions)))
		}
	}
	return s
}

func (s *sealedRows) getBatchRow(row int) int {
	if len(s.omissions) == 0 {
		return row
	}
	omittedCount, _ := slices.BinarySearch(s.omissions, int32(row+1))
	return row + omittedCount
}

func (s *sealedRows) getPosition(row int) uint64 { return s.getBatchPosition(s.getBatchRow(row)) }

// readPositions sets positions[i] to getPosition(firstRow + i). It searches the omissions only once.
func (s *sealedRows) readPositions(firstRow int, positions []uint64) {
	if len(s.omissions) == 0 && s.droppedCount > 0 {
		copy(positions, s.positions[firstRow:])
		return
	}
	omittedCount := s.getBatchRow(firstRow) - firstRow
	for index := range positions {
		for omittedCount < len(s.omissions) && int(s.omissions[omittedCount]) <= firstRow+index {
			omittedCount++
		}
		positions[index] = s.getBatchPosition(firstRow + index + omittedCount)
	}
}

func (s *sealedRows) getBatchPosition(batchRow int) uint64 {
	if s.droppedCount == 0 {
		return s.firstPosition + uint64(batchRow)
	}
	return s.positions[batchRow]
}

func (s *sealedRows) findRow(position uint64) (row int, isStored bool) {
	batchRow, isStored := s.findBatchRow(position)
	omittedCount, isOmitted := sort.Find(len(s.omissions), func(index int) int { return batchRow - (int(s.omissions[index]) + index) })
	return batchRow - omittedCount, isStored && !isOmitted
}

func (s *sealedRows) findBatchRow(position uint64) (batchRow int, isStored bool) {
	offset, rowCount := position-s.firstPosition, uint64(len(s.positions))
	if s.droppedCount == 0 {
		return int(min(offset, rowCount)), offset < rowCount
	}
	// The range around the guess doubles until it holds position. That reads one or two cache lines of most batches.
	positions, guess := s.positions, s.guessBatchRow(position)
	start, end := guess, guess+1
	for step := 4; start > 0 && positions[start] > position; step *= 2 {
		start, end = max(start-step, 0), start
	}
	for step := 4; end < len(positions) && positions[end-1] < position; step *= 2 {
		start, end = end, min(end+step, len(positions))
	}
	index, isStored := slices.BinarySearch(positions[start:end], position)
	return start + index, isStored
}

// guessBatchRow assumes that compaction has dropped positions evenly.
func (s *sealedRows) guessBatchRow(position uint64) int {
	rowCount := float64(len(s.positions))
	return int(min(float64(position-s.firstPosition)*rowCount/(rowCount+float64(s.droppedCount)), rowCount-1))
}

// appendPositionAddresses appends those of up to two bytes that findRow will read.
func (s *sealedRows) appendPositionAddresses(addresses []*byte, position uint64) []*byte {
	if s.droppedCount > 0 {
		addresses = append(addresses, cast.Pointer[byte](&s.positions[s.guessBatchRow(position)]))
	}
	if len(s.omissions) > 0 {
		addresses = append(addresses, cast.Pointer[byte](&s.omissions[len(s.omissions)/2]))
	}
	return addresses
}

func (s *sealedRows) GetKey(row int) []byte { return s.batch.GetKey(s.getBatchRow(row)) }

func (s *sealedRows) GetAttributes(row int) []byte { return s.batch.GetAttributes(s.getBatchRow(row)) }

func (s *sealedRows) GetVersion(row int) uint64 { return s.batch.GetVersion(s.getBatchRow(row)) }

func (s *sealedRows) PrefetchRow(row int) byte {
	batchRow := s.getBatchRow(row)
	return byte(s.getBatchPosition(batchRow)) + s.batch.PrefetchRow(batchRow)
}

func (s *sealedRows) readFields(row int) (position, version uint64, key, attributes []byte) {
	batchRow := s.getBatchRow(row)
	return s.getBatchPosition(batchRow), s.batch.GetVersion(batchRow), s.batch.GetKey(batchRow), s.batch.GetAttributes(batchRow)
}

func (s *sealedRows) AppendFieldRanges(ranges [][]byte, start, end int) [][]byte {
	return s.batch.AppendFieldRanges(ranges, s.getBatchRow(start), s.getBatchRow(end-1)+1)
}
