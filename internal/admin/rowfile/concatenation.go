package rowfile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	flatbuffers "github.com/google/flatbuffers/go"
)

// Parquet and Arrow IPC files start with a magic string, and end with a footer, its size and the same string. The
// libraries read only the last footer of concatenated files, and apply its offsets to the first file.

const (
	footerLengthSize  = 4
	boundaryBlockSize = 1 << 20
)

// These describe the tables Footer and Block in Arrow's File.fbs.
const (
	footerBatchesSlot       = 10
	blockSize               = 24
	blockMetadataSizeOffset = 8
	blockBodySizeOffset     = 16
)

// rejectConcatenation returns an error if one file ends and another starts in source. Whatever precedes the last file is
// not described by its footer, so that file starts within the first undescribedByteCount bytes. A valid file can have
// such bytes too, such as Bloom filters and padding.
func rejectConcatenation(source io.ReaderAt, magic string, undescribedByteCount int64) error {
	boundary := []byte(magic + magic)
	buffer := make([]byte, min(max(undescribedByteCount, 0), boundaryBlockSize)+int64(footerLengthSize+len(boundary)))
	for offset := int64(0); offset < undescribedByteCount; offset += boundaryBlockSize {
		size, err := source.ReadAt(buffer, offset)
		if err != nil && err != io.EOF {
			return err
		}
		for start := footerLengthSize; start < size; start++ {
			distance := bytes.Index(buffer[start:size], boundary)
			if distance < 0 {
				break
			}
			start += distance
			footerSize, fileEnd := int64(binary.LittleEndian.Uint32(buffer[start-footerLengthSize:])), offset+int64(start+len(magic))
			if 0 < footerSize && footerSize < fileEnd && fileEnd <= undescribedByteCount {
				return fmt.Errorf("it is a concatenation of files, of which the second starts at byte %d; import them separately or as a directory", fileEnd)
			}
		}
	}
	return nil
}

// getParquetDataEnd returns the offset at which the last column chunk ends.
func getParquetDataEnd(footer *metadata.FileMetaData) (end int64) {
	for _, group := range footer.RowGroups {
		for _, column := range group.Columns {
			if chunk := column.MetaData; chunk != nil {
				end = max(end, getChunkStart(chunk.DataPageOffset, chunk.GetDictionaryPageOffset())+chunk.TotalCompressedSize)
			}
		}
	}
	return end
}

// getArrowFooterRange returns the offsets of the footer of an IPC file.
func getArrowFooterRange(content []byte) (start, end int) {
	end = len(content) - len(ipc.Magic) - footerLengthSize
	return end - int(binary.LittleEndian.Uint32(content[end:])), end
}

// countUndescribedArrowBytes returns the distance from the last record batch of an IPC file to its footer.
func countUndescribedArrowBytes(content []byte) int64 {
	start, end := getArrowFooterRange(content)
	footer := flatbuffers.Table{Bytes: content[start:end], Pos: flatbuffers.GetUOffsetT(content[start:end])}
	var dataEnd int64
	if batches := flatbuffers.UOffsetT(footer.Offset(footerBatchesSlot)); batches != 0 {
		for index := range flatbuffers.UOffsetT(footer.VectorLen(batches)) {
			block := footer.Vector(batches) + index*blockSize
			dataEnd = max(dataEnd, footer.GetInt64(block)+int64(footer.GetInt32(block+blockMetadataSizeOffset))+footer.GetInt64(block+blockBodySizeOffset))
		}
	}
	return int64(start) - dataEnd
}
