package rowfile

import (
	"bytes"
	"encoding/binary"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/stretchr/testify/require"
)

func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// Parquet's lengths are varints, so one changed byte cannot make a large one.
func TestCorruptParquetLengthAllocatesLittle(t *testing.T) {
	schema := arrow.NewSchema([]arrow.Field{{Name: "key", Type: arrow.BinaryTypes.String}, {Name: "vector", Type: arrow.ListOf(arrow.PrimitiveTypes.Float32)}}, nil)
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"key": "a", "vector": [1]}]`))
	require.NoError(t, err)
	var file bytes.Buffer
	writer, err := pqarrow.NewFileWriter(schema, &file, parquet.NewWriterProperties(parquet.WithCompression(compress.Codecs.Snappy)),
		pqarrow.NewArrowWriterProperties(pqarrow.WithStoreSchema()))
	require.NoError(t, err)
	require.NoError(t, writer.Write(batch))
	require.NoError(t, writer.Close())

	path := filepath.Join(t.TempDir(), "rows.parquet")
	_, err = readContent(t, path, file.String(), ReadOptions{})
	require.NoError(t, err)
	// The letter corrupts the Arrow schema, which the footer holds in base64.
	for _, corruption := range [][]byte{binary.AppendVarint(nil, 1<<31-1), binary.AppendUvarint([]byte{0xfc}, 60<<20), []byte("f")} {
		for offset := range file.Len() {
			corrupted := slices.Clone(file.Bytes())
			copy(corrupted[offset:], corruption)
			startBytes := getAllocatedBytes()
			_, _ = readContent(t, path, string(corrupted), ReadOptions{})
			require.Less(t, getAllocatedBytes()-startBytes, uint64(minAllocationLimit), "bytes %x at offset %d", corruption, offset)
		}
	}
}

func TestEmptyPageNeedsNoCompressionHeader(t *testing.T) {
	for _, compression := range []compress.Compression{compress.Codecs.Snappy, compress.Codecs.Gzip, compress.Codecs.Brotli, compress.Codecs.Zstd, compress.Codecs.Lz4Raw} {
		codec, err := compress.GetCodec(compression)
		require.NoError(t, err)
		decoded, err := compress.Decode(codec, nil, nil)
		require.NoError(t, err, compression)
		require.Empty(t, decoded)
	}
}
