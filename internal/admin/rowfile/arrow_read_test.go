package rowfile

import (
	"bytes"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/endian"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

// encodeBigEndianRow returns the row {key: 7, vector: [1.5]} as an IPC file and as an IPC stream.
func encodeBigEndianRow(t *testing.T) (file, stream string) {
	schema := arrow.NewSchemaWithEndian([]arrow.Field{
		{Name: "key", Type: arrow.PrimitiveTypes.Uint32}, {Name: "vector", Type: arrow.FixedSizeListOf(1, arrow.PrimitiveTypes.Float32)},
	}, nil, endian.BigEndian)
	builder := array.NewRecordBuilder(memory.DefaultAllocator, schema)
	builder.Field(0).(*array.Uint32Builder).Append(bits.ReverseBytes32(7))
	vectors := builder.Field(1).(*array.FixedSizeListBuilder)
	vectors.Append(true)
	vectors.ValueBuilder().(*array.Float32Builder).Append(math.Float32frombits(bits.ReverseBytes32(math.Float32bits(1.5))))
	batch := builder.NewRecordBatch()
	var fileContent, streamContent bytes.Buffer
	fileWriter, err := ipc.NewFileWriter(&fileContent, ipc.WithSchema(schema))
	require.NoError(t, err)
	for _, writer := range []batchWriter{fileWriter, ipc.NewWriter(&streamContent, ipc.WithSchema(schema))} {
		require.NoError(t, writer.Write(batch))
		require.NoError(t, writer.Close())
	}
	return fileContent.String(), streamContent.String()
}

func TestBigEndianArrowIsReadAndLeftUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.arrow")
	file, stream := encodeBigEndianRow(t)
	for _, content := range []string{file, stream} {
		rows, err := readContent(t, path, content, ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, []client.Row{{Key: "7", Vector: []float32{1.5}}}, rows)
		stored, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(stored))
	}
}

func TestArrowStreamMustEndAtItsMarker(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.arrow")
	_, stream := encodeBigEndianRow(t)
	_, err := readContent(t, path, stream+stream, ReadOptions{})
	require.ErrorContains(t, err, "follow the end of the stream")
	for size := range len(stream) {
		_, err := readContent(t, path, stream[:size], ReadOptions{})
		require.Error(t, err, "truncated to %d bytes", size)
	}
}
