package rowfile

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
)

// encodeExportedRow returns a file of one row without attributes, in the format that name selects.
func encodeExportedRow(t *testing.T, name string) string {
	var content strings.Builder
	writer, err := NewWriter(&content, name, 1)
	require.NoError(t, err)
	require.NoError(t, writer.WriteRows([]client.Row{{Key: "a", Vector: []float32{1}}}))
	require.NoError(t, writer.Close())
	return content.String()
}

func TestExportedFileGainsNoPartitionColumn(t *testing.T) {
	const name = "date=2026-01-01/backup/photos.parquet"
	rows, err := readPath(filepath.Join(writeFiles(t, map[string]string{name: encodeExportedRow(t, name)}), name), ReadOptions{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, rows[0].Attributes) })
}

func TestPartsCompressedAfterTheExportAreRead(t *testing.T) {
	const name = "part-00000.jsonl.gz"
	rows, err := readPath(writeFiles(t, map[string]string{name: encodeExportedRow(t, name), "_parts_jsonl-1": "", SuccessMarker: ""}), ReadOptions{})
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.NoError(t, err)
		require.Len(t, rows, 1)
	})
}
