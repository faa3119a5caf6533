package rowfile

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileRewrittenWhileItIsReadIsReported(t *testing.T) {
	path := filepath.Join(writeFiles(t, map[string]string{"a.jsonl": formatLine("a")}), "a.jsonl")
	dataset, err := OpenDataset(t.Context(), []string{path}, ReadOptions{})
	require.NoError(t, err)
	require.ErrorContains(t, dataset.files[0].readFileRows(t.Context(), ReadOptions{}, func(Row) error {
		return os.WriteFile(path, []byte(formatLine("b")), 0o600)
	}), "changed during the import")
}

// streamingFileSystem hides that its files are local, so that they are copied as objects are.
type streamingFileSystem struct{ localFileSystem }

func (s streamingFileSystem) openFile(ctx context.Context, path string) (io.ReadCloser, error) {
	file, err := s.localFileSystem.openFile(ctx, path)
	return struct{ io.ReadCloser }{file}, err
}

func TestCorruptTemporaryCopyIsReported(t *testing.T) {
	path := filepath.Join(writeFiles(t, map[string]string{"a.jsonl": formatLine("a")}), "a.jsonl")
	entry, err := localFileSystem{}.getEntry(t.Context(), path)
	require.NoError(t, err)
	file := newDataFile(t.Context(), streamingFileSystem{}, entry)
	require.NoError(t, file.visitContent(t.Context(), func(inputFile) error { return nil }))
	require.ErrorContains(t, file.visitContent(t.Context(), func(source inputFile) error {
		_, err := source.WriteAt([]byte(formatLine("b")), 0)
		return err
	}), "repeat the import")
}
