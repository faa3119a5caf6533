package harness

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

// ArchiveDataDirectory kills all nodes and returns the data directory as a .tar.zst archive. It omits the
// logs and cluster.json, and fails the test if another file contains the directory's path.
func (c *Cluster) ArchiveDataDirectory() []byte {
	c.t.Helper()
	c.KillNodes()
	var archive bytes.Buffer
	compressor, err := zstd.NewWriter(&archive)
	require.NoError(c.t, err)
	writer, files := tar.NewWriter(compressor), os.DirFS(c.DataDirectory)
	require.NoError(c.t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || path == "cluster.json" || strings.HasPrefix(path, "logs/"):
			return err
		case entry.IsDir():
			return writer.WriteHeader(&tar.Header{Name: path, Typeflag: tar.TypeDir, Mode: 0o700})
		}
		content, err := fs.ReadFile(files, path)
		require.NoError(c.t, err)
		require.False(c.t, bytes.Contains(content, []byte(c.DataDirectory)), "%s contains the path of the data directory", path)
		require.NoError(c.t, writer.WriteHeader(&tar.Header{Name: path, Size: int64(len(content)), Mode: 0o600}))
		_, err = writer.Write(content)
		return err
	}))
	require.NoError(c.t, errors.Join(writer.Close(), compressor.Close()))
	return archive.Bytes()
}

// ExtractArchive extracts a result of ArchiveDataDirectory into a temporary directory, and returns its path.
func ExtractArchive(t *testing.T, archive []byte) string {
	t.Helper()
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	decompressor, err := zstd.NewReader(bytes.NewReader(archive))
	require.NoError(t, err)
	defer decompressor.Close()
	for reader := tar.NewReader(decompressor); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return root.Name()
		}
		require.NoError(t, err)
		if header.Typeflag == tar.TypeDir {
			require.NoError(t, root.MkdirAll(header.Name, 0o700))
			continue
		}
		file, err := root.Create(header.Name)
		require.NoError(t, err)
		content := make([]byte, header.Size)
		_, err = io.ReadFull(reader, content)
		require.NoError(t, err)
		// Preallocated files end with hundreds of megabytes of zeros, which stay sparse.
		_, err = file.Write(bytes.TrimRight(content, "\x00"))
		require.NoError(t, errors.Join(err, file.Truncate(header.Size), file.Close()))
	}
}
