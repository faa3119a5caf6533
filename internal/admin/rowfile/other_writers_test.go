package rowfile

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/stretchr/testify/require"
)

// readWriterFile reads a file of testdata/writers from directory. Unless a test names its writer, PySpark 4.3.0 or fastparquet 2026.11.0 wrote it.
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
	const microsecondsOf1880 = "-2834920800000000"
	for zone, valueType := range map[string]arrow.DataType{
		"UTC": arrow.FixedWidthTypes.Timestamp_us, "GMT": arrow.FixedWidthTypes.Timestamp_us, "Europe/Berlin": &arrow.TimestampType{Unit: arrow.Microsecond},
	} {
		_, err = readAnnotatedValue(t, valueType, microsecondsOf1880,
			map[string]string{"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyDateTime": "", "org.apache.spark.timeZone": zone})
		require.NoError(t, err, zone)
	}
	_, err = readAnnotatedValue(t, &arrow.TimestampType{Unit: arrow.Microsecond}, microsecondsOf1880,
		map[string]string{"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyDateTime": "", "created_by": "parquet-cpp-arrow version 22.0.0"})
	require.ErrorContains(t, err, "Julian", "PyArrow rewrites INT96 without a zone")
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
		if expectedCount == 1 {
			require.ErrorContains(t, err, cacheName, "the user or a shell's pattern has named it")
		} else {
			require.NoError(t, err)
			require.Len(t, dataset.files, 2)
		}
	}
}

func TestSelectedCacheFileIsReadBesideOtherInputs(t *testing.T) {
	content := encodeExportedRow(t, ".arrow")
	directory := writeFiles(t, map[string]string{
		"ds/cache-ab12.arrow": content, "ds/data.arrow": content, "ds/dataset_info.json": "{}", "ds/extra.jsonl": formatLine("b"), "extra.arrow": content,
	})
	for _, cacheInput := range []string{"/ds/cache-ab12.arrow", "/ds/cache-*.arrow"} {
		for _, otherInput := range []string{"/ds/extra.jsonl", "/extra.arrow"} {
			dataset, err := OpenDataset(t.Context(), []string{directory + cacheInput, directory + otherInput}, ReadOptions{})
			require.NoError(t, err)
			require.Len(t, dataset.files, 2)
		}
	}
}

func TestNotATimeIsAbsent(t *testing.T) {
	pandas := map[string]string{"pandas": `{"columns": [{"field_name": "value", "numpy_type": "timedelta64[ns]"}]}`}
	for _, valueType := range []arrow.DataType{arrow.FixedWidthTypes.Time64us, arrow.FixedWidthTypes.Timestamp_ns, arrow.FixedWidthTypes.Timestamp_us} {
		value, err := readAnnotatedValue(t, valueType, "-9223372036854775808", pandas)
		require.NoError(t, err, valueType)
		require.Nil(t, value, valueType)
	}
}

func TestNotATimeInInt96IsAbsent(t *testing.T) {
	// fastparquet stores NaT as the Julian day and the nanosecond of the smallest 64-bit count.
	const julianDay, notATimeOfDay = 2333836, 763145224192
	for timeOfDay, expected := range map[uint64]any{notATimeOfDay: nil, notATimeOfDay + 1: "1677-09-21T00:12:43.145224193Z"} {
		builder := array.NewFixedSizeBinaryBuilder(memory.DefaultAllocator, int96Type.StorageType().(*arrow.FixedSizeBinaryType))
		builder.Append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, timeOfDay), julianDay))
		value, err := int96Type.decode(builder.NewArray(), 0)
		require.NoError(t, err)
		require.Equal(t, expected, value)
	}
}

func TestAbsentMapKeyIsRefused(t *testing.T) {
	_, err := readAnnotatedValue(t, arrow.MapOf(arrow.FixedWidthTypes.Timestamp_ns, arrow.PrimitiveTypes.Int64), `[{"key": -9223372036854775808, "value": 1}]`, nil)
	require.ErrorContains(t, err, "a map key is null, NaN or NaT")
}

// encodeTable returns a Parquet file whose only column has the given texts.
func encodeTable(t *testing.T, column string, metadata map[string]string, texts ...string) string {
	builder := array.NewStringBuilder(memory.DefaultAllocator)
	builder.AppendValues(texts, nil)
	schema := arrow.NewSchema([]arrow.Field{{Name: column, Type: arrow.BinaryTypes.String}}, new(arrow.MetadataFrom(metadata)))
	var file strings.Builder
	writer, err := pqarrow.NewFileWriter(schema, &file, nil, pqarrow.DefaultWriterProps())
	require.NoError(t, err)
	require.NoError(t, writer.Write(array.NewRecordBatch(schema, []arrow.Array{builder.NewArray()}, int64(len(texts)))))
	require.NoError(t, writer.Close())
	return file.String()
}

func TestHiddenFileWithoutARowIsSkipped(t *testing.T) {
	compressText := func(text string) string {
		var compressed strings.Builder
		compressor := gzip.NewWriter(&compressed)
		_, err := compressor.Write([]byte(text))
		require.NoError(t, errors.Join(err, compressor.Close()))
		return compressed.String()
	}
	const schemaText = `{"key": "string", "vector": "float32[1]"}`
	for name, content := range map[string]string{
		"_schema.parquet": encodeTable(t, VectorColumn, nil), "_stats.parquet": encodeTable(t, "file_id", nil, "a"),
		"_manifest.jsonl.gz": compressText(`{"files": ["a.jsonl.gz"]}`), "_files.json": `[{"key": "a.json"}]`,
		"_schema.json": schemaText, "_schema.json.gz": compressText(schemaText),
	} {
		t.Run(name, func(t *testing.T) {
			extension := name[strings.Index(name, "."):]
			directory := writeFiles(t, map[string]string{"a" + extension: "not read", name: content})
			require.NoError(t, os.Symlink("absent", filepath.Join(directory, "_latest.log")))
			dataset, err := OpenDataset(t.Context(), []string{directory, directory}, ReadOptions{})
			require.NoError(t, err)
			require.ElementsMatch(t, []string{filepath.Join(directory, name), filepath.Join(directory, "_latest.log")}, dataset.MetadataFiles)
		})
	}
}

func TestDanglingLinkWithAnUnderscoreIsRefusedUnlessItNamesMetadata(t *testing.T) {
	for _, extension := range []string{".json", ".json.gz", ".parquet"} {
		directory := writeFiles(t, map[string]string{"a" + extension: "not read"})
		require.NoError(t, os.Symlink("absent", filepath.Join(directory, "_DSC0002"+extension)))
		_, err := OpenDataset(t.Context(), []string{directory}, ReadOptions{})
		require.ErrorContains(t, err, "_DSC0002"+extension)
	}
	directory := writeFiles(t, map[string]string{"a.json": formatLine("a")})
	require.NoError(t, os.Symlink("absent", filepath.Join(directory, "_schema.json")))
	_, err := readPath(directory, ReadOptions{})
	require.NoError(t, err)
}

func TestDefaultPandasIndexOfALaterFileIsNoKey(t *testing.T) {
	encodeChunk := func(start int) string {
		return encodeTable(t, VectorColumn, map[string]string{"pandas": fmt.Sprintf(`{"index_columns": [{"kind": "range", "start": %d, "stop": %d, "step": 1}]}`, start, start+1)}, "[1]")
	}
	options := ReadOptions{KeyColumn: unnamedIndexColumn}
	rows, err := readPath(writeFiles(t, map[string]string{"0.parquet": encodeChunk(0), "1.parquet": encodeChunk(1)}), options)
	require.NoError(t, err)
	require.Equal(t, []string{"0", "1"}, []string{rows[0].Key, rows[1].Key})
	directory := writeFiles(t, map[string]string{"0.parquet": encodeChunk(0), "1.parquet": encodeChunk(0)})
	_, err = readPath(directory, options)
	require.ErrorContains(t, err, "1.parquet: the file has pandas' default index")
	_, err = readPath(directory, ReadOptions{})
	require.NoError(t, err)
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
	content := encodeExportedRow(t, ".jsonl.gz")
	_, err = readPath(writeFiles(t, map[string]string{"a.embedding": content, "_b.embedding": content}), ReadOptions{Format: "jsonl.gz"})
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

func TestTimeOfDayHasTheSameTextInEveryUnit(t *testing.T) {
	types := arrow.FixedWidthTypes
	for _, valueType := range []arrow.DataType{types.Time32s, types.Time32ms, types.Time64us, types.Time64ns} {
		value, err := readAnnotatedValue(t, valueType, `"10:00:01"`, nil)
		require.NoError(t, err)
		require.Equal(t, "10:00:01.000000", value, "type %v", valueType)
	}
	value, err := readAnnotatedValue(t, types.Time64ns, `"23:59:59.999999990"`, nil)
	require.NoError(t, err)
	require.Equal(t, "23:59:59.999999990", value)
}

func TestUncommittedFileOfASparkStreamIsRefused(t *testing.T) {
	const row = `{"key": "a", "vector": [1]}`
	files := map[string]string{
		"batch/part-0-a.json": row, "stream/day=1/part-0-b.json": row, "stream/day=2/part-0-c.json": row,
		"stream/_spark_metadata/9.compact": "v1\n" + `{"path":"s3a://moved/day=1/part-0-b.json","action":"add"}`,
		"stream/_spark_metadata/10":        "v1\n" + `{"path":"s3a://moved/day=2/part-0-c.json","action":"add"}`,
		"stream/_spark_metadata/11":        "v1",
		"stream/_spark_metadata/.12.tmp":   "v1\n" + `{"path":"s3a://moved/day=2/part-0-d.json","action":"add"}`,
	}
	rows, err := readPath(writeFiles(t, files), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 3)

	files["stream/day=2/part-0-d.json"] = row
	directory := writeFiles(t, files)
	for _, input := range []string{directory, filepath.Join(directory, "stream"), filepath.Join(directory, "**/*.json")} {
		_, err = readPath(input, ReadOptions{})
		require.ErrorContains(t, err, "part-0-d.json", input)
	}
	rows, err = readPath(filepath.Join(directory, "stream/day=2/part-0-d.json"), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

func TestPatternOrPartitionOfASparkStreamSelectsNoUncommittedFile(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"stream/day=1/hour=1/part-0-a.json": formatLine("a"), "stream/day=2/hour=1/part-0-b.json": formatLine("b"),
		"stream/_spark_metadata/0": "v1\n" + `{"path":"s3a://moved/day=1/hour=1/part-0-a.json","action":"add"}`,
	})
	for _, input := range []string{"stream/day=*", "stream/*/*/*.json", "*/day=*", "stream/day=2", "stream/day=2/hour=1", "stream/day=2/hour=1/*.json"} {
		_, err := readPath(filepath.Join(directory, input), ReadOptions{})
		require.ErrorContains(t, err, "part-0-b.json", input)
	}
	for _, input := range []string{"stream/day=[1]", "*/day=1", "stream/day=1", "stream/day=2/hour=1/part-0-b.json"} {
		rows, err := readPath(filepath.Join(directory, input), ReadOptions{})
		require.NoError(t, err, input)
		require.Len(t, rows, 1, input)
	}
	_, err := readPath(filepath.Join(directory, "stream/month=*"), ReadOptions{})
	require.ErrorContains(t, err, "matches no file")

	// A shell expands day=* to these inputs.
	t.Chdir(filepath.Join(directory, "stream"))
	_, err = OpenDataset(t.Context(), []string{"day=1", "day=2"}, ReadOptions{})
	require.ErrorContains(t, err, "part-0-b.json")
}

func TestSymbolicLinkSelectsNoUncommittedFileOfASparkStream(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"stream/day=1/part-0-a.json": formatLine("a"), "stream/day=2/part-0-b.json": formatLine("b"), "selection/.keep": "", "files/.keep": "",
		"stream/_spark_metadata/0": "v1\n" + `{"path":"s3a://moved/day=1/part-0-a.json","action":"add"}`,
	})
	for link, target := range map[string]string{"first": "day=1", "second": "day=2", "selection/day=2": "day=2", "files/renamed.json": "day=2/part-0-b.json"} {
		require.NoError(t, os.Symlink(filepath.Join(directory, "stream", target), filepath.Join(directory, link)))
	}
	for _, input := range []string{"second", "second/*.json", "selection", "files"} {
		_, err := readPath(filepath.Join(directory, input), ReadOptions{})
		require.ErrorContains(t, err, "part-0-b.json", input)
	}
	rows, err := readPath(filepath.Join(directory, "first"), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

// DuckDB 1.2.2 wrote the file, in which the vector and every list is a fixed-size ARRAY.
func TestArrayOfAnEarlierDuckDBIsAList(t *testing.T) {
	actual, err := json.Marshal(readWriterFile(t, "", "duckdb_arrays.parquet"))
	require.NoError(t, err)
	require.JSONEq(t, `{"size": [4000, 3000], "corners": [[1, 2], [3, 4]], "points": [{"x": 1}], "color": {"rgb": [1, 2]}}`, string(actual))
}

// Polars 2.2.0 wrote the files. Only the stored Arrow schema shows that "exposure" is a duration.
func TestInt128ColumnOfPolarsCanBeIgnored(t *testing.T) {
	for _, extension := range []string{".parquet", ".arrow", ".arrows"} {
		path := "testdata/writers/polars_int128" + extension
		_, err := readPath(path, ReadOptions{})
		require.ErrorContains(t, err, `column "digest": type fixed_size_binary[16] is not supported`, extension)
		rows, err := readPath(path, ReadOptions{IgnoredColumns: []string{"digest", "digests"}})
		require.NoError(t, err, extension)
		require.Equal(t, []float32{1, 2}, rows[0].Vector)
		require.Equal(t, "map[exposure:1.5]", fmt.Sprint(rows[0].Attributes))
	}
}

func TestCarriageReturnEndsALine(t *testing.T) {
	directory := writeFiles(t, map[string]string{"keys.txt": "a\rb\r\nc\r", "rows.jsonl": strings.Repeat(`{"vector": [1]}`+"\r", 3)})
	rows, err := readPath(directory+"/rows.jsonl", ReadOptions{KeysFile: directory + "/keys.txt"})
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c"}, []string{rows[0].Key, rows[1].Key, rows[2].Key})

	// A CRLF is one line end also if a read ends between its bytes.
	var lines []string
	for scanner := newLineScanner(iotest.OneByteReader(strings.NewReader("a\r\n\rb\nc"))); scanner.Scan(); {
		lines = append(lines, scanner.Text())
	}
	require.Equal(t, []string{"a", "", "b", "c"}, lines)
}

// DuckDB 2.0.1 wrote the file, from columns of the types INTEGER[2], INTEGER[2][2], INTEGER[2][] and STRUCT(size INTEGER[2]).
func TestNullArrayOfDuckDBShiftsNoValue(t *testing.T) {
	rows, err := readPath("testdata/writers/duckdb_null_arrays.parquet", ReadOptions{})
	require.NoError(t, err)
	encoded, err := json.Marshal([]any{rows[0].Attributes, rows[1].Attributes, rows[2].Attributes})
	require.NoError(t, err)
	require.JSONEq(t, `[{"pairs": [null, [1, 2]]}, {"size": [1, 2], "grid": [null, [3, 4]], "box": {"size": null}},
		{"size": [3, 4], "grid": [[5, 6], [7, 8]], "pairs": [[3, 4]], "box": {"size": [5, 6]}}]`, string(encoded))
}

// DataFusion 56 and PyArrow wrote the files.
func TestTypesThatOnlyTheStoredArrowSchemaNames(t *testing.T) {
	expected := map[string]any{"embargo": "2024-03-01T10:00:00.000000000Z", "day": "2024-03-01", "clock": "10:00:00.000000", "shift": -3600.0}
	require.Equal(t, expected, readWriterFile(t, "", "datafusion_seconds.parquet"))
	require.Equal(t, map[string]any{"safe": true, "flags": []any{true}}, readWriterFile(t, "", "pyarrow_bool8.parquet"))
}
