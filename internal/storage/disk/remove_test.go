package disk

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedFileStaysIntactForItsOtherUsers(t *testing.T) {
	content := bytes.Repeat([]byte{1}, 2*removalStepSize+1)
	// Each function refers to the file at path, and returns a function that reads it through that reference.
	for name, referToFile := range map[string]func(t *testing.T, path string) func() ([]byte, error){
		"link": func(t *testing.T, path string) func() ([]byte, error) {
			require.NoError(t, os.Link(path, path+".link"))
			return func() ([]byte, error) { return os.ReadFile(path + ".link") }
		},
		"target of a symbolic link": func(t *testing.T, path string) func() ([]byte, error) {
			require.NoError(t, os.Rename(path, path+".target"))
			require.NoError(t, os.Symlink(path+".target", path))
			return func() ([]byte, error) { return os.ReadFile(path + ".target") }
		},
		"descriptor": func(t *testing.T, path string) func() ([]byte, error) {
			file, err := os.Open(path)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, file.Close()) })
			return func() ([]byte, error) { return io.ReadAll(file) }
		},
		"mapping": func(t *testing.T, path string) func() ([]byte, error) {
			file, err := os.Open(path)
			require.NoError(t, err)
			data, err := syscall.Mmap(int(file.Fd()), 0, len(content), syscall.PROT_READ, syscall.MAP_SHARED)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			t.Cleanup(func() { require.NoError(t, syscall.Munmap(data)) })
			return func() ([]byte, error) { return data, nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			require.NoError(t, os.WriteFile(path, content, 0o600))
			readContent := referToFile(t, path)
			require.NoError(t, RemoveFile(path))
			require.ErrorIs(t, RemoveFile(path), fs.ErrNotExist)
			actual, err := readContent()
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, actual))
		})
	}
}

func TestUnusedFileIsTruncated(t *testing.T) {
	file, err := CreateUnlinkedFile(t.TempDir())
	require.NoError(t, err)
	defer file.Close()
	if err := acquireExclusiveLease(file); err != nil {
		t.Skipf("the file system has no leases: %v", err)
	}
	require.NoError(t, file.Truncate(2*removalStepSize+1))
	require.NoError(t, truncateInSteps(file))
	info, err := file.Stat()
	require.NoError(t, err)
	require.Zero(t, info.Size())
}
