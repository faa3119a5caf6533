// Package disk holds the local file operations that several packages need.
package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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

const spareSuffix = ".spare"

// ReplaceFileThroughSpare is ReplaceFile for a file that changes many times a second. It keeps the previous file
// as path.spare and overwrites that next time, which saves allocating an inode. Calls must not overlap with each other or a read.
func ReplaceFileThroughSpare(path string, content []byte) error {
	sparePath := path + spareSuffix
	spare, err := os.OpenFile(sparePath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = spare.Write(content)
	if err := errors.Join(err, spare.Truncate(int64(len(content))), spare.Sync(), spare.Close()); err != nil {
		return err
	}
	// The exchange fails if path is absent or the file system does not support it.
	if exchangeFiles(sparePath, path) != nil {
		if err := os.Rename(sparePath, path); err != nil {
			return err
		}
	}
	return SyncDirectory(filepath.Dir(path))
}

// RemoveSpare must precede a process's first ReplaceFileThroughSpare of path. If the previous process was killed before it
// synced an exchange, the spare is the file that path names after a power loss, and must not be overwritten.
func RemoveSpare(path string) error {
	if err := os.Remove(path + spareSuffix); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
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

// localFileSystemTypes holds Linux's magic numbers of ext4, XFS, Btrfs, ZFS, tmpfs and overlayfs.
var localFileSystemTypes = []uint32{0xef53, 0x58465342, 0x9123683e, 0x2fc12fc1, 0x01021994, 0x794c7630}

// IsOnSameLocalFileSystem reports whether file and path are on one file system of a known local type.
// On a network file system, another machine's deletion of a file would invalidate its mappings.
func IsOnSameLocalFileSystem(file *os.File, path string) bool {
	var fileStatus, pathStatus unix.Stat_t
	var volume unix.Statfs_t
	err := errors.Join(unix.Fstat(int(file.Fd()), &fileStatus), unix.Stat(path, &pathStatus), unix.Statfs(path, &volume))
	return err == nil && fileStatus.Dev == pathStatus.Dev && slices.Contains(localFileSystemTypes, uint32(volume.Type))
}

// RunSystemCall runs call on the descriptor of file, which a concurrent Close leaves open, and repeats it after EINTR.
func RunSystemCall(file *os.File, name string, call func(descriptor int) error) error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	callErr := error(unix.EINTR)
	for errors.Is(callErr, unix.EINTR) {
		if err := connection.Control(func(descriptor uintptr) { callErr = call(int(descriptor)) }); err != nil {
			return err
		}
	}
	if callErr != nil {
		return &fs.PathError{Op: name, Path: file.Name(), Err: callErr}
	}
	return nil
}
