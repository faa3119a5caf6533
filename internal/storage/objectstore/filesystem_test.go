package objectstore

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

type recordingFileSystem struct {
	osFileSystem
	file temporaryFile
}

func (f *recordingFileSystem) CreateTemporary(directory string) (_ temporaryFile, err error) {
	f.file, err = f.osFileSystem.CreateTemporary(directory)
	return f.file, err
}

func TestEveryByteOfANodesUploadPassesTheStepwiseWriteback(t *testing.T) {
	const size = 3 * disk.WritebackStepSize
	fileSystem := &recordingFileSystem{}
	store := cancelableStore{newDirectoryStore(t.TempDir(), fileSystem)}
	require.NoError(t, store.Create(t.Context(), "segment", func(output io.Writer) error {
		_, err := output.Write(make([]byte, size))
		return err
	}))
	require.EqualValues(t, size, fileSystem.file.(*streamedFile).size)
}
