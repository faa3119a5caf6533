package rowfile

import (
	"bufio"
	"context"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/thrift/lib/go/thrift"
)

// These are field IDs of PageHeader in parquet.thrift.
const (
	uncompressedPageSizeField = 2
	compressedPageSizeField   = 3
	pageChecksumField         = 4
)

var errPageTooLarge = fmt.Errorf("a page exceeds the limit of %d bytes", maxParquetPageSize)

// checksumVerifier checks the optional CRC-32 of each page, which the library neither checks nor exposes.
type checksumVerifier struct {
	source     inputFile
	pages      *bufio.Reader
	copyBuffer []byte
}

func newChecksumVerifier(source inputFile) checksumVerifier {
	return checksumVerifier{source, bufio.NewReader(nil), make([]byte, 256<<10)}
}

func newThriftProtocol(transport thrift.TTransport) thrift.TProtocol {
	return thrift.NewTCompactProtocolConf(transport, &thrift.TConfiguration{})
}

// getChunkStart returns the offset of a column chunk's first page. dictionaryPageOffset is 0 if it has no dictionary.
func getChunkStart(dataPageOffset, dictionaryPageOffset int64) int64 {
	if dictionaryPageOffset > 0 {
		return min(dataPageOffset, dictionaryPageOffset)
	}
	return dataPageOffset
}

func (v checksumVerifier) verifyChunk(chunk *metadata.ColumnChunkMetaData) error {
	start := getChunkStart(chunk.DataPageOffset(), chunk.DictionaryPageOffset())
	section := io.NewSectionReader(v.source, start, v.source.size-start)
	for offset := int64(0); offset < chunk.TotalCompressedSize() && chunk.NumValues() > 0; {
		if _, err := section.Seek(offset, io.SeekStart); err != nil {
			return err
		}
		v.pages.Reset(section)
		fields, isValid := readPageFields(&thrift.StreamTransport{Reader: v.pages})
		pageSize := int64(fields[compressedPageSizeField])
		if !isValid || pageSize < 0 {
			return nil // The library reports the header, unless these bytes follow the last page.
		}
		if size := max(pageSize, int64(fields[uncompressedPageSizeField])); size > maxParquetPageSize {
			return fmt.Errorf("%w: the one at byte %d has %d bytes", errPageTooLarge, start+offset, size)
		}
		readSize, _ := section.Seek(0, io.SeekCurrent)
		pageOffset := readSize - int64(v.pages.Buffered())
		if expected, exists := fields[pageChecksumField]; exists {
			checksum := crc32.NewIEEE()
			if _, err := io.CopyBuffer(checksum, io.LimitReader(v.pages, pageSize), v.copyBuffer); err != nil {
				return err
			}
			if checksum.Sum32() != uint32(expected) {
				return fmt.Errorf("the page at byte %d has the checksum %08x, expected %08x", start+offset, checksum.Sum32(), uint32(expected))
			}
		}
		offset = pageOffset + pageSize
	}
	return nil
}

// readPageFields returns the 32-bit fields of a page header by ID.
func readPageFields(input thrift.TTransport) (fields map[int16]int32, isValid bool) {
	ctx, protocol := context.Background(), newThriftProtocol(input)
	fields = map[int16]int32{}
	for {
		_, fieldType, id, err := protocol.ReadFieldBegin(ctx)
		switch {
		case err != nil || fieldType == thrift.STOP:
			return fields, err == nil
		case fieldType == thrift.I32:
			fields[id], err = protocol.ReadI32(ctx)
		default:
			err = protocol.Skip(ctx, fieldType)
		}
		if err != nil {
			return nil, false
		}
	}
}
