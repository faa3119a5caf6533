package node

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	directoryIDFileName = "directory-id"
	directoryIDBytes    = 6
)

// loadDirectoryID sets DirectoryID. An ID that cannot be read or stored at worst makes an ended process count as running, or ends a completed drain.
func (r *Runtime) loadDirectoryID() error {
	path := filepath.Join(r.DataDirectory, directoryIDFileName)
	id, err := os.ReadFile(path)
	if err != nil || len(id) != directoryIDBytes {
		id = make([]byte, directoryIDBytes)
		_, _ = rand.Read(id) // Never fails.
		if err := disk.ReplaceFile(path, id); err != nil {
			r.Logger.Warn("cannot store the directory ID", "error", err)
		}
	}
	r.DirectoryID = hex.EncodeToString(id)
	return nil
}
