// Package disk holds the local file operations that several packages need.
package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// SyncDirectory makes the creations, renames and removals in path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates path and its parents, for their owner only, if they are absent.
func CreateDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// ReplaceFile atomically and durably replaces the content of path. Only its owner can read a new file.
func ReplaceFile(path string, content []byte) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// CreateUnlinkedFile returns a file on the volume of directory whose space is freed when it is closed and
// unmapped, or when the process exits.
func CreateUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, ".veclog-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Space is the size of a volume and the part of it that is available.
type Space struct {
	FreeBytes, CapacityBytes int64
}

// GetSpace describes the volume that holds path.
func GetSpace(path string) (Space, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	unit := uint64(status.Bsize)
	return Space{FreeBytes: int64(status.Bavail * unit), CapacityBytes: int64(status.Blocks * unit)}, nil
}
