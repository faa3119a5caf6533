package rowfile

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func writeFiles(t *testing.T, contentsByPath map[string]string) (directory string) {
	directory = t.TempDir()
	for path, content := range contentsByPath {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte(content), 0o600))
	}
	return directory
}

func readPath(path string, options ReadOptions) (rows []client.Row, err error) {
	err = ReadFile(path, options, func(row Row) error {
		rows = append(rows, row.Row)
		return nil
	})
	return rows, err
}

func formatLine(key string) string { return fmt.Sprintf(`{"key": %q, "vector": [1]}`, key) }

func TestDirectoryIsReadInNaturalOrder(t *testing.T) {
	target := filepath.Join(writeFiles(t, map[string]string{"blob": `{"vector": [11]}`}), "blob")
	directory := writeFiles(t, map[string]string{"part-10.json": `{"vector": [10]}`, "part-9.json": `{"vector": [9]}`, "part-0.json": "", "_SUCCESS": "", ".part-9.json.crc": "x"})
	require.NoError(t, os.Symlink(target, filepath.Join(directory, "part-11.json")))
	rows, err := readPath(directory, ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, []client.Row{{Key: "0", Vector: []float32{9}}, {Key: "1", Vector: []float32{10}}, {Key: "2", Vector: []float32{11}}}, rows)
	dataset, err := OpenDataset(t.Context(), []string{directory}, ReadOptions{})
	require.NoError(t, err)
	rowCount, err := dataset.CountRows(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3, rowCount)
}

func TestInvalidDirectoryIsNamed(t *testing.T) {
	for expectedText, files := range map[string]map[string]string{
		"no data file":                    {"_SUCCESS": ""},
		`"a.jsonl" and "b.csv"`:           {"a.jsonl": formatLine("a"), "b.csv": "b,1"},
		"Delta Lake":                      {"a.jsonl": formatLine("a"), "_delta_log/0.json": ""},
		"unfinished job":                  {"a.jsonl": formatLine("a"), "_temporary/b.jsonl": ""},
		"x/b.jsonl: line 1: invalid JSON": {"a.jsonl": formatLine("a"), "x/b.jsonl": "{"},
		"line 1 of b.jsonl: no key":       {"a.jsonl": formatLine("a"), "b.jsonl": `{"vector": [1]}`},
		"earlier rows have none":          {"a.jsonl": `{"vector": [1]}`, "b.jsonl": formatLine("b")},
	} {
		_, err := readPath(writeFiles(t, files), ReadOptions{})
		require.ErrorContains(t, err, expectedText)
	}
}

func TestNoPartOfATableIsRead(t *testing.T) {
	for name, metadataPath := range map[string]string{
		"Delta Lake": "_delta_log/0.json", "Hudi": ".hoodie/hoodie.properties", "Iceberg": "metadata/00001-a.metadata.json", "Paimon": "schema/schema-0",
	} {
		directory := writeFiles(t, map[string]string{"table/" + metadataPath: "", "table/data/day=1/a.jsonl": formatLine("a"), "links/.empty": ""})
		require.NoError(t, os.Symlink(filepath.Join(directory, "table/data/day=1/a.jsonl"), filepath.Join(directory, "links/a.jsonl")))
		for _, input := range []string{"", "table", "table/data", "table/data/day=1", "table/data/day=1/a.jsonl", "*/data/*/*.jsonl", "links"} {
			_, err := readPath(filepath.Join(directory, input), ReadOptions{})
			require.ErrorContains(t, err, name+" table", input)
		}
	}
	for name, path := range map[string]string{"DuckLake": "ducklake-0196f3a1-7c1e-7a3b-9d55-0a1b2c3d4e5f.parquet", "Hive": "delta_0000001_0000001_0000/000000_0"} {
		_, err := readPath(writeFiles(t, map[string]string{path: ""}), ReadOptions{})
		require.ErrorContains(t, err, name+" table")
	}
	directory := writeFiles(t, map[string]string{"metadata/notes.json": "", "schema": "", "data/a.jsonl": formatLine("a")})
	_, err := readPath(filepath.Join(directory, "data"), ReadOptions{})
	require.NoError(t, err)
}

func TestPartitionColumnsComeFromThePath(t *testing.T) {
	paths := []string{
		"year=2024/zip=01234/safe=true/city=S%C3%A3o%20Paulo%2FSP/a.jsonl",
		"year=2025/zip=99999/safe=false/city=" + nullPartitionValue + "/b.jsonl",
	}
	directory := writeFiles(t, map[string]string{paths[0]: formatLine("a"), paths[1]: `{"key": "b", "vector": [1], "year": "own"}`})
	expected := []client.Row{
		{Key: "a", Vector: []float32{1}, Attributes: map[string]any{"year": json.Number("2024"), "zip": "01234", "safe": true, "city": "São Paulo/SP"}},
		{Key: "b", Vector: []float32{1}, Attributes: map[string]any{"year": "own", "zip": "99999", "safe": false}},
	}
	for path, expectedRows := range map[string][]client.Row{"": expected, paths[0]: expected[:1], paths[1]: expected[1:], "year=2025": expected[1:]} {
		rows, err := readPath(filepath.Join(directory, path), ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, expectedRows, rows, path)
	}

	t.Chdir(filepath.Join(directory, filepath.Dir(paths[0])))
	rows, err := readPath("a.jsonl", ReadOptions{KeyColumn: "zip", IgnoredColumns: []string{"year", "safe", "city"}})
	require.NoError(t, err)
	require.Equal(t, []client.Row{{Key: "01234", Vector: []float32{1}, Attributes: map[string]any{"key": "a"}}}, rows)
}

func TestPartitionIsANumberIfNoDigitIsLost(t *testing.T) {
	for text, isNumber := range map[string]bool{
		"1800000000000000001": true, "18446744073709551615": true, "-9223372036854775808": true, "2.0": true, "12345678.5": true,
		"0.30000000000000004": true, "1e-7": true, "1.0E-7": true, "1.5E10": true, "1e+21": true,
		"18446744073709551617": false, "0.12345678901234567891": false, "9007199254740993.0": false,
		"007": false, "1.10": false, "1e5": false, "1e+999": false, "1e-999": false,
	} {
		rows, err := readPath(writeFiles(t, map[string]string{"p=" + text + "/a.jsonl": formatLine("a")}), ReadOptions{})
		require.NoError(t, err)
		var expected any = text
		if isNumber {
			expected = json.Number(text)
		}
		require.Equal(t, expected, rows[0].Attributes["p"])
	}
}

func TestKeySelection(t *testing.T) {
	keysFile := filepath.Join(writeFiles(t, map[string]string{"keys.txt": "listed\n"}), "keys.txt")
	for _, test := range []struct {
		members                    string
		options                    ReadOptions
		expectedKey, expectedError string
	}{
		{members: `"title": "x", "valid": true`, expectedKey: "0"},
		{members: `"photo_id": 7`, expectedError: `--key-column "photo_id"`},
		{members: `"photoId": 7`, expectedError: `--key-column "photoId"`},
		{members: `"Key ": 7`, expectedError: `--key-column "Key "`},
		{members: `"owner_id": 7`, options: ReadOptions{KeyPrefix: "p"}, expectedKey: "p0"},
		{members: `"owner_id": 7`, options: ReadOptions{KeysFile: keysFile}, expectedKey: "listed"},
		{members: `"key": "C major"`, options: ReadOptions{HasNoKeyColumn: true}, expectedKey: "0"},
		{members: `"key": "a"`, options: ReadOptions{KeysFile: keysFile}, expectedError: "--keys-file applies only"},
		{members: `"title": "x"`, options: ReadOptions{KeyColumn: "name", KeyPrefix: "p"}, expectedError: `no column "name"`},
		{members: `"title": "x"}` + "\n" + `{"key": "b", "vector": [1]`, expectedError: "line 1: no key"},
	} {
		rows, err := readContent(t, filepath.Join(t.TempDir(), "rows.jsonl"), `{"vector": [1], `+test.members+"}", test.options)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
			require.Empty(t, rows)
			continue
		}
		require.NoError(t, err, test.members)
		require.Equal(t, test.expectedKey, rows[0].Key)
	}
}

func TestJSONLinesMarkersAndVectorText(t *testing.T) {
	for _, text := range []string{"[1.0,-2.5]", " {1, -25e-1} ", "(1, -2.5)", `[ 1.\n -2.5]`} {
		line := `{"key": "NaN", "price": NaN, "note": "\\\" NaN", "vector": "` + text + `", "attributes": "{\"sizes\": [NaN, 2], \"width\": NaN}"}`
		rows, err := readContent(t, filepath.Join(t.TempDir(), "rows.jsonl"), line, ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, []client.Row{{Key: "NaN", Vector: []float32{1, -2.5}, Attributes: map[string]any{"note": `\" NaN`, "sizes": []any{nil, json.Number("2")}}}}, rows)
	}
}

func TestMarkersAndMetadataFilesAreSkipped(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"day=1/a.json": formatLine("a"), "day=1_$folder$": "", "day=1/metadata.json": formatLine("b"), "LICENSE": "MIT", "README.md": "# Photos",
		"dataset_info.json": `{"features": {"vector": {"length": 1}}}`,
	})
	rows, err := readPath(directory, ReadOptions{})
	require.NoError(t, err)
	day := map[string]any{"day": json.Number("1")}
	require.Equal(t, []client.Row{{Key: "a", Vector: []float32{1}, Attributes: day}, {Key: "b", Vector: []float32{1}, Attributes: day}}, rows)
	dataset, err := OpenDataset(t.Context(), []string{directory}, ReadOptions{})
	require.NoError(t, err)
	require.Len(t, dataset.MetadataFiles, 3)
}

func TestNumberedFilesAreReadInNumericOrder(t *testing.T) {
	for nameFormat, lastName := range map[string]string{
		"%08x.jsonl": "f.jsonl", "part-%02X.jsonl": "z.jsonl", "file%03x/rows.jsonl": "z.jsonl", "%d.jsonl": "f.jsonl", "a%d.jsonl": "b1.jsonl",
	} {
		var expected, actual []string
		for index := range 200 {
			expected = append(expected, fmt.Sprintf(nameFormat, index))
		}
		expected = append(expected, lastName)
		contents := map[string]string{}
		for _, name := range expected {
			contents[name] = formatLine(name)
		}
		rows, err := readPath(writeFiles(t, contents), ReadOptions{})
		require.NoError(t, err)
		for _, row := range rows {
			actual = append(actual, row.Key)
		}
		require.Equal(t, expected, actual)
	}
}

func TestNoPartOfAnUnfinishedJobIsRead(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"job/_temporary/0/a.jsonl": formatLine("a"), "job/a.jsonl": formatLine("a"), "job/day=1/a.jsonl": formatLine("a"), "links/.empty": "",
		"export/_export-ABCDEFGHIJKLMNOPQRSTUVWXYZ": "", "export/part-00000.jsonl": formatLine("a"),
	})
	require.NoError(t, os.Symlink(filepath.Join(directory, "job/a.jsonl"), filepath.Join(directory, "links/a.jsonl")))
	for _, input := range []string{"job/a.jsonl", "job/day=1", "job/day=1/*.jsonl", "job/_temporary/0", "links", "export"} {
		_, err := readPath(filepath.Join(directory, input), ReadOptions{})
		require.ErrorContains(t, err, "unfinished job", input)
	}
}

func TestInvalidDataFileIsNotSkippedAsMetadata(t *testing.T) {
	for _, content := range []string{
		`{"key": "b"}` + "\n" + formatLine("c"), `{"title": "b"}` + "\n" + formatLine("c"), `[{"key": "b"}, ` + formatLine("c") + "]",
		`{"key": "b"}`, `[{"key": "b"}]`,
		`{"price": Infinity, "vector": [1]}`, "header\n" + formatLine("c"), "null\n" + formatLine("c"),
	} {
		for name, options := range map[string]ReadOptions{"new-york-state.json": {}, "new-york.txt": {Format: "jsonl"}} {
			_, err := readPath(writeFiles(t, map[string]string{"a.json": formatLine("a"), name: content}), options)
			require.ErrorContains(t, err, name, content)
		}
	}
	rows, err := readPath(writeFiles(t, map[string]string{
		"a.json": formatLine("a"), "README.md": "Example:\n" + formatLine("b"), "stats.json": `{"max": Infinity}`,
		"manifest.json": `{"files": [{"key": "a.json"}]}`, "state.json": "",
	}), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

func TestGlobNegatesAClassAsAShellDoes(t *testing.T) {
	directory := writeFiles(t, map[string]string{"a.jsonl": formatLine("a"), "b.jsonl": formatLine("b")})
	for _, pattern := range []string{"[!a]*", "[^a]*"} {
		rows, err := readPath(filepath.Join(directory, pattern), ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, []client.Row{{Key: "b", Vector: []float32{1}}}, rows)
	}
}

func TestConcatenatedKeysFilesHaveNoByteOrderMarkInAKey(t *testing.T) {
	directory := writeFiles(t, map[string]string{"keys.txt": "\uFEFFa\r\n\uFEFF\uFEFFb\r\n\uFEFF", "rows.jsonl": "{\"vector\": [1]}\n{\"vector\": [2]}"})
	rows, err := readPath(filepath.Join(directory, "rows.jsonl"), ReadOptions{KeysFile: filepath.Join(directory, "keys.txt")})
	require.NoError(t, err)
	require.Equal(t, []client.Row{{Key: "a", Vector: []float32{1}}, {Key: "b", Vector: []float32{2}}}, rows)
}

func TestEmptyCompressedFileIsTruncated(t *testing.T) {
	for _, name := range []string{"a.jsonl.gz", "a.jsonl.zst"} {
		_, err := readPath(writeFiles(t, map[string]string{name: ""}), ReadOptions{})
		require.ErrorContains(t, err, "truncated", name)
	}
}

func TestOnlyHexadecimalCountersLeaveNaturalOrder(t *testing.T) {
	for _, expected := range [][]string{
		{"batch9a", "batch9b", "batch10"}, {"20260101_8", "20260101_9a", "20260101_9b", "20260101_10"}, {"1a", "1b", "19"},
		{"9f3c2a1b", "10ab44ef"}, {"00000002", "0000000c", "00000011"}, {"00000009", "0000000a", "00000010", "20260101"},
	} {
		contents := map[string]string{}
		for _, name := range expected {
			contents[name+".jsonl"] = formatLine(name)
		}
		rows, err := readPath(writeFiles(t, contents), ReadOptions{})
		require.NoError(t, err)
		var actual []string
		for _, row := range rows {
			actual = append(actual, row.Key)
		}
		require.Equal(t, expected, actual)
	}
}

func TestMetadataWithKeysIsSkipped(t *testing.T) {
	for _, content := range []string{
		`[{"key": "a.jsonl", "size": 30}]`, `{"key": "photo_id", "columns": ["photo_id", "vector"]}`, `{"key": "a.jsonl"}` + "\n" + `{"key": "b.jsonl"}`,
	} {
		for _, name := range []string{"a.json", "a.jsonl"} {
			rows, err := readPath(writeFiles(t, map[string]string{name: formatLine("a"), "manifest.json": content}), ReadOptions{})
			require.NoError(t, err, content)
			require.Len(t, rows, 1)
		}
	}
}

func TestUnfinishedJobDoesNotBlockAnotherDirectory(t *testing.T) {
	directory := writeFiles(t, map[string]string{"_temporary/0/a.jsonl": "", "photos/day=1/a.jsonl": formatLine("a")})
	for _, input := range []string{"photos", "photos/day=1/a.jsonl"} {
		rows, err := readPath(filepath.Join(directory, input), ReadOptions{})
		require.NoError(t, err)
		require.Len(t, rows, 1)
	}
}

func TestMetadataWithANestedVectorIsSkipped(t *testing.T) {
	const entry = `{"key": "a.jsonl", "shapes": {"vector": [10, 2]}}`
	for _, content := range []string{entry, "[" + entry + "]", entry + "\n" + entry} {
		for dataName, name := range map[string]string{"a.jsonl": "manifest.json", "a.json": "photo-metadata.json"} {
			rows, err := readPath(writeFiles(t, map[string]string{dataName: formatLine("a"), name: content}), ReadOptions{})
			require.NoError(t, err, content)
			require.Len(t, rows, 1)
		}
	}
}

func TestParentOfASymbolicLinkIsThatOfItsTarget(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"volume/work/.empty": "", "volume/daily/day=1/a.jsonl": formatLine("a"), "daily/day=2/a.jsonl": formatLine("other"),
		"volume/table/_delta_log/0.json": "", "volume/table/a.jsonl": formatLine("a"),
	})
	require.NoError(t, os.Symlink(directory+"/volume/work", directory+"/link"))
	t.Chdir(directory + "/link")
	for _, parent := range []string{"..", directory + "/link/.."} {
		_, err := readPath(parent+"/table/a.jsonl", ReadOptions{})
		require.ErrorContains(t, err, "Delta Lake")
		rows, err := readPath(parent+"/daily", ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, []client.Row{{Key: "a", Vector: []float32{1}, Attributes: map[string]any{"day": json.Number("1")}}}, rows)
	}
}
