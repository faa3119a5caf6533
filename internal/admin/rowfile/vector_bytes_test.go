package rowfile

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/stretchr/testify/require"
)

func TestVectorBytesHaveTheNamedType(t *testing.T) {
	const base64Bytes = `"ADgAvQ=="`
	for columnType, value := range map[arrow.DataType]string{
		arrow.ListOf(arrow.PrimitiveTypes.Uint8): "[0, 56, 0, 189]", arrow.BinaryTypes.Binary: base64Bytes,
		arrow.BinaryTypes.LargeBinary: base64Bytes, &arrow.FixedSizeBinaryType{ByteWidth: 4}: base64Bytes,
	} {
		schema := arrow.NewSchema([]arrow.Field{{Name: VectorColumn, Type: columnType}}, nil)
		batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"vector": `+value+"}]"))
		require.NoError(t, err)
		var content bytes.Buffer
		writer := ipc.NewWriter(&content, ipc.WithSchema(schema))
		require.NoError(t, writer.Write(batch))
		require.NoError(t, writer.Close())
		path := filepath.Join(t.TempDir(), "rows.arrows")
		for typeName, expected := range map[string][]float32{"float16": {0.5, -1.25}, "bfloat16": {0x1p-15, -0x1p-5}, "float32": {-0x1.007p-5}} {
			rows, err := readContent(t, path, content.String(), ReadOptions{VectorBytes: typeName})
			require.NoError(t, err, columnType)
			require.Equal(t, expected, rows[0].Vector, columnType)
		}
		if _, err := readPath(path, ReadOptions{}); value == base64Bytes {
			require.ErrorContains(t, err, VectorBytesHint)
		}
	}
	for _, vector := range []string{"[0, 56, 0]", "[0, 256]", "[0, -1]", "[0, 0.5]"} {
		_, err := readContent(t, filepath.Join(t.TempDir(), "rows.jsonl"), `{"vector": `+vector+"}", ReadOptions{VectorBytes: "float16"})
		require.ErrorContains(t, err, "line 1: vector is", vector)
	}
}
