package rowfile

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// readPartitionValues returns the attribute p of each row, for a collection in which it has storedType.
func readPartitionValues(t *testing.T, input string, storedType attributeschema.Type) (values []any, err error) {
	dataset, err := OpenDataset(t.Context(), []string{input}, ReadOptions{})
	require.NoError(t, err)
	if err := dataset.BindPartitionTypes(func(string) (attributeschema.Type, error) { return storedType, nil }); err != nil {
		return nil, err
	}
	err = dataset.ReadRows(t.Context(), Position{}, nil, func(row Row) error {
		values = append(values, row.Attributes["p"])
		return nil
	})
	return values, err
}

func TestPartitionAboveAPlainDirectoryApplies(t *testing.T) {
	directory := writeFiles(t, map[string]string{"year=2026/shoot/zip=12345/raw/a.jsonl": formatLine("a"), "year=2027/shoot/zip=01234/b.jsonl": formatLine("b")})
	for input := "year=2026/shoot/zip=12345/raw/a.jsonl"; input != "."; input = filepath.Dir(input) {
		rows, err := readPath(filepath.Join(directory, input), ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, map[string]any{"year": json.Number("2026"), "zip": "12345"}, rows[0].Attributes, input)
	}
}

func TestNaNPartitionIsAbsentAmongNumbers(t *testing.T) {
	for _, test := range []struct {
		texts      []string
		storedType attributeschema.Type
		expected   []any
	}{
		{[]string{"3.5", "NaN"}, attributeschema.Any, []any{json.Number("3.5"), nil}},
		{[]string{"nan"}, attributeschema.Number, []any{nil}},
		{[]string{"3.5", "nan"}, attributeschema.String, []any{"3.5", "nan"}},
		{[]string{"eng", "nan"}, attributeschema.Any, []any{"eng", "nan"}},
		{[]string{"nan"}, attributeschema.Any, []any{"nan"}},
	} {
		contents := map[string]string{}
		for _, text := range test.texts {
			contents["p="+text+"/a.jsonl"] = formatLine(text)
		}
		values, err := readPartitionValues(t, writeFiles(t, contents), test.storedType)
		require.NoError(t, err)
		require.Equal(t, test.expected, values)
	}
}

func encodeRowOfWriter(t *testing.T, createdBy string) string {
	builder := array.NewStringBuilder(memory.DefaultAllocator)
	builder.Append("[1]")
	schema := arrow.NewSchema([]arrow.Field{{Name: VectorColumn, Type: arrow.BinaryTypes.String}}, nil)
	var file strings.Builder
	writer, err := pqarrow.NewFileWriter(schema, &file, parquet.NewWriterProperties(parquet.WithCreatedBy(createdBy)), pqarrow.DefaultWriterProps())
	require.NoError(t, err)
	require.NoError(t, writer.Write(array.NewRecordBatch(schema, []arrow.Array{builder.NewArray()}, 1)))
	require.NoError(t, writer.Close())
	return file.String()
}

func TestNullPartitionOfAnEarlierDuckDBIsAbsent(t *testing.T) {
	const earlierDuckDB = "DuckDB version v1.4.1 (build b390a7c376)"
	for _, test := range []struct {
		createdBy, text string
		storedType      attributeschema.Type
		expected        []any
	}{
		{earlierDuckDB, "2023", attributeschema.Any, []any{json.Number("2023"), nil}},
		{earlierDuckDB, "2023", attributeschema.Integer, []any{json.Number("2023"), nil}},
		{earlierDuckDB, "FALSE", attributeschema.Any, []any{false, nil}},
		{earlierDuckDB, "A", attributeschema.Any, []any{"A", nil}},
		{"DuckDB version v1.5.6 (build 0)", "2023", attributeschema.Any, []any{"2023", "NULL"}},
		{"parquet-cpp-arrow version 21.0.0", "A", attributeschema.Any, []any{"A", "NULL"}},
	} {
		content := encodeRowOfWriter(t, test.createdBy)
		directory := writeFiles(t, map[string]string{"p=" + test.text + "/a.parquet": content, "p=NULL/a.parquet": content})
		for input, expected := range map[string][]any{"": test.expected, "p=" + test.text: test.expected[:1], "p=NULL/a.parquet": test.expected[1:]} {
			values, err := readPartitionValues(t, filepath.Join(directory, input), test.storedType)
			require.NoError(t, err)
			require.Equal(t, expected, values, "%+v, input %q", test, input)
		}
	}
}

func TestWriterBelowANullPartitionDecidesItsValue(t *testing.T) {
	earlier, later := encodeRowOfWriter(t, "DuckDB version v1.4.1"), encodeRowOfWriter(t, "DuckDB version v1.5.6")
	for _, test := range []struct {
		numberFile, nullFile string
		expected             []any
	}{{later, earlier, []any{json.Number("1"), nil}}, {earlier, later, []any{"1", "NULL"}}} {
		directory := writeFiles(t, map[string]string{
			"p=1/q=a/a.parquet": test.numberFile, "p=NULL/q=a/.a.parquet": "", "p=NULL/q=a/_SUCCESS": "", "p=NULL/q=a/a.parquet": test.nullFile,
		})
		for input, expected := range map[string][]any{"": test.expected, "p=1": test.expected[:1], "p=NULL": test.expected[1:]} {
			values, err := readPartitionValues(t, filepath.Join(directory, input), attributeschema.Any)
			require.NoError(t, err)
			require.Equal(t, expected, values, input)
		}
	}
}

func TestNullPartitionOfAnEarlierDuckDBIsAbsentWithAnyExtension(t *testing.T) {
	content := encodeRowOfWriter(t, "DuckDB version v1.4.1")
	for _, name := range []string{"a", "a.PARQUET", "a.pq"} {
		rows, err := readPath(writeFiles(t, map[string]string{"p=1/" + name: content, "p=NULL/README.md": "text", "p=NULL/" + name: content}), ReadOptions{Format: "parquet"})
		require.NoError(t, err)
		require.Equal(t, map[string]any{"p": json.Number("1")}, rows[0].Attributes, name)
		require.Empty(t, rows[1].Attributes, name)
	}
}

func TestNullColumnTakesPrecedenceOverAPartition(t *testing.T) {
	directory := writeFiles(t, map[string]string{"p=x/a.jsonl": `{"key": "a", "vector": [1], "p": null}` + "\n" + formatLine("b")})
	values, err := readPartitionValues(t, directory, attributeschema.Any)
	require.NoError(t, err)
	require.Equal(t, []any{nil, "x"}, values)
}

func TestUnrelatedAncestorIsNoPartition(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"key=abc/output/a.jsonl":           `{"vector": [1]}`,
		"model=clip,lr=0.1/output/a.jsonl": `{"vector": [1]}`, "attributes=all/output/a.jsonl": `{"vector": [1]}`,
	})
	for _, input := range []string{
		"key=abc/output/a.jsonl", "model=clip,lr=0.1/output", "attributes=all/output",
	} {
		rows, err := readPath(filepath.Join(directory, input), ReadOptions{})
		require.NoError(t, err, input)
		require.Equal(t, "0", rows[0].Key, input)
		require.Empty(t, rows[0].Attributes, input)
	}
}

func TestNumericPandasPartitionHasOneType(t *testing.T) {
	for pandasType, text := range map[string]string{"float64": "inf", "decimal": "12345678901234567890.12"} {
		content := encodeParquetRow(t, "a", `"pandas_type": "`+pandasType+`"`)
		directory := writeFiles(t, map[string]string{"p=1.5/a.parquet": content, "p=" + text + "/a.parquet": content})
		for input, expected := range map[string][]any{"": {"1.5", text}, "p=1.5": {"1.5"}} {
			values, err := readPartitionValues(t, filepath.Join(directory, input), attributeschema.Any)
			require.NoError(t, err)
			require.Equal(t, expected, values)
		}
	}
}

func TestPartitionAboveTheSuccessMarkerOfAJobApplies(t *testing.T) {
	directory := writeFiles(t, map[string]string{"p=1/out/a.jsonl": formatLine("a"), "p=1/out/_SUCCESS": ""})
	values, err := readPartitionValues(t, filepath.Join(directory, "p=1/out/a.jsonl"), attributeschema.Any)
	require.NoError(t, err)
	require.Equal(t, []any{json.Number("1")}, values)
}

func TestFileOfAnotherFormatDoesNotHideANullPartition(t *testing.T) {
	content := encodeRowOfWriter(t, "DuckDB version v1.4.1")
	directory := writeFiles(t, map[string]string{"p=1/b.parquet": content, "p=NULL/a.csv": "id,text\n1,a comment\n", "p=NULL/b.parquet": content})
	values, err := readPartitionValues(t, filepath.Join(directory, "*", "*.parquet"), attributeschema.Any)
	require.NoError(t, err)
	require.Equal(t, []any{json.Number("1"), nil}, values)
}

func TestDirectoryWithoutFilesDoesNotAffectThePartitionType(t *testing.T) {
	for _, otherPath := range []string{"p=NULL/.keep", "p=unknown/_SUCCESS", "p=NULL/q=1/.a.jsonl.crc"} {
		directory := writeFiles(t, map[string]string{"p=2023/a.jsonl": formatLine("a"), otherPath: ""})
		values, err := readPartitionValues(t, directory, attributeschema.Any)
		require.NoError(t, err)
		require.Equal(t, []any{json.Number("2023")}, values, otherPath)
	}
}

func TestPartitionTimeWithoutAZoneIsRefused(t *testing.T) {
	const localTime = "p=2024-03-01 10%3A00%3A00"
	for name, content := range map[string]string{"a.jsonl": formatLine("a"), "a.parquet": encodeRowOfWriter(t, "parquet-mr")} {
		directory := writeFiles(t, map[string]string{localTime + "/" + name: content})
		_, err := readPath(directory, ReadOptions{})
		require.ErrorContains(t, err, `the time "2024-03-01 10:00:00" has no zone`)
		_, err = readPath(directory, ReadOptions{IgnoredColumns: []string{"p"}})
		require.NoError(t, err)
	}
	directory := writeFiles(t, map[string]string{
		"p=2024-03-01/a.jsonl": formatLine("a"), localTime + "/b.jsonl": `{"key": "b", "vector": [1], "p": "own"}`, localTime + "Z/c.jsonl": formatLine("c"),
	})
	values, err := readPartitionValues(t, directory, attributeschema.Any)
	require.NoError(t, err)
	require.Equal(t, []any{"2024-03-01", "own", "2024-03-01 10:00:00Z"}, values)
}
