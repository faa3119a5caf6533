package termfile

import (
	"math/bits"
	"sort"
)

// rowsPerBucket is about the number of rows of a sparse run that one entry of its directory narrows a search to.
const rowsPerBucket = 2

// Run gives consecutive row numbers to the positions in (Start, End] of a shard. A dense run numbers every position. A sparse
// run numbers only the rows that it indexes, because overwrites can leave few of a shard's old positions live.
type Run struct {
	ShardIndex         uint32
	FirstRow, RowCount uint32
	Start, End         uint64
	// sparse is nil in a dense run.
	sparse *sparseRun
}

type sparseRun struct {
	// offsets holds position - Start - 1 for each row. directory holds the number of offsets below each multiple of 1 << shift.
	offsets, directory packedArray
	shift              uint32
}

func getBitCount(maxValue uint64) uint32 { return uint32(max(bits.Len64(maxValue), 1)) }

// newSparseRun locates the two arrays of run, which start at firstWordIndex.
func newSparseRun(run *Run, firstWordIndex int) *sparseRun {
	s := &sparseRun{
		offsets: newPackedArray(firstWordIndex, getBitCount(run.End-run.Start)),
		shift:   getBitCount((run.End - run.Start) * rowsPerBucket / uint64(run.RowCount+1)),
	}
	s.directory = newPackedArray(firstWordIndex+s.offsets.getWordCount(int(run.RowCount)), getBitCount(uint64(run.RowCount)))
	return s
}

func appendRun(buffer []byte, run *Run) []byte {
	var sparseOffset uint64
	if run.sparse != nil {
		sparseOffset = uint64(run.sparse.offsets.firstWordIndex) * wordSize
	}
	return appendIntegers(buffer, uint64(run.ShardIndex), uint64(run.FirstRow), uint64(run.RowCount), run.Start, run.End, sparseOffset)
}

func decodeRun(input *decoder) Run {
	run := Run{
		ShardIndex: uint32(input.readInteger()), FirstRow: uint32(input.readInteger()), RowCount: uint32(input.readInteger()),
		Start: input.readInteger(), End: input.readInteger(),
	}
	if sparseOffset := input.readInteger(); uint64(run.RowCount) < run.End-run.Start {
		run.sparse = newSparseRun(&run, int(sparseOffset/wordSize))
	}
	return run
}

// IsDense reports whether position p has the row number FirstRow + p - Start - 1.
func (r *Run) IsDense() bool { return r.sparse == nil }

// GetPosition returns the position of a row of run.
func (f *File) GetPosition(run *Run, row uint32) uint64 {
	if run.sparse == nil {
		return run.Start + 1 + uint64(row-run.FirstRow)
	}
	return run.Start + 1 + f.readValue(&run.sparse.offsets, row-run.FirstRow)
}

// FindRow returns the first row number of run at or after position, which must be above run.Start, and whether that has position.
func (f *File) FindRow(run *Run, position uint64) (row uint32, isFound bool) {
	offset, s := position-run.Start-1, run.sparse
	if position > run.End {
		return run.FirstRow + run.RowCount, false
	} else if s == nil {
		return run.FirstRow + uint32(offset), true
	}
	bucket := uint32(offset >> s.shift)
	end := min(uint32(f.readValue(&s.directory, bucket+1)), run.RowCount)
	start := min(uint32(f.readValue(&s.directory, bucket)), end)
	index, isFound := sort.Find(int(end-start), func(index int) int {
		return int(offset) - int(f.readValue(&s.offsets, start+uint32(index)))
	})
	return run.FirstRow + start + uint32(index), isFound
}

// AppendIndexedRows appends the row numbers in [start, end) that were given to Writer.AddRun, with or without terms.
func (f *File) AppendIndexedRows(rows []uint32, start, end uint32) []uint32 {
	return f.appendBitmapRows(rows, start, end, int(f.footer.PresenceOffset/wordSize))
}
