package rowfile

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
)

const (
	parquetBatchRowCount = 1024
	// maxParquetPageSize bounds the memory for one column. DuckDB ends a page only after 100 MiB, above the library's default limit.
	maxParquetPageSize = 512 << 20
)

func countParquetRows(source inputFile, _ ReadOptions) (int64, error) {
	footer, err := readParquetFooter(source)
	if err != nil {
		return 0, err
	}
	return footer.NumRows, nil
}

func readParquet(source inputFile, options ReadOptions, handleRow func(Row) error) error {
	footer, err := readParquetFooter(source)
	if err != nil {
		return err
	}
	var leafIndexes []int
	for index := range footer.Schema.NumColumns() {
		if !options.isIgnored(footer.Schema.ColumnRoot(index).Name()) {
			leafIndexes = append(leafIndexes, index)
		}
	}
	encodings, err := verifyColumnChunks(source, footer, leafIndexes)
	if err != nil {
		return err
	}
	reader, err := openRecordReader(source, footer, leafIndexes, options)
	if err != nil {
		return err
	}
	defer reader.Release()
	var readRowCount int64
	readBatch := func() (arrow.RecordBatch, error) {
		batch, err := reader.Read()
		switch {
		case err == nil:
			readRowCount += batch.NumRows()
			err = repairListColumns(batch)
		case err != io.EOF: //nolint:errorlint // The library wraps io.EOF to report a truncated file.
			err = fmt.Errorf("%w; the file is corrupt, or uses an unsupported form of one of its encodings %s; in that case rewrite it with %s", err, encodings, duckDBRewriteCommand)
		case readRowCount != footer.NumRows:
			err = fmt.Errorf("invalid Parquet file: it holds %d rows, expected %d", readRowCount, footer.NumRows)
		}
		return batch, err
	}
	return table{
		schema: arrow.NewSchema(reader.Schema().Fields(), new(footer.getSchemaMetadata())), readBatch: readBatch,
		getProgress: func(_ int, rowCount int64) float64 { return float64(rowCount) / float64(footer.NumRows) },
		countRows:   func() (int64, error) { return footer.NumRows, nil },
	}.readRows(options, handleRow)
}

func openRecordReader(source inputFile, footer parquetFooter, leafIndexes []int, options ReadOptions) (pqarrow.RecordReader, error) {
	allocator := newLimitedAllocator(source.size)
	properties := parquet.NewReaderProperties(allocator)
	// Otherwise the library loads a whole column of a row group, which pandas makes a million rows long.
	properties.BufferedStreamEnabled = true
	properties.MaxCompressedPageSize, properties.MaxUncompressedPageSize = min(source.size, maxParquetPageSize), maxParquetPageSize
	prepareStoredArrowSchema(footer)
	parquetFile, err := file.NewParquetReader(source, file.WithReadProps(properties), file.WithMetadata(footer.FileMetaData))
	if err != nil {
		return nil, fmt.Errorf("invalid Parquet file: %w", err)
	}
	fileReader, err := pqarrow.NewFileReader(parquetFile, pqarrow.ArrowReadProperties{BatchSize: parquetBatchRowCount}, allocator)
	if err != nil {
		return nil, fmt.Errorf("unsupported Parquet schema: %w", err)
	}
	if err := verifyExportColumns(footer); err != nil {
		return nil, err
	}
	// The library keeps the metadata of a nested field only in the stored schema.
	if stored := fileReader.Manifest.OriginSchema; stored != nil {
		if err := rejectPeriods(stored, options); err != nil {
			return nil, err
		}
	}
	if err := footer.applyConvertedTypes(fileReader.Manifest); err != nil {
		return nil, err
	}
	reader, err := fileReader.GetRecordReader(context.Background(), leafIndexes, nil)
	if err != nil {
		return nil, fmt.Errorf("invalid Parquet file: %w", err)
	}
	return reader, nil
}

// verifyExportColumns compares the two copies of the columns in the footer of an export, which has no checksum.
func verifyExportColumns(footer parquetFooter) error {
	text := footer.KeyValueMetadata().FindValue("ARROW:schema")
	if text == nil || !strings.HasPrefix(footer.GetCreatedBy(), exportCreatorPrefix) {
		return nil
	}
	var arrowColumns []tableColumn
	if reader, err := ipc.NewReader(base64.NewDecoder(base64.RawStdEncoding, strings.NewReader(strings.TrimRight(*text, "=")))); err == nil {
		defer reader.Release()
		arrowColumns = listArrowColumns(reader.Schema())
	}
	if areExportColumns(arrowColumns) && !slices.Equal(footer.listColumns(), arrowColumns) {
		return errors.New("the file is corrupt: the Parquet schema in its footer has other columns than the Arrow schema")
	}
	return nil
}

// verifyColumnChunks checks the compression and the checksums of the given columns, and returns their encodings.
func verifyColumnChunks(source inputFile, footer parquetFooter, leafIndexes []int) ([]string, error) {
	encodings, verifier := map[string]bool{}, newChecksumVerifier(source)
	for groupIndex := range footer.NumRowGroups() {
		for _, leafIndex := range leafIndexes {
			chunk, err := footer.RowGroup(groupIndex).ColumnChunk(leafIndex)
			if err != nil {
				return nil, fmt.Errorf("invalid Parquet file: %w", err)
			}
			column := footer.Schema.ColumnRoot(leafIndex).Name()
			if _, err := compress.GetCodec(chunk.Compression()); err != nil {
				return nil, fmt.Errorf("column %.64q has the unsupported compression %s; rewrite it with %s", column, chunk.Compression(), footer.formatPyArrowRewrite())
			}
			if chunk.Type() == parquet.Types.FixedLenByteArray && slices.Contains(chunk.Encodings(), parquet.Encodings.DeltaByteArray) {
				return nil, fmt.Errorf("column %.64q has the unsupported encoding %s for fixed-length values; rewrite it with %s", column, parquet.Encodings.DeltaByteArray, footer.formatPyArrowRewrite())
			}
			if err := verifier.verifyChunk(chunk); errors.Is(err, errPageTooLarge) {
				return nil, fmt.Errorf("column %.64q: %w; rewrite the file with %s", column, err, footer.formatPyArrowRewrite())
			} else if err != nil {
				return nil, fmt.Errorf("the file is corrupt: column %.64q of row group %d: %w", column, groupIndex, err)
			}
			for _, encoding := range chunk.Encodings() {
				encodings[encoding.String()] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(encodings)), nil
}

// formatPyArrowRewrite avoids PyArrow's default unit for INT96, nanoseconds, in which a remote time wraps around without an error.
func (f parquetFooter) formatPyArrowRewrite() string {
	if !slices.Contains(slices.Collect(maps.Values(f.convertedTypesByLeaf)), int96Type) {
		return fmt.Sprintf(pyArrowRewriteFormat, "")
	}
	return fmt.Sprintf(pyArrowRewriteFormat, ", coerce_int96_timestamp_unit='us'") +
		", which truncates INT96 times to microseconds; 'ns' is correct only for the years 1678 to 2261"
}
