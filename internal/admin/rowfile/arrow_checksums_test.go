package rowfile

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestExportedArrowBatchesHaveChecksums(t *testing.T) {
	row := client.Row{Key: "beach", Vector: []float32{0.25, 0.7}, Attributes: map[string]any{"licence": "editorial"}}
	var content bytes.Buffer
	writer, err := NewWriter(&content, "a.arrow", len(row.Vector), false)
	require.NoError(t, err)
	require.NoError(t, writer.WriteRows([]client.Row{row}))
	require.NoError(t, writer.Close())
	path := filepath.Join(t.TempDir(), "a.arrow")
	for _, value := range [][]byte{[]byte(row.Key), vector.AsBytes(row.Vector), []byte("editorial"), []byte(attributesColumn)} {
		corrupt := bytes.Clone(content.Bytes())
		corrupt[bytes.LastIndex(corrupt, value)] ^= 1
		require.NoError(t, os.WriteFile(path, corrupt, 0o600))
		rows, err := readPath(path, ReadOptions{})
		require.ErrorContains(t, err, "the file is corrupt", "%q", value)
		require.Empty(t, rows)
	}
}
