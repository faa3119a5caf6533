package rowfile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	parquetBatchRowCount = 1024
	arrowStreamEnd       = "\xff\xff\xff\xff\x00\x00\x00\x00"
)

// batchReader is the reader of a Parquet file, an Arrow IPC file or an Arrow IPC stream.
type batchReader interface {
	Schema() *arrow.Schema
	Read() (arrow.RecordBatch, error)
}

func readParquet(source inputFile, options ReadOptions, handleRow func(Row) error) error {
	allocator := newLimitedAllocator(source.size)
	properties := parquet.NewReaderProperties(allocator)
	// Otherwise the library loads a whole column of a row group, which pandas makes a million rows long.
	properties.BufferedStreamEnabled = true
	parquetFile, err := file.NewParquetReader(source, file.WithReadProps(properties))
	if err != nil {
		return fmt.Errorf("invalid Parquet file: %w", err)
	}
	verifyStoredArrowSchema(parquetFile)
	table, err := pqarrow.NewFileReader(parquetFile, pqarrow.ArrowReadProperties{BatchSize: parquetBatchRowCount}, allocator)
	if err != nil {
		return fmt.Errorf("unsupported Parquet schema: %w", err)
	}
	var leafIndexes []int
	schema := parquetFile.MetaData().Schema
	for index := range schema.NumColumns() {
		if !options.isIgnored(schema.ColumnRoot(index).Name()) {
			leafIndexes = append(leafIndexes, index)
		}
	}
	reader, err := table.GetRecordReader(context.Background(), leafIndexes, nil)
	if err != nil {
		return fmt.Errorf("invalid Parquet file: %w", err)
	}
	defer reader.Release()
	var readRowCount int64
	err = readBatches(reader, options, handleRow, func(_ int, rowCount int64) float64 {
		readRowCount = rowCount
		return float64(rowCount) / float64(parquetFile.NumRows())
	})
	if err == nil && readRowCount != parquetFile.NumRows() {
		return fmt.Errorf("invalid Parquet file: it holds %d rows, expected %d", readRowCount, parquetFile.NumRows())
	}
	return err
}

// readArrow maps the file, because a writer may put all rows in one batch.
func readArrow(source inputFile, options ReadOptions, handleRow func(Row) error) error {
	if source.size == 0 {
		return errors.New("invalid Arrow file: it is empty")
	}
	content, err := syscall.Mmap(int(source.Fd()), 0, int(source.size), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return fmt.Errorf("map the file: %w", err)
	}
	defer func() { _ = syscall.Munmap(content) }()
	sizeLimit, allocator := ipc.WithBodySizeLimit(source.size), ipc.WithAllocator(newLimitedAllocator(source.size))
	if !bytes.HasPrefix(content, ipc.Magic) {
		// The library takes a stream that is cut off between two messages for a complete one.
		if !bytes.HasSuffix(content, []byte(arrowStreamEnd)) {
			return errors.New("invalid Arrow file: it is neither an IPC file nor a complete IPC stream")
		}
		verifySchemaLengths(content)
		remaining := bytes.NewReader(content)
		reader, err := ipc.NewReader(remaining, sizeLimit, allocator)
		if err != nil {
			return fmt.Errorf("invalid Arrow file: %w", err)
		}
		defer reader.Release()
		return readBatches(reader, options, handleRow, func(int, int64) float64 { return 1 - float64(remaining.Len())/float64(source.size) })
	}
	verifySchemaLengths(content)
	reader, err := ipc.NewMappedFileReader(content, sizeLimit, allocator)
	if err != nil {
		return fmt.Errorf("invalid Arrow file: %w", err)
	}
	defer reader.Close()
	return readBatches(reader, options, handleRow, func(batchCount int, _ int64) float64 { return float64(batchCount) / float64(reader.NumRecords()) })
}

// readBatches calls getProgress after reading each batch, with the numbers of batches and rows read so far.
func readBatches(reader batchReader, options ReadOptions, handleRow func(Row) error, getProgress func(batchCount int, rowCount int64) float64) error {
	decoder := rowDecoder{options: options}
	for index, field := range reader.Schema().Fields() {
		if !options.isIgnored(field.Name) {
			decoder.names, decoder.indexes = append(decoder.names, field.Name), append(decoder.indexes, index)
		}
	}
	if err := options.checkColumns(decoder.names); err != nil {
		return err
	}
	var row Row
	for batchCount := 1; ; batchCount++ {
		batch, err := reader.Read()
		if err == io.EOF { //nolint:errorlint // The library wraps io.EOF to report a truncated file.
			return nil
		} else if err != nil {
			return fmt.Errorf("read the batch at %s: %w", row.Location, err)
		}
		progressPerRow := (getProgress(batchCount, row.Location.Number+batch.NumRows()) - row.Progress) / float64(batch.NumRows())
		for rowIndex := range int(batch.NumRows()) {
			if row.Row, err = decoder.decodeRow(batch, rowIndex); err != nil {
				return fmt.Errorf("%s: %w", row.Location, err)
			}
			row.Progress += progressPerRow
			if err := handleRow(row); err != nil {
				return err
			}
			row.Location.Number++
		}
	}
}

// rowDecoder holds the name and index of each column that is not ignored.
type rowDecoder struct {
	options ReadOptions
	names   []string
	indexes []int
}

func (d rowDecoder) decodeRow(batch arrow.RecordBatch, rowIndex int) (row client.Row, err error) {
	for index, name := range d.names {
		var value any
		if column := batch.Column(d.indexes[index]); name == d.options.VectorColumn {
			row.Vector, err = decodeVector(column, rowIndex)
		} else if value, err = decodeValue(column, rowIndex); err == nil {
			err = d.options.setColumn(&row, name, value)
		}
		if err != nil {
			return row, fmt.Errorf("column %.64q: %w", name, err)
		}
	}
	return row, nil
}

// convertPanics wraps a reader that uses the Arrow library, which panics on invalid offsets in a damaged file.
func convertPanics(readRows readFunc) readFunc {
	return func(source inputFile, options ReadOptions, handleRow func(Row) error) (err error) {
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("the file is damaged: %v", cause)
			}
		}()
		return readRows(source, options, handleRow)
	}
}
