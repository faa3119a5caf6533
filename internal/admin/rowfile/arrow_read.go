package rowfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

const (
	// arrowStreamEnd is the message length 0. Since Arrow 0.15, continuationMarker precedes each length.
	arrowStreamEnd     = "\x00\x00\x00\x00"
	continuationMarker = "\xff\xff\xff\xff"
	featherV1Magic     = "FEA1"
)

var errIncompleteArrowStream = errors.New("invalid Arrow file: it is neither an IPC file nor a complete IPC stream")

func readArrow(source inputFile, options ReadOptions, handleRow func(Row) error) error {
	return visitArrowTable(source, func(t table) error {
		t.countRows = func() (int64, error) { return countArrowRows(source, options) }
		return t.readRows(options, handleRow)
	})
}

func countArrowRows(source inputFile, _ ReadOptions) (rowCount int64, err error) {
	err = visitArrowTable(source, func(t table) error {
		for {
			batch, err := t.readBatch()
			if err == io.EOF { //nolint:errorlint // The library wraps io.EOF to report a truncated file.
				return nil
			} else if err != nil {
				return err
			}
			rowCount += batch.NumRows()
		}
	})
	return rowCount, err
}

// visitArrowTable maps the file, because a writer may put all rows in one batch.
func visitArrowTable(source inputFile, visit func(table) error) error {
	if source.size == 0 {
		return errors.New("invalid Arrow file: it is empty")
	}
	// A private mapping keeps the changes of prepareSchema, and the library's byte swaps of big-endian data, out of the file.
	content, err := syscall.Mmap(int(source.Fd()), 0, int(source.size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_NORESERVE)
	if err != nil {
		return fmt.Errorf("map the file: %w", err)
	}
	defer func() { _ = syscall.Munmap(content) }()
	options := []ipc.Option{ipc.WithBodySizeLimit(source.size), ipc.WithAllocator(newLimitedAllocator(source.size))}
	if bytes.HasPrefix(content, []byte(featherV1Magic)) {
		return errors.New("the file is Feather version 1, which cannot be read; convert it with " + featherV1Command)
	}
	if !bytes.HasPrefix(content, ipc.Magic) {
		return visitArrowStream(content, options, visit)
	}
	prepareSchema(content)
	if err := rejectConcatenation(source, string(ipc.Magic), countUndescribedArrowBytes(content)); err != nil {
		return fmt.Errorf("invalid Arrow file: %w", err)
	}
	reader, err := ipc.NewMappedFileReader(content, options...)
	if err != nil {
		return fmt.Errorf("invalid Arrow file: %w", err)
	}
	defer reader.Close()
	return visit(table{schema: reader.Schema(), readBatch: reader.Read, getProgress: func(batchCount int, _ int64) float64 {
		return float64(batchCount) / float64(reader.NumRecords())
	}})
}

func visitArrowStream(content []byte, options []ipc.Option, visit func(table) error) error {
	streamEnd := arrowStreamEnd
	if bytes.HasPrefix(content, []byte(continuationMarker)) {
		streamEnd = continuationMarker + arrowStreamEnd
	}
	if !bytes.HasSuffix(content, []byte(streamEnd)) {
		return errIncompleteArrowStream
	}
	prepareSchema(content)
	remaining := bytes.NewReader(content)
	reader, err := ipc.NewReader(remaining, options...)
	if err != nil {
		return fmt.Errorf("invalid Arrow file: %w", err)
	}
	defer reader.Release()
	readBatch := func() (arrow.RecordBatch, error) {
		// The library takes a stream that is cut off between two messages for a complete one, and ignores a second stream.
		if remaining.Len() == 0 {
			return nil, errIncompleteArrowStream
		}
		batch, err := reader.Read()
		if err == io.EOF && remaining.Len() > 0 { //nolint:errorlint // Any other error is returned below.
			return nil, fmt.Errorf("invalid Arrow file: %d bytes follow the end of the stream; put each stream in its own file", remaining.Len())
		}
		return batch, err
	}
	return visit(table{schema: reader.Schema(), readBatch: readBatch, getProgress: func(int, int64) float64 {
		return 1 - float64(remaining.Len())/float64(len(content))
	}})
}
