package rowfile

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// encodeParquetRow returns an uncompressed file with one row. pandasColumn holds the pandas metadata of the absent column p.
func encodeParquetRow(t *testing.T, key, pandasColumn string) string {
	schemaMetadata := arrow.MetadataFrom(map[string]string{"pandas": `{"columns": [{"field_name": "p", ` + pandasColumn + `}]}`})
	schema := arrow.NewSchema([]arrow.Field{{Name: "key", Type: arrow.BinaryTypes.String}, {Name: "vector", Type: arrow.BinaryTypes.String}}, &schemaMetadata)
	builder := array.NewRecordBuilder(memory.DefaultAllocator, schema)
	builder.Field(0).(*array.StringBuilder).Append(key)
	builder.Field(1).(*array.StringBuilder).Append("[1]")
	var file bytes.Buffer
	writer, err := pqarrow.NewFileWriter(schema, &file, parquet.NewWriterProperties(parquet.WithDictionaryDefault(false), parquet.WithStats(false)), pqarrow.DefaultWriterProps())
	require.NoError(t, err)
	require.NoError(t, writer.Write(builder.NewRecordBatch()))
	require.NoError(t, writer.Close())
	return file.String()
}

func TestParquetPageAboveTheLibraryLimitIsRead(t *testing.T) {
	key := strings.Repeat("k", int(parquet.DefaultMaxCompressedPageSize))
	rows, err := readContent(t, filepath.Join(t.TempDir(), "rows.parquet"), encodeParquetRow(t, key, `"numpy_type": "str"`), ReadOptions{})
	require.NoError(t, err)
	require.True(t, rows[0].Key == key)
}

func TestExportedParquetPagesHaveChecksums(t *testing.T) {
	const dimension = 1024
	var file bytes.Buffer
	writer, err := NewWriter(&file, ".parquet", dimension, false)
	require.NoError(t, err)
	// The rows fill more than one row group.
	rows := make([]client.Row, maxBatchSize/(4*dimension)+10)
	for index := range rows {
		rows[index] = client.Row{Key: fmt.Sprint(index), Vector: make([]float32, dimension)}
		rows[index].Vector[0] = float32(index) + 0.123
	}
	require.NoError(t, writer.WriteRows(rows))
	require.NoError(t, writer.Close())
	path := filepath.Join(t.TempDir(), "rows.parquet")
	actual, err := readContent(t, path, file.String(), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, actual, len(rows))
	for _, index := range []int{0, len(rows) / 2, len(rows) - 1} {
		require.Equal(t, rows[index], actual[index])
		corrupted := bytes.Clone(file.Bytes())
		corrupted[bytes.Index(corrupted, binary.LittleEndian.AppendUint64(nil, uint64(math.Float32bits(rows[index].Vector[0]))))] ^= 1
		readRows, err := readContent(t, path, string(corrupted), ReadOptions{})
		require.ErrorContains(t, err, "has the checksum")
		require.Empty(t, readRows)
	}
}

func TestPartitionHasTheTypeThatPandasRecords(t *testing.T) {
	for _, test := range []struct {
		pandasType, numPyType, text string
		storedType                  attributeschema.Type
		expected                    any
		expectedError               string
	}{
		{pandasType: "object", numPyType: "large_string[pyarrow]", text: "10115", expected: "10115"},
		{pandasType: "object", numPyType: "timedelta64[us]", text: "15000000", expected: 15.0},
		{pandasType: "object", numPyType: "duration[ms][pyarrow]", text: "1500", storedType: attributeschema.Number, expected: 1.5},
		{pandasType: "datetime", numPyType: "datetime64[us]", text: "2024-01-01 10%3A00%3A00.000000", expected: "2024-01-01 10:00:00.000000"},
		{pandasType: "datetimetz", numPyType: "datetime64[ns]", text: "2024-01-01 09%3A00%3A00.000000Z", storedType: attributeschema.String, expected: "2024-01-01 09:00:00.000000Z"},
		{pandasType: "decimal", numPyType: "object", text: "1.10", expected: json.Number("1.1")},
		{pandasType: "float64", numPyType: "float64", text: "nan", expected: nil},
		{pandasType: "categorical", numPyType: "int8", text: "Berlin", expected: "Berlin"},
		{pandasType: "categorical", numPyType: "int8", text: "10115", expectedError: "categorical"},
		{pandasType: "categorical", numPyType: "int8", text: "10115", storedType: attributeschema.String, expected: "10115"},
		{pandasType: "categorical", numPyType: "int8", text: "10115", storedType: attributeschema.Integer, expected: json.Number("10115")},
	} {
		t.Run(test.pandasType, func(t *testing.T) {
			content := encodeParquetRow(t, "a", fmt.Sprintf(`"pandas_type": %q, "numpy_type": %q`, test.pandasType, test.numPyType))
			values, err := readPartitionValues(t, writeFiles(t, map[string]string{"p=" + test.text + "/a.parquet": content}), test.storedType)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, []any{test.expected}, values)
		})
	}
}

func TestCorruptSchemaOfAnExportIsRefused(t *testing.T) {
	var file bytes.Buffer
	writer, err := NewWriter(&file, "rows.parquet", 1, false)
	require.NoError(t, err)
	expected := []client.Row{{Key: "a", Vector: []float32{1}, Attributes: map[string]any{"title": "b"}}}
	require.NoError(t, writer.WriteRows(expected))
	require.NoError(t, writer.Close())
	path, footerEnd := filepath.Join(t.TempDir(), "rows.parquet"), file.Len()-footerLengthSize-len(parquetMagic)
	footerStart := footerEnd - int(binary.LittleEndian.Uint32(file.Bytes()[footerEnd:]))
	for offset := range bytes.Index(file.Bytes()[footerStart:], []byte(attributesColumn)) + len(attributesColumn) {
		corrupted := bytes.Clone(file.Bytes())
		corrupted[footerStart+offset] ^= 2
		if actual, err := readContent(t, path, string(corrupted), ReadOptions{}); err == nil {
			require.Equal(t, expected, actual, "byte %d of the footer", offset)
		}
	}
}
