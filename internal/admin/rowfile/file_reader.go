package rowfile

import (
	"context"
	"sync"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	// maxOpenFileCount files are downloaded and decoded at once. Each is at most readAheadChunkCount chunks ahead.
	maxOpenFileCount    = 8
	readAheadChunkCount = 48
	rowChunkSize        = 1 << 20
	// rowOverheadSize and attributeOverheadSize estimate the memory of a Row and of a map entry.
	rowOverheadSize       = 160
	attributeOverheadSize = 64
)

// fileReader decodes one file in the background.
type fileReader struct {
	// chunks is closed after err is set.
	chunks chan *rowChunk
	err    error
}

type rowChunk struct {
	rows       []Row
	validation sync.WaitGroup
}

func startValidation(rows []Row, validateRow RowValidator) *rowChunk {
	chunk := &rowChunk{rows: rows}
	if validateRow != nil {
		chunk.validation.Go(func() {
			for index := range rows {
				rows[index].Size, rows[index].Checksum, rows[index].ValidationErr = validateRow(rows[index].Row)
			}
		})
	}
	return chunk
}

func startFileReader(ctx context.Context, file dataFile, options ReadOptions, validateRow RowValidator) *fileReader {
	reader := &fileReader{chunks: make(chan *rowChunk, readAheadChunkCount)}
	go func() {
		defer close(reader.chunks)
		var chunk []Row
		var chunkSize int
		sendChunk := func() error {
			completed := startValidation(chunk, validateRow)
			chunk, chunkSize = make([]Row, 0, len(chunk)), 0
			select {
			case reader.chunks <- completed:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		reader.err = file.readFileRows(ctx, options, func(row Row) error {
			chunk = append(chunk, row)
			if chunkSize += rowOverheadSize + EstimateRowSize(row.Row, attributeOverheadSize); chunkSize < rowChunkSize {
				return nil
			}
			return sendChunk()
		})
		// The rows before an invalid one are delivered too.
		if err := sendChunk(); err != nil {
			reader.err = err
		}
	}()
	return reader
}

// forEachRow returns as soon as ctx ends, even if the file is a pipe whose read cannot be interrupted.
func (r *fileReader) forEachRow(ctx context.Context, handleRow func(Row) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case chunk, isOpen := <-r.chunks:
			if !isOpen {
				return r.err
			}
			chunk.validation.Wait()
			for _, row := range chunk.rows {
				if err := handleRow(row); err != nil {
					return err
				}
			}
		}
	}
}

// EstimateRowSize returns the bytes of a row's key, vector, attribute names and strings, and valueSize for each attribute value.
func EstimateRowSize(row client.Row, valueSize int) int {
	return len(row.Key) + 4*len(row.Vector) + estimateValueSize(row.Attributes, valueSize) - valueSize
}

func estimateValueSize(value any, valueSize int) (size int) {
	switch value := value.(type) {
	case string:
		size = len(value)
	case []string:
		for _, element := range value {
			size += estimateValueSize(element, valueSize)
		}
	case []any:
		for _, element := range value {
			size += estimateValueSize(element, valueSize)
		}
	case map[string]any:
		for name, element := range value {
			size += len(name) + estimateValueSize(element, valueSize)
		}
	}
	return size + valueSize
}
