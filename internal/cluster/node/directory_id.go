package node

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	directoryIDFileName = "directory-id"
	directoryIDBytes    = 6
)

// loadDirectoryID sets a gateway's directoryID. It replaces an unreadable one, which at worst makes the previous process count as running.
func (r *Runtime) loadDirectoryID() error {
	if r.Role != metapb.RoleGateway {
		return nil
	}
	path := filepath.Join(r.DataDirectory, directoryIDFileName)
	id, err := os.ReadFile(path)
	if err != nil || len(id) != directoryIDBytes {
		id = make([]byte, directoryIDBytes)
		_, _ = rand.Read(id) // Never fails.
		err = disk.ReplaceFile(path, id)
	}
	r.directoryID = hex.EncodeToString(id)
	return err
}
