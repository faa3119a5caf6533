package rowfile

import (
	"bytes"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func readContent(t require.TestingT, path, content string, options ReadOptions) (rows []client.Row, err error) {
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	err = ReadFile(path, options, func(row Row) error {
		rows = append(rows, row.Row)
		return nil
	})
	return rows, err
}

func encodeRows(t require.TestingT, path string, dimension int, rows []client.Row) string {
	var content bytes.Buffer
	writer, err := NewWriter(&content, path, dimension, slices.ContainsFunc(rows, func(row client.Row) bool { return row.Version != 0 }))
	require.NoError(t, err)
	require.NoError(t, writer.WriteRows(rows))
	require.NoError(t, writer.Close())
	return content.String()
}

func TestParquetHoldsLongKeysAndAttributes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.parquet")
	for size := 64; size < 6000; size += 64 {
		text := strings.Repeat("x", size)
		expected := []client.Row{{Key: text, Vector: []float32{1}, Attributes: map[string]any{"caption": text}}}
		rows, err := readContent(t, path, encodeRows(t, path, 1, expected), ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, expected, rows)
	}
}

func TestRowsRoundTripExactly(t *testing.T) {
	scalars := rapid.OneOf(rapid.String().AsAny(), rapid.Float64().AsAny(), rapid.Just(1e17).AsAny(), rapid.Bool().AsAny(), rapid.SliceOf(rapid.String()).AsAny(),
		rapid.Int64Min(1<<53+1).AsAny(), rapid.Int64Max(-1<<53-1).AsAny(), rapid.Uint64Min(1<<63).AsAny(), rapid.Just("NaN \\\" NaN").AsAny())
	values := rapid.OneOf(scalars, rapid.Custom(func(t *rapid.T) any {
		return map[string]any{"object": rapid.MapOfN(rapid.String(), scalars, 1, 3).Draw(t, "object"), "list": []any{true, scalars.Draw(t, "element")}}
	}))
	names := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{KeyColumn, VectorColumn, attributesColumn, versionColumn}))
	for _, name := range []string{"rows.jsonl", "rows.parquet", "rows.arrow"} {
		path := filepath.Join(t.TempDir(), name)
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			dimension := rapid.IntRange(1, 5).Draw(t, "dimension")
			expected := rapid.SliceOf(rapid.Custom(func(t *rapid.T) client.Row {
				return client.Row{
					Key:        rapid.StringN(1, -1, -1).Draw(t, "key"),
					Vector:     rapid.SliceOfN(rapid.Float32(), dimension, dimension).Draw(t, "vector"),
					Attributes: rapid.MapOf(names, values).Draw(t, "attributes"),
					Version:    rapid.OneOf(rapid.Just[uint64](0), rapid.Uint64()).Draw(t, "version"),
				}
			})).Draw(t, "rows")
			rows, err := readContent(t, path, encodeRows(t, path, dimension, expected), ReadOptions{})
			require.NoError(t, err)
			require.Len(t, rows, len(expected))
			for index, row := range rows {
				object, err := attributes.FromMap(row.Attributes)
				require.NoError(t, err)
				if row.Attributes = attributes.ToMap(object); row.Attributes == nil {
					row.Attributes = map[string]any{}
				}
				require.Equal(t, expected[index], row)
				require.Equal(t, math.Float32bits(expected[index].Vector[0]), math.Float32bits(row.Vector[0]))
			}
		}))
	}
}

func TestTruncatedTableIsAnError(t *testing.T) {
	for _, name := range []string{"rows.parquet", "rows.arrow"} {
		path := filepath.Join(t.TempDir(), name)
		content := encodeRows(t, path, 1, []client.Row{{Key: "a", Vector: []float32{1}}})
		for size := 0; size < len(content); size += 7 {
			_, err := readContent(t, path, content[:size], ReadOptions{})
			require.Error(t, err, "%s truncated to %d bytes", name, size)
		}
	}
}

func TestJSONLinesEncodings(t *testing.T) {
	const first, second = `{"id": 7, "embedding": [1, 2.5e0], "title": "é", "missing": null, "exif": {"iso": 100}}`, `{"id": "b", "embedding": [3, 4], "attributes": {"width": 9}}`
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(first + "\r\n" + second + "\r\n")
	require.NoError(t, err)
	options := ReadOptions{KeyColumn: "id", VectorColumn: "embedding", IgnoredColumns: []string{"exif"}, KeyPrefix: "p/"}
	for _, content := range []string{first + "\n" + second, "\uFEFF" + first + "\r\n\r\n \t\r\n\uFEFF" + second + "\r\n\r\n", utf16} {
		rows, err := readContent(t, filepath.Join(t.TempDir(), "rows.JSONL"), content, options)
		require.NoError(t, err)
		require.Equal(t, []client.Row{
			{Key: "p/7", Vector: []float32{1, 2.5}, Attributes: map[string]any{"title": "é"}},
			{Key: "p/b", Vector: []float32{3, 4}, Attributes: map[string]any{"width": json.Number("9")}},
		}, rows)
	}
}

func TestInvalidJSONLineIsNamedAfterEarlierRows(t *testing.T) {
	const validLine = `{"key": "a", "vector": [1]}`
	for line, expectedText := range map[string]string{
		`{"key": "a", "vector": [1, "2"]}`:                            `component 1 is "2"`,
		`{"key": "a", "vector": [1e39]}`:                              "component 0 is 1e39",
		`{"key": "a", "vector": [NaN]}`:                               "component 0 is null or NaN",
		`{"key": "a", "vector": [Infinity]}`:                          "invalid JSON at byte 24",
		`{"key": "a", "vector": "[1. 2. ... 9.]"}`:                    "component 2 is ...",
		`{"key": "a", "vector": "[1,5 2,5]"}`:                         "component 1 is 5 2",
		`{"key": "a", "vector": "1,2"}`:                               "such as [1, 2]",
		`{"vector": [1]}`:                                             "no key, although other rows have one",
		`{"key": "a", "vector": [1`:                                   "invalid JSON",
		`{"key": "a", "vector": null}`:                                "expected a list of numbers",
		`{"key": 1.5, "vector": [1]}`:                                 "key is 1.5",
		`{"id": "a", "vector": [1]}`:                                  "--key-column",
		`{"key": "a", "key": "b", "vector": [1]}`:                     "duplicate",
		`{"key": "a", "vector": [1], "x": 1, "attributes": {"x": 2}}`: `"x" occurs twice`,
		"{\"key\": \"caf\xe9\", \"vector\": [1]}":                     "invalid UTF-8",
		"[" + validLine + "]":                                         "expected a JSON object",
		validLine + validLine:                                         "unexpected text",
	} {
		content := strings.Repeat(validLine+"\n", 10_000) + "\n" + line + "\n" + validLine
		rows, err := readContent(t, filepath.Join(t.TempDir(), "rows.jsonl"), content, ReadOptions{})
		require.ErrorContains(t, err, "line 10002: ", line)
		require.ErrorContains(t, err, expectedText)
		require.Len(t, rows, 10_000)
	}
}

// columnMajorNumPyFile holds the float16 matrix [[1, 2^-24], [2, -1]].
const columnMajorNumPyFile = numPyMagic + "\x01\x00\x3b\x00{'descr': '<f2', 'fortran_order': True, 'shape': (2, 2), }\n\x00\x3c\x00\x40\x01\x00\x00\xbc"

func TestNumPyKeys(t *testing.T) {
	path, keysFile := filepath.Join(t.TempDir(), "rows.npy"), filepath.Join(t.TempDir(), "keys.txt")
	rows, err := readContent(t, path, columnMajorNumPyFile, ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, []client.Row{{Key: "0", Vector: []float32{1, 0x1p-24}}, {Key: "1", Vector: []float32{2, -1}}}, rows)

	for keys, expectedError := range map[string]string{
		"\uFEFFa\r\nb\r\n\r\n": "", "key\na\nb\n": "has 3 keys", "a\n\nb": "line 2 is blank", "a\nb \n": `line 2: key "b "`,
	} {
		require.NoError(t, os.WriteFile(keysFile, []byte(keys), 0o600))
		rows, err := readContent(t, path, columnMajorNumPyFile, ReadOptions{KeysFile: keysFile})
		if expectedError != "" {
			require.ErrorContains(t, err, expectedError)
			require.Empty(t, rows)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, []string{rows[0].Key, rows[1].Key})
	}
}

func FuzzReadFile(f *testing.F) {
	f.Add(columnMajorNumPyFile)
	f.Add(`{"vector": "{1, 2}", "price": NaN}`)
	f.Add(`{"key": "a", "vector": [1], "attributes": "{\"tags\": [\"x\"]}"}`)
	f.Add(`[{"key": "a", "vector": [0, 60]}]`)
	f.Add(`{"rows": [{"key": "a", "vector": [0, 60]}]}`)
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, content string) {
		for name, options := range map[string]ReadOptions{"rows.npy": {}, "rows.jsonl": {}, "bytes.json": {VectorBytes: "float16"}} {
			rows, _ := readContent(t, filepath.Join(directory, name), content, options)
			for _, row := range rows {
				require.NotEmpty(t, row.Key)
				require.Less(t, len(row.Vector), len(content))
			}
		}
	})
}
