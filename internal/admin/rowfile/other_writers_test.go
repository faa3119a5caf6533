package rowfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/stretchr/testify/require"
)

// readWriterFile reads a file of testdata/writers from directory. PySpark 4.3.0 and fastparquet 2026.11.0 wrote them.
func readWriterFile(t *testing.T, directory, name string) map[string]any {
	content, err := os.ReadFile(filepath.Join("testdata/writers", name))
	require.NoError(t, err)
	rows, err := readPath(writeFiles(t, map[string]string{filepath.Join(directory, name): string(content)}), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
	return rows[0].Attributes
}

// readAnnotatedValue reads a Parquet file with keyValues in its footer, whose column "value" holds the JSON text valueText.
// The key "created_by" also replaces the name of Spark's writer.
func readAnnotatedValue(t *testing.T, valueType arrow.DataType, valueText string, keyValues map[string]string) (any, error) {
	schema := arrow.NewSchema([]arrow.Field{
		{Name: KeyColumn, Type: arrow.BinaryTypes.String}, {Name: VectorColumn, Type: arrow.BinaryTypes.String}, {Name: "value", Type: valueType, Nullable: true},
	}, new(arrow.MetadataFrom(keyValues)))
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"key": "a", "vector": "[1]", "value": `+valueText+`}]`))
	require.NoError(t, err)
	var file bytes.Buffer
	writer, err := pqarrow.NewFileWriter(schema, &file, parquet.NewWriterProperties(parquet.WithCreatedBy(cmp.Or(keyValues["created_by"], "parquet-mr version 1.17.0"))), pqarrow.DefaultWriterProps())
	require.NoError(t, err)
	require.NoError(t, writer.Write(batch))
	require.NoError(t, writer.Close())
	rows, err := readContent(t, filepath.Join(t.TempDir(), "rows.parquet"), file.String(), ReadOptions{})
	if err != nil {
		return nil, err
	}
	return rows[0].Attributes["value"], nil
}

func TestSparkIntervalIsSeconds(t *testing.T) {
	require.Equal(t, map[string]any{"length": 90.0}, readWriterFile(t, "", "spark_interval.parquet"))
	describeValue := func(sparkType string) map[string]string {
		return map[string]string{"org.apache.spark.sql.parquet.row.metadata": `{"type": "struct", "fields": [{"name": "value", "type": ` + sparkType + `}]}`}
	}
	element := arrow.StructOf(arrow.Field{Name: "count", Type: arrow.PrimitiveTypes.Int64}, arrow.Field{Name: "length", Type: arrow.PrimitiveTypes.Int64})
	value, err := readAnnotatedValue(t, arrow.ListOf(element), `[{"count": 2, "length": 1500000}]`, describeValue(
		`{"type": "array", "elementType": {"type": "struct", "fields": [{"name": "count", "type": "long"}, {"name": "length", "type": "interval second"}]}}`))
	require.NoError(t, err)
	require.Equal(t, []any{map[string]any{"count": json.Number("2"), "length": 1.5}}, value)

	_, err = readAnnotatedValue(t, arrow.PrimitiveTypes.Int32, "3", describeValue(`"interval year to month"`))
	require.ErrorContains(t, err, "3 months")
	rewritten := describeValue(`"interval day"`)
	rewritten["created_by"] = "parquet-cpp-arrow version 22.0.0"
	_, err = readAnnotatedValue(t, arrow.PrimitiveTypes.Int64, "90", rewritten)
	require.ErrorContains(t, err, "unit is unknown")
	value, err = readAnnotatedValue(t, arrow.PrimitiveTypes.Float64, "1.5", rewritten)
	require.NoError(t, err)
	require.Equal(t, 1.5, value, "another writer has converted the column and kept the metadata") //nolint:testifylint // The type matters too.
}

func TestJulianDateOfSparkIsRefused(t *testing.T) {
	for _, keyValues := range []map[string]string{{"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyDateTime": ""}, {"org.apache.spark.version": "2.4.8"}} {
		for valueType, texts := range map[arrow.DataType][2]string{
			arrow.FixedWidthTypes.Date32:       {"1500-01-10", "1582-10-15"},
			arrow.FixedWidthTypes.Timestamp_us: {"1880-03-01T10:00:00Z", "2024-03-01T10:00:00.000000000Z"},
		} {
			_, err := readAnnotatedValue(t, valueType, `"`+texts[0]+`"`, keyValues)
			require.ErrorContains(t, err, "Julian")
			value, err := readAnnotatedValue(t, valueType, `"`+strings.Replace(texts[1], ".000000000", "", 1)+`"`, keyValues)
			require.NoError(t, err)
			require.Equal(t, texts[1], value)
		}
	}
	value, err := readAnnotatedValue(t, arrow.FixedWidthTypes.Date32, `"1500-01-10"`, map[string]string{"org.apache.spark.version": "3.5.0"})
	require.NoError(t, err)
	require.Equal(t, "1500-01-10", value)
	_, err = readAnnotatedValue(t, arrow.FixedWidthTypes.Timestamp_us, `"1880-03-01T10:00:00Z"`,
		map[string]string{"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyDateTime": "", "org.apache.spark.timeZone": "UTC"})
	require.NoError(t, err)
}

func TestNestedListInTheLegacyLayoutIsAList(t *testing.T) {
	expected := []any{[]any{json.Number("1"), json.Number("2")}, []any{json.Number("3")}}
	require.Equal(t, map[string]any{"boxes": expected}, readWriterFile(t, "", "spark_legacy_lists.parquet"))
}

func TestFastparquetColumnsHaveTheirPandasTypes(t *testing.T) {
	for text, seconds := range map[string]float64{"0 days 00:01:30": 90, "-1 days +23:59:58.900000": -1.1} {
		require.Equal(t, map[string]any{"zip": "80331", "n": json.Number("2"), "td": seconds, "len": 190_000.0, "lms": 90.0, "lns": 90.0},
			readWriterFile(t, "zip=80331/n=2/td="+text, "fastparquet.parquet"))
	}
}

func TestUnnamedDaskIndexIsIgnored(t *testing.T) {
	require.True(t, ReadOptions{}.isIgnored("__null_dask_index__"))
	require.False(t, ReadOptions{KeyColumn: "__null_dask_index__"}.isIgnored("__null_dask_index__"))
}

func TestHuggingFaceCacheFileIsSkipped(t *testing.T) {
	const cacheName = "cache-0123456789abcdef_00000_of_00002.arrow"
	content := encodeExportedRow(t, cacheName)
	for descriptionName, expectedCount := range map[string]int{"dataset_info.json": 1, "stats.json": 2} {
		directory := writeFiles(t, map[string]string{"data-00000-of-00001.arrow": content, cacheName: content, descriptionName: "{}"})
		for input, expectedCount := range map[string]int{"": expectedCount, "*.arrow": expectedCount, cacheName: 1} {
			rows, err := readPath(filepath.Join(directory, input), ReadOptions{})
			require.NoError(t, err)
			require.Len(t, rows, expectedCount, input)
		}
		dataset, err := OpenDataset(t.Context(), []string{filepath.Join(directory, cacheName), filepath.Join(directory, "data-00000-of-00001.arrow")}, ReadOptions{})
		require.NoError(t, err)
		require.Len(t, dataset.files, expectedCount, "a shell has expanded the pattern")
	}
}

func TestDataFileWithAnUnderscoreIsNotSkippedSilently(t *testing.T) {
	for _, extension := range []string{".jsonl", ".jsonl.gz", ".parquet"} {
		content := encodeExportedRow(t, extension)
		directory := writeFiles(t, map[string]string{"day=1/DSC_0001" + extension: content, "day=1/_DSC0002" + extension: content, "day=1/" + SuccessMarker: ""})
		for _, input := range []string{"", "*/*" + extension, "**"} {
			_, err := readPath(filepath.Join(directory, input), ReadOptions{})
			require.ErrorContains(t, err, "_DSC0002"+extension, input)
		}
		for _, input := range []string{"**/[!_]*" + extension, "**/_*", "day=1/_DSC0002" + extension} {
			rows, err := readPath(filepath.Join(directory, input), ReadOptions{})
			require.NoError(t, err)
			require.Len(t, rows, 1, input)
		}
	}
	_, err := readPath(writeFiles(t, map[string]string{"a.embedding": formatLine("a"), "_b.embedding": formatLine("b")}), ReadOptions{Format: "json"})
	require.ErrorContains(t, err, "_b.embedding")
	directory := writeFiles(t, map[string]string{"a.json": formatLine("a"), "_index.json": `{"count": 1}`, "_summary.parquet": "", "_old/a.json": formatLine("b")})
	dataset, err := OpenDataset(t.Context(), []string{directory}, ReadOptions{})
	require.NoError(t, err)
	require.Len(t, dataset.files, 1)
	require.Len(t, dataset.MetadataFiles, 3)
}

func TestDefaultPandasIndexCanBeTheKey(t *testing.T) {
	metadata := arrow.MetadataFrom(map[string]string{"pandas": `{"index_columns": [{"kind": "range", "name": null, "start": 0, "stop": 1, "step": 1}]}`})
	schema := arrow.NewSchema([]arrow.Field{{Name: VectorColumn, Type: arrow.BinaryTypes.String}}, &metadata)
	batch, _, err := array.RecordFromJSON(memory.DefaultAllocator, schema, strings.NewReader(`[{"vector": "[1]"}]`))
	require.NoError(t, err)
	for keyColumn, expectedKey := range map[string]string{unnamedIndexColumn: "0", "": ""} {
		decoder, err := newRowDecoder(table{schema: schema, countRows: func() (int64, error) { return 1, nil }}, ReadOptions{KeyColumn: keyColumn})
		require.NoError(t, err)
		row, err := decoder.decodeRow(batch, 0, 0)
		require.NoError(t, err)
		require.Equal(t, expectedKey, row.Key)
		require.Empty(t, row.Attributes)
	}
}

func TestKeyLikePartitionStopsAnImportWithoutKeys(t *testing.T) {
	directory := writeFiles(t, map[string]string{"photo_id=7/a.jsonl": `{"vector": [1]}`, "photo_id=7/output/a.jsonl": `{"vector": [1]}`})
	path := filepath.Join(directory, "photo_id=7/a.jsonl")
	_, err := readPath(path, ReadOptions{})
	require.ErrorContains(t, err, `--key-column "photo_id"`)
	for _, options := range []ReadOptions{{KeyColumn: "photo_id"}, {HasNoKeyColumn: true}, {KeyPrefix: "p"}, {IgnoredColumns: []string{"photo_id"}}} {
		_, err := readPath(path, options)
		require.NoError(t, err)
	}
	_, err = readPath(filepath.Join(directory, "photo_id=7/output"), ReadOptions{})
	require.NoError(t, err, "an outer partition")
}
