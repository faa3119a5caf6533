package rowfile

import (
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/cespare/xxhash/v2"
)

// batchChecksumKey names the checksum in the custom metadata of an exported record batch. Arrow defines none.
const batchChecksumKey = "veclog.xxh64"

// batchChecksumWriter adds a checksum to each batch of an export.
type batchChecksumWriter struct{ batchWriter }

func (w batchChecksumWriter) Write(batch arrow.RecordBatch) error {
	metadata := arrow.NewMetadata([]string{batchChecksumKey}, []string{computeBatchChecksum(batch)})
	withChecksum := array.NewRecordBatchWithMetadata(batch.Schema(), batch.Columns(), batch.NumRows(), metadata)
	defer withChecksum.Release()
	return w.batchWriter.Write(withChecksum)
}

// computeBatchChecksum covers the names and values of an export's columns, and not their padding.
func computeBatchChecksum(batch arrow.RecordBatch) string {
	digest := xxhash.New()
	for index, column := range batch.Columns() {
		fmt.Fprintln(digest, batch.ColumnName(index), batch.NumRows(), column.NullN())
		switch column := column.(type) {
		case *array.String:
			_, _ = digest.Write(arrow.Int32Traits.CastToBytes(column.ValueOffsets()))
			_, _ = digest.Write(column.ValueBytes())
		case *array.FixedSizeList:
			if components, isFloat32 := column.ListValues().(*array.Float32); isFloat32 && components.NullN() == 0 {
				_, _ = digest.Write(arrow.Float32Traits.CastToBytes(components.Float32Values()))
			}
		}
	}
	return fmt.Sprintf("%016x", digest.Sum64())
}

// verifyBatchChecksum accepts a batch without a checksum.
func verifyBatchChecksum(batch arrow.RecordBatch) error {
	withMetadata, hasMetadata := batch.(arrow.RecordBatchWithMetadata)
	if !hasMetadata {
		return nil
	}
	if expected, exists := withMetadata.Metadata().GetValue(batchChecksumKey); exists {
		if actual := computeBatchChecksum(batch); actual != expected {
			return fmt.Errorf("the file is corrupt: the batch has checksum %s, expected %.16q", actual, expected)
		}
	}
	return nil
}
