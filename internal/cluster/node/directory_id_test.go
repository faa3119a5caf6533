package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestGatewayStartsIfItCannotStoreItsDirectoryID(t *testing.T) {
	directory := t.TempDir()
	// No file can replace a directory, so the write fails, as it does on a full volume.
	require.NoError(t, os.MkdirAll(filepath.Join(directory, directoryIDFileName, "child"), 0o700))
	runtime, err := Open(Config{Name: "gateway-0", Role: metapb.RoleGateway, DataDirectory: directory})
	require.NoError(t, err)
	defer runtime.Close()
	require.NotEmpty(t, runtime.DirectoryID)
}

func TestLogNodeKeepsItsDirectoryID(t *testing.T) {
	config := Config{Name: "log-0", Role: metapb.RoleLog, DataDirectory: t.TempDir()}
	readID := func() string {
		runtime, err := Open(config)
		require.NoError(t, err)
		defer runtime.Close()
		return runtime.DirectoryID
	}
	id := readID()
	require.NotEmpty(t, id)
	require.Equal(t, id, readID())
}
