package rowfile

import (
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
