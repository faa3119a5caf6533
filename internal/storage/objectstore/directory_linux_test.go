package objectstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A file lease detects neither a mapping on overlayfs nor an O_PATH descriptor, which needs no mount.
func TestDeleteDoesNotTruncateTheFile(t *testing.T) {
	const size = 8 << 20
	root := t.TempDir()
	store := newDirectoryStore(root, osFileSystem{})
	require.NoError(t, CreateFromBytes(t.Context(), store, "shard/segment", make([]byte, size)))
	file, err := os.OpenFile(filepath.Join(root, "shard/segment"), unix.O_PATH, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, store.Delete(t.Context(), "shard/segment"))
	info, err := file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, size, info.Size())
}
