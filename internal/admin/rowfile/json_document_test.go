package rowfile

import (
	"encoding/json"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/transform"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestDocumentHasTheRowsOfItsList(t *testing.T) {
	const first, second = `{"faces": [{"vector": 1}], "key": "a", "vector": [1], "size": NaN}`, "{\r\n\"key\": \"b\",\n\"vector\": [2]}"
	const list = "[" + first + ",\n" + second + "]"
	expected := []client.Row{
		{Key: "a", Vector: []float32{1}, Attributes: map[string]any{"faces": []any{map[string]any{"vector": json.Number("1")}}}},
		{Key: "b", Vector: []float32{2}},
	}
	for _, content := range []string{
		list, "\uFEFF \n" + list + "\n", `{"rows": ` + list + "}", `{"model": "vector", "fields": [{"name": "vector"}], "a/b": ` + list + `, "usage": {"vector": 2}}`,
		`{"result": {"points": ` + list + "}}", first + "\n" + strings.Join(strings.Fields(second), ""),
	} {
		path := filepath.Join(t.TempDir(), "rows.json")
		rows, err := readContent(t, path, content, ReadOptions{})
		require.NoError(t, err, content)
		require.Equal(t, expected, rows, content)
		dataset, err := OpenDataset(t.Context(), []string{path}, ReadOptions{})
		require.NoError(t, err)
		rowCount, err := dataset.CountRows(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 2, rowCount)
	}
}

func TestDocumentCanExceedThePrefix(t *testing.T) {
	row := `{"vector": [1], "title": "` + strings.Repeat("x", 1000) + `"}`
	rows, err := readContent(t, filepath.Join(t.TempDir(), "rows.json"), `{"rows": [`+strings.Repeat(row+",", 4999)+row+"]}", ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 5000)
}

func TestInvalidDocumentIsAnError(t *testing.T) {
	const row = `{"key": "a", "vector": [1]}`
	for content, expectedText := range map[string]string{
		"[" + row:                                         "row index 1: invalid JSON",
		"[" + row + row + "]":                             "row index 1: invalid JSON",
		"[" + row + ", 1]":                                "row index 1: value starts with",
		"[" + row + "]\n[" + row + "]":                    "unexpected text after",
		`{"a": [` + row + "]":                             "invalid JSON after the rows",
		`{"a": [` + row + `], "b": [` + row + "]}":        `at "/a" and at "/b"`,
		`{"a": {"b": [` + row + `]}, "c": [` + row + "]}": `at "/a/b" and at "/c"`,
		`{"a": [` + row + `], "a": [` + row + "]}":        `at "/a" and at "/a"`,
		"{\n" + `"rows": [{"key": "a", "values": [1]}]}`:  "--vector-column",
		`[{"key": "a", "key": "b", "vector": [1]}]`:       "duplicate",
	} {
		_, err := readContent(t, filepath.Join(t.TempDir(), "rows.json"), content, ReadOptions{})
		require.ErrorContains(t, err, expectedText, content)
	}
}

func FuzzNaNIsReplacedAcrossReads(f *testing.F) {
	f.Add(`[NaN,"\\\"NaN\\",NaNNaN,Na`)
	f.Fuzz(func(t *testing.T, text string) {
		streamed, err := io.ReadAll(transform.NewReader(iotest.OneByteReader(strings.NewReader(text)), &nanReplacer{}))
		require.NoError(t, err)
		require.Equal(t, string(replaceNaN([]byte(text))), string(streamed))
	})
}
