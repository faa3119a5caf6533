package indexer

import (
	"context"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// timeSliceRowCount rows are encoded in one time slice of a core.
const timeSliceRowCount = 256

// pendingRows holds the rows that wait to be encoded, and the buffers of their encoding.
type pendingRows struct {
	positions []uint64
	// vectors has the collection's vector type.
	vectors []byte
	values  []float32
	lists   []uint32
	entries []byte
}

var pendingRowsPool = sync.Pool{New: func() any { return new(pendingRows) }}

// rowAppender finds the list and the entry of each row of one attempt.
type rowAppender struct {
	*pendingRows
	sources sourceCursor
	// encoder is nil if the rows have no vectors.
	encoder     *ivf.Encoder
	acquireCore func(context.Context) (release func(), err error)
	vectorType  vectortype.Type
	entrySize   int
	// marksUnitRows is set if the file says which rows have a norm of 1. Only searches under L2 need that.
	marksUnitRows                   bool
	copiedRowCount, encodedRowCount int64
}

// close leaves only the counts valid.
func (a *rowAppender) close() {
	a.sources.closeFile()
	a.positions, a.vectors = a.positions[:0], a.vectors[:0]
	pendingRowsPool.Put(a.pendingRows)
	a.pendingRows, a.encoder = nil, nil
}

func (a *rowAppender) appendRows(ctx context.Context, writer *indexfile.Writer, visitRows RowSource) error {
	if err := visitRows(func(position uint64, row record.Row) error { return a.appendRow(ctx, writer, position, row) }); err != nil {
		return err
	}
	return a.appendPendingRows(ctx, writer)
}

func (a *rowAppender) appendRow(ctx context.Context, writer *indexfile.Writer, position uint64, row record.Row) error {
	if row.Deleted {
		return nil
	}
	if list, entry, isUnitRow := a.sources.findEntry(ctx, position); entry != nil {
		if err := a.appendPendingRows(ctx, writer); err != nil {
			return err
		}
		a.copiedRowCount++
		return writer.Append(position, list, entry, isUnitRow)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if a.encoder == nil {
		return errEntryMissing
	}
	if a.positions, a.vectors = append(a.positions, position), append(a.vectors, row.Vector...); len(a.positions) < timeSliceRowCount {
		return nil
	}
	return a.appendPendingRows(ctx, writer)
}

// appendPendingRows holds no core during I/O, which may stall.
func (a *rowAppender) appendPendingRows(ctx context.Context, writer *indexfile.Writer) error {
	rowCount := len(a.positions)
	if rowCount == 0 {
		return nil
	}
	release, err := a.acquireCore(ctx)
	if err != nil {
		return err
	}
	a.lists, a.entries = a.lists[:0], append(a.entries[:0], make([]byte, rowCount*a.entrySize)...)
	hasUnitRows := a.marksUnitRows
	for encoded := range slices.Chunk(a.vectors, len(a.vectors)/rowCount) {
		a.values = a.vectorType.AppendDecoded(a.values[:0], encoded)
		a.lists = append(a.lists, a.encoder.EncodeRow(a.values, a.getEntry(len(a.lists))))
		hasUnitRows = hasUnitRows && a.encoder.IsUnitRow()
	}
	release()
	for index, position := range a.positions {
		if err := writer.Append(position, a.lists[index], a.getEntry(index), hasUnitRows); err != nil {
			return err
		}
	}
	a.encodedRowCount += int64(rowCount)
	a.positions, a.vectors = a.positions[:0], a.vectors[:0]
	return nil
}

func (a *rowAppender) getEntry(index int) []byte { return a.entries[index*a.entrySize:][:a.entrySize] }
