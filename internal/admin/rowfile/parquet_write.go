package rowfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/thrift/lib/go/thrift"
)

// pageChecksumWriter adds the CRC-32 of each page, which the library cannot write, to the library's output. That
// output must have no dictionary, page index or Bloom filter, whose offsets it does not adjust.
type pageChecksumWriter struct {
	// encoder writes to encoded, which holds at most one row group.
	encoder batchWriter
	encoded bytes.Buffer
	output  io.Writer
	// outputOffsets maps the offset of each page boundary in the library's output to that in the file.
	outputOffsets           map[int64]int64
	encodedSize, outputSize int64
}

func (w *pageChecksumWriter) Write(batch arrow.RecordBatch) error {
	if err := w.encoder.Write(batch); err != nil {
		return err
	}
	return w.copyPages(0)
}

func (w *pageChecksumWriter) Close() error {
	if err := w.encoder.Close(); err != nil {
		return err
	}
	trailerSize := footerLengthSize + len(parquetMagic)
	footerSize := int(binary.LittleEndian.Uint32(w.encoded.Bytes()[w.encoded.Len()-trailerSize:]))
	if err := w.copyPages(footerSize + trailerSize); err != nil {
		return err
	}
	footer, err := w.adjustFooter(w.encoded.Next(footerSize))
	if err != nil {
		return err
	}
	_, err = w.output.Write(append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), parquetMagic...))
	return err
}

// copyPages copies all but the last remainingSize encoded bytes.
func (w *pageChecksumWriter) copyPages(remainingSize int) (err error) {
	for w.encoded.Len() > remainingSize {
		var header, page []byte
		initialSize := w.encoded.Len()
		if w.encodedSize == 0 {
			header = w.encoded.Next(len(parquetMagic))
		} else if header, page, err = readPageWithChecksum(&w.encoded); err != nil {
			return fmt.Errorf("add the checksum of the Parquet page at byte %d: %w", w.encodedSize, err)
		}
		for _, data := range [][]byte{header, page} {
			if _, err := w.output.Write(data); err != nil {
				return err
			}
		}
		w.encodedSize, w.outputSize = w.encodedSize+int64(initialSize-w.encoded.Len()), w.outputSize+int64(len(header)+len(page))
		w.outputOffsets[w.encodedSize] = w.outputSize
	}
	return nil
}

// readPageWithChecksum consumes one page, and returns its header with pageChecksumField inserted.
func readPageWithChecksum(encoded *bytes.Buffer) (header, page []byte, err error) {
	original := encoded.Bytes()
	fields, isValid := readPageFields(&thrift.TMemoryBuffer{Buffer: encoded})
	pageSize := int(fields[compressedPageSizeField])
	if !isValid || pageSize < 0 || pageSize > encoded.Len() {
		return nil, nil, errors.New("the page is incomplete")
	}
	input, output := &thrift.TMemoryBuffer{Buffer: bytes.NewBuffer(original[:len(original)-encoded.Len()])}, thrift.NewTMemoryBuffer()
	page = encoded.Next(pageSize)
	fields[pageChecksumField] = int32(crc32.ChecksumIEEE(page))
	ctx, reader, writer := context.Background(), newThriftProtocol(input), newThriftProtocol(output)
	// The fields before the checksum are required 32-bit integers.
	for id := int16(1); id <= pageChecksumField; id++ {
		_, fieldType, nextID, readErr := reader.ReadFieldBegin(ctx)
		err = errors.Join(err, readErr, writer.WriteFieldBegin(ctx, "", thrift.I32, id), writer.WriteI32(ctx, fields[id]))
		if id < pageChecksumField {
			err = errors.Join(err, reader.Skip(ctx, fieldType))
		} else {
			// An ID is encoded relative to the previous one, so only that of the next field changes.
			err = errors.Join(err, writer.WriteFieldBegin(ctx, "", fieldType, nextID))
		}
	}
	return append(output.Bytes(), input.Bytes()...), page, err
}

func (w *pageChecksumWriter) adjustFooter(encoded []byte) ([]byte, error) {
	footer, err := metadata.NewFileMetaData(encoded, nil)
	if err != nil {
		return nil, err
	}
	for _, group := range footer.RowGroups {
		if group.FileOffset != nil {
			*group.FileOffset = w.outputOffsets[*group.FileOffset]
		}
		for _, column := range group.Columns {
			chunk := column.MetaData
			start, hasStart := w.outputOffsets[chunk.DataPageOffset]
			end, hasEnd := w.outputOffsets[chunk.DataPageOffset+chunk.TotalCompressedSize]
			if !hasStart || !hasEnd {
				return nil, fmt.Errorf("the Parquet column chunk at byte %d does not consist of whole pages", chunk.DataPageOffset)
			}
			addedSize := end - start - chunk.TotalCompressedSize
			column.FileOffset, chunk.DataPageOffset = w.outputOffsets[column.FileOffset], start
			for _, size := range []*int64{&chunk.TotalCompressedSize, &chunk.TotalUncompressedSize, &group.TotalByteSize, group.TotalCompressedSize} {
				if size != nil {
					*size += addedSize
				}
			}
		}
	}
	return footer.Serialize(context.Background())
}
