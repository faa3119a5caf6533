package bulk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

// rewriteFile changes the content of a file, but not its size or modification time.
func rewriteFile(t *testing.T, path, content string) {
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Len(t, content, int(info.Size()))
	writeFile(t, path, content)
	require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func deleteFile(t *testing.T, location string) {
	target, err := openDestination(location)
	require.NoError(t, err)
	require.NoError(t, target.store.Delete(t.Context(), target.path))
}

func TestResumptionDetectsChangedContent(t *testing.T) {
	for name, test := range map[string]struct {
		content  string
		expected map[string]float32
	}{
		"0.jsonl":  {`{"vector": [7]}`, map[string]float32{"a": 7}},
		"1.jsonl":  {`{"vector": [7]}`, map[string]float32{"b": 7}},
		"keys.txt": {"x\ny\n", map[string]float32{"x": 1, "y": 2}},
	} {
		directory, options := t.TempDir(), ImportOptions{CheckpointDirectory: t.TempDir()}
		options.KeysFile = filepath.Join(directory, "keys.txt")
		writeFile(t, options.KeysFile, "a\nb\n")
		writeFile(t, directory+"/0.jsonl", `{"vector": [1]}`)
		writeFile(t, directory+"/1.jsonl", `{"vector": [2]}`)
		_, err := importInputs(t, options, directory)
		require.NoError(t, err)
		rewriteFile(t, filepath.Join(directory, name), test.content)
		inserter, err := importInputs(t, options, directory)
		require.NoError(t, err)
		require.Equal(t, test.expected, inserter.components, name)
	}
}

func TestInputReplacedAfterTheListingIsRefused(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		root.writeFile("a.jsonl", formatLine("a", 1))
		dataset, err := rowfile.OpenDataset(t.Context(), []string{root.getLocation("a.jsonl")}, rowfile.ReadOptions{})
		require.NoError(t, err)
		deleteFile(t, root.getLocation("a.jsonl"))
		root.writeFile("a.jsonl", formatLine("a", 22))
		require.ErrorContains(t, dataset.ReadRows(t.Context(), rowfile.Position{}, nil, func(row rowfile.Row) error {
			t.Errorf("read %v from the replacement", row.Row)
			return nil
		}), "changed during the import")
	})
}

func TestKeysFileRewrittenDuringTheImportIsReported(t *testing.T) {
	directory := t.TempDir()
	writeFile(t, directory+"/keys.txt", "a\n")
	writeFile(t, directory+"/0.jsonl", `{"vector": [1]}`)
	require.ErrorContains(t, rowfile.ReadFile(directory, rowfile.ReadOptions{KeysFile: directory + "/keys.txt"}, func(rowfile.Row) error {
		rewriteFile(t, directory+"/keys.txt", "b\n")
		return nil
	}), "changed during the import")
}
