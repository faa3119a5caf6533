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

// loadDirectoryID sets the directoryID of a gateway or log node. An ID that cannot be read or stored at worst makes an ended process count as running.
func (r *Runtime) loadDirectoryID() error {
	if r.Role != metapb.RoleGateway && r.Role != metapb.RoleLog {
		return nil
	}
	path := filepath.Join(r.DataDirectory, directoryIDFileName)
	id, err := os.ReadFile(path)
	if err != nil || len(id) != directoryIDBytes {
		id = make([]byte, directoryIDBytes)
		_, _ = rand.Read(id) // Never fails.
		if err := disk.ReplaceFile(path, id); err != nil {
			r.Logger.Warn("cannot store the directory ID", "error", err)
		}
	}
	r.directoryID = hex.EncodeToString(id)
	return nil
}
