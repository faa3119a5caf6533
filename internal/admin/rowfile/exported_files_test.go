package rowfile

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

// encodeExportedRow returns a file of one row without attributes, in the format that name selects.
func encodeExportedRow(t *testing.T, name string) string {
	var content strings.Builder
	writer, err := NewWriter(&content, name, 1, false)
	require.NoError(t, err)
	require.NoError(t, writer.WriteRows([]client.Row{{Key: "a", Vector: []float32{1}}}))
	require.NoError(t, writer.Close())
	return content.String()
}

func readExportBelowPartition(t *testing.T, fileName string) client.Row {
	name := "date=2026-01-01/backup/" + fileName
	rows, err := readPath(filepath.Join(writeFiles(t, map[string]string{name: encodeExportedRow(t, name)}), name), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
	return rows[0]
}

func TestExportedFileGainsNoPartitionColumn(t *testing.T) {
	for _, name := range []string{"photos.parquet", "photos.arrow"} {
		require.Empty(t, readExportBelowPartition(t, name).Attributes, name)
	}
	directory := writeFiles(t, map[string]string{"q=1/out/a.parquet": encodeParquetRow(t, "a", `"pandas_type": "unicode"`)})
	rows, err := readPath(filepath.Join(directory, "q=1/out"), ReadOptions{})
	require.NoError(t, err)
	require.Contains(t, rows[0].Attributes, "q", "the file of another writer")
}

func TestExportedJSONLinesFileGainsNoPartitionColumn(t *testing.T) {
	for _, name := range []string{"photos.jsonl", "photos.ndjson", "photos.jsonl.gz", "photos.jsonl.zst"} {
		require.Empty(t, readExportBelowPartition(t, name).Attributes, name)
	}
	for _, content := range []string{`{"key": "a", "vector": [1]}`, `{ "key": "a", "vector": [1] }`, `{ "key" : "a", "vector" : [1] }`} {
		rows, err := readPath(filepath.Join(writeFiles(t, map[string]string{"q=1/out/a.jsonl": content}), "q=1/out"), ReadOptions{})
		require.NoError(t, err)
		require.Contains(t, rows[0].Attributes, "q", "the file of another writer: %s", content)
	}
}

// The file has the bytes that d25c06e exports, which equal those of any compact writer.
func TestPossibleExportOfAnEarlierReleaseBelowAPartitionNeedsADecision(t *testing.T) {
	directory := writeFiles(t, map[string]string{"date=1/backup/photos.jsonl": `{"key":"a","vector":[1]}` + "\n"})
	selectColumns := func(input string, ignoredColumns ...string) error {
		dataset, err := OpenDataset(t.Context(), []string{filepath.Join(directory, input)}, ReadOptions{IgnoredColumns: ignoredColumns})
		require.NoError(t, err)
		_, err = dataset.SelectOuterPartitions(func(string) bool { return true })
		return err
	}
	require.ErrorContains(t, selectColumns("date=1/backup/photos.jsonl"), `pass --ignore-columns "date"`)
	require.NoError(t, selectColumns("date=1/backup/photos.jsonl", "date"))
	require.NoError(t, selectColumns("date=1"))
	require.NoError(t, selectColumns("date=1/*/photos.jsonl"))
}

func TestPartsCompressedAfterTheExportAreRead(t *testing.T) {
	const name = "part-00000.jsonl.gz"
	rows, err := readPath(writeFiles(t, map[string]string{name: encodeExportedRow(t, name), "_parts_jsonl-1": "", SuccessMarker: ""}), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
	require.NoError(t, verifyExportParts([]string{"_parts_jsonl_gz-1", "part-00000.jsonl"}))
	require.Error(t, verifyExportParts([]string{"_parts_jsonl-2", name}))
	require.Error(t, verifyExportParts([]string{"_parts_jsonl-2", name, "part-00000.jsonl"}))
	require.Error(t, verifyExportParts([]string{"_parts_jsonl-1", name, "part-00001.jsonl.gz"}))
}

func TestDecompressedCopyOfAnExportPartIsRead(t *testing.T) {
	const name = "part-00000.jsonl"
	directory := writeFiles(t, map[string]string{
		name: encodeExportedRow(t, name), name + ".gz": encodeExportedRow(t, name+".gz"), "_parts_jsonl_gz-1": "", SuccessMarker: "",
	})
	rows, err := readPath(filepath.Join(directory, name), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

func TestPartInTwoCompressionsMustHaveOneContent(t *testing.T) {
	const name = "part-00000.jsonl"
	for content, isCopy := range map[string]bool{encodeExportedRow(t, name): true, formatLine("deleted"): false} {
		directory := writeFiles(t, map[string]string{name: content, name + ".gz": encodeExportedRow(t, name+".gz"), "_parts_jsonl_gz-1": "", SuccessMarker: ""})
		for _, inputs := range [][]string{{directory}, {directory + "/part-*"}, {directory + "/" + name, directory + "/" + name + ".gz"}} {
			if _, err := OpenDataset(t.Context(), inputs, ReadOptions{}); isCopy {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "from another export")
			}
		}
	}
}
