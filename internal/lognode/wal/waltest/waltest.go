// Package waltest corrupts WAL files for tests.
package waltest

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// CorruptBytes flips one bit, in place, in the first occurrence of content in each WAL file of directory that has one.
func CorruptBytes(t testing.TB, directory string, content []byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
	require.NoError(t, err)
	corruptedCount := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		offset := bytes.Index(data, content)
		if offset < 0 {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{content[0] ^ 1}, int64(offset))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		corruptedCount++
	}
	require.Positive(t, corruptedCount, "no WAL file in %s contains %q", directory, content)
}
