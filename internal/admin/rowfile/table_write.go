package rowfile

import (
	"encoding/json"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"

	"github.com/gunnarsen-visual/veclog/client"
)

// maxBatchSize is the size in bytes of an Arrow record batch or a Parquet row group.
const maxBatchSize = 30 << 20

type batchWriter interface {
	Write(arrow.RecordBatch) error
	Close() error
}

// tableWriter writes attributes as JSON text, because their names and types can differ from row to row.
type tableWriter struct {
	output       batchWriter
	builder      *array.RecordBuilder
	bufferedSize int
}

func newTableSchema(dimension int, hasVersions bool) *arrow.Schema {
	fields := []arrow.Field{
		{Name: KeyColumn, Type: arrow.BinaryTypes.String},
		{Name: VectorColumn, Type: arrow.FixedSizeListOf(int32(dimension), arrow.PrimitiveTypes.Float32)},
		{Name: attributesColumn, Type: arrow.BinaryTypes.String},
	}
	if hasVersions {
		fields = append(fields, arrow.Field{Name: versionColumn, Type: arrow.PrimitiveTypes.Uint64, Nullable: true})
	}
	return arrow.NewSchema(fields, nil)
}

func newArrowWriter(output io.Writer, dimension int, hasVersions bool) (Writer, error) {
	schema := newTableSchema(dimension, hasVersions)
	writer, err := ipc.NewFileWriter(output, ipc.WithSchema(schema))
	return &tableWriter{output: batchChecksumWriter{writer}, builder: array.NewRecordBuilder(memory.DefaultAllocator, schema)}, err
}

// maxStatisticSize keeps the metadata of a column chunk, with up to four such values, below 4 KiB. The library encodes it into a buffer
// of that size and never flushes it, so any excess would put part of it between the pages, where pageChecksumWriter expects none.
const maxStatisticSize = 512

func newParquetWriter(output io.Writer, dimension int, hasVersions bool) (Writer, error) {
	schema := newTableSchema(dimension, hasVersions)
	// Embeddings neither repeat nor compress.
	properties := parquet.NewWriterProperties(parquet.WithDictionaryDefault(false), parquet.WithMaxStatsSize(maxStatisticSize),
		parquet.WithCompressionFor(KeyColumn, compress.Codecs.Snappy), parquet.WithCompressionFor(attributesColumn, compress.Codecs.Snappy))
	writer := &pageChecksumWriter{output: output, outputOffsets: map[int64]int64{}}
	var err error
	writer.encoder, err = pqarrow.NewFileWriter(schema, &writer.encoded, properties, pqarrow.NewArrowWriterProperties(pqarrow.WithStoreSchema()))
	return &tableWriter{output: writer, builder: array.NewRecordBuilder(memory.DefaultAllocator, schema)}, err
}

func (w *tableWriter) WriteRows(rows []client.Row) error {
	keys, vectors, attributes := w.builder.Field(0).(*array.StringBuilder), w.builder.Field(1).(*array.FixedSizeListBuilder), w.builder.Field(2).(*array.StringBuilder)
	for _, row := range rows {
		text, err := json.Marshal(formatAttributes(row.Attributes))
		if err != nil {
			return err
		}
		keys.Append(row.Key)
		vectors.Append(true)
		vectors.ValueBuilder().(*array.Float32Builder).AppendValues(row.Vector, nil)
		attributes.BinaryBuilder.Append(text)
		if w.builder.Schema().HasField(versionColumn) {
			w.builder.Field(3).(*array.Uint64Builder).AppendValues([]uint64{row.Version}, []bool{row.Version != 0})
		}
		if w.bufferedSize += len(row.Key) + 4*len(row.Vector) + len(text); w.bufferedSize >= maxBatchSize {
			if err := w.writeBatch(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *tableWriter) writeBatch() error {
	batch := w.builder.NewRecordBatch()
	defer batch.Release()
	w.bufferedSize = 0
	return w.output.Write(batch)
}

func (w *tableWriter) Close() error {
	defer w.builder.Release()
	if w.bufferedSize > 0 {
		if err := w.writeBatch(); err != nil {
			return err
		}
	}
	return w.output.Close()
}
