package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceFileThroughSpareNeverWritesTheCurrentFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	var previous os.FileInfo
	for _, expected := range []string{"a long first content", "second", "3", "", "the fifth content"} {
		require.NoError(t, ReplaceFileThroughSpare(path, []byte(expected)))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
		current, err := os.Stat(path)
		require.NoError(t, err)
		require.False(t, os.SameFile(previous, current))
		previous = current
	}
}
