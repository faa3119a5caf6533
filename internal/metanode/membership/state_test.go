package membership

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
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

func TestStateFileWithAFlippedBitLoadsUnchangedOrAsMissing(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, stateFileName)
	expected := memberState{FormatVersion: stateFormatVersion, MemberID: 7, SyncCounter: 41}
	require.NoError(t, writeState(directory, expected))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	loadState := func() memberState {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		file := &stateFile{directory: directory}
		require.NoError(t, file.load(), "%s", content)
		return file.getState()
	}
	require.Equal(t, expected, loadState())
	for index := range content {
		content[index] ^= 2
		require.Contains(t, []memberState{expected, {}}, loadState(), "%s", content)
		content[index] ^= 2
	}
	require.NoError(t, writeState(directory, memberState{FormatVersion: stateFormatVersion + 1}))
	require.ErrorContains(t, (&stateFile{directory: directory}).load(), "format_version")
}

func TestMemberStatusReportsAHungDiskOnlyDuringALongWrite(t *testing.T) {
	file := &stateFile{directory: t.TempDir()}
	server := &service{state: file}
	hasHungDisk := func() bool {
		response, err := server.GetMemberStatus(t.Context(), &metapb.GetMemberStatusRequest{})
		require.NoError(t, err)
		return response.HasHungDisk
	}
	// A write begins by opening the spare file, which blocks until this FIFO has a reader.
	sparePath := filepath.Join(file.directory, stateFileName+".spare")
	require.NoError(t, syscall.Mkfifo(sparePath, 0o600))
	writeErr := make(chan error, 1)
	go func() {
		_, err := file.updateState(func(state *memberState) { state.SyncCounter++ })
		writeErr <- err
	}()
	require.Eventually(t, func() bool { return file.writeStartTime.Load() != nil }, time.Minute, time.Millisecond)
	require.False(t, hasHungDisk(), "at the start of the write")

	file.writeStartTime.Store(new(file.writeStartTime.Load().Add(-hungWriteDuration)))
	require.True(t, hasHungDisk(), "after hungWriteDuration")

	reader, err := os.Open(sparePath)
	require.NoError(t, err)
	defer reader.Close()
	require.Error(t, <-writeErr, "a FIFO cannot be truncated")
	require.False(t, hasHungDisk(), "after the write")
}
