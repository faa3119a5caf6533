package rowfile

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/stretchr/testify/require"
)

// A length with a high byte of 0x7f asks for more memory than any machine has, which would end the process.
func TestCorruptArrowLengthIsAnError(t *testing.T) {
	metadata := arrow.MetadataFrom(map[string]string{"name": "value"})
	schema := arrow.NewSchema([]arrow.Field{
		{Name: "key", Type: arrow.BinaryTypes.String, Metadata: metadata}, {Name: "vector", Type: arrow.ListOf(arrow.PrimitiveTypes.Float32)},
	}, &metadata)
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"key": "a", "vector": [1]}]`))
	require.NoError(t, err)
	var file, stream bytes.Buffer
	fileWriter, err := ipc.NewFileWriter(&file, ipc.WithSchema(schema), ipc.WithLZ4())
	require.NoError(t, err)
	require.NoError(t, fileWriter.Write(batch))
	require.NoError(t, fileWriter.Close())
	streamWriter := ipc.NewWriter(&stream, ipc.WithSchema(schema), ipc.WithLZ4())
	require.NoError(t, streamWriter.Write(batch))
	require.NoError(t, streamWriter.Close())

	path := filepath.Join(t.TempDir(), "rows.arrow")
	for _, content := range [][]byte{file.Bytes(), stream.Bytes()} {
		_, err := readContent(t, path, string(content), ReadOptions{})
		require.NoError(t, err)
		errorCount := 0
		for offset := 3; offset < len(content); offset += 2 {
			corrupted := slices.Clone(content)
			corrupted[offset] = 0x7f
			if _, err := readContent(t, path, string(corrupted), ReadOptions{}); err != nil {
				errorCount++
			}
		}
		require.Positive(t, errorCount)
	}
}
