package membership

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartDoesNotOverwriteTheLastDurableStateFile(t *testing.T) {
	directory, durablePath := t.TempDir(), filepath.Join(t.TempDir(), stateFileName)
	restartAndWrite := func() {
		file := &stateFile{directory: directory}
		require.NoError(t, file.load())
		_, err := file.updateState(func(state *memberState) { state.SyncCounter++ })
		require.NoError(t, err)
	}
	restartAndWrite()
	// The link stands for the directory entry on the disk, if the next process is killed before it syncs the directory.
	require.NoError(t, os.Link(filepath.Join(directory, stateFileName), durablePath))
	expected, err := os.ReadFile(durablePath)
	require.NoError(t, err)
	restartAndWrite()
	restartAndWrite()
	actual, err := os.ReadFile(durablePath)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(actual))
}
