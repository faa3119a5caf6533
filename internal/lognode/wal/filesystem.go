package wal

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// FileSystem is all the disk access of a Log. Tests substitute one that loses unsynced writes.
type FileSystem interface {
	// CreateDirectory durably creates path and its parents if they are absent.
	CreateDirectory(path string) error
	ListDirectory(path string) (names []string, err error)
	// SyncDirectory makes the creations, renames and removals in path durable.
	SyncDirectory(path string) error
	// OpenFile opens path for reading and writing, and creates it if it is absent.
	OpenFile(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// GetSpace describes the volume that holds path.
	GetSpace(path string) (disk.Space, error)
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// WriteDirect writes past the page cache where the file system supports that. The address and
	// length of blocks, and offset, are multiples of BlockSize. Durability still requires Sync.
	WriteDirect(blocks []byte, offset int64) (int, error)
	// Prefetch and DropCache are hints about the file's use of the page cache.
	Prefetch(offset, size int64)
	DropCache()
	// Allocate reserves disk space and extends the file with zeros to at least size bytes.
	Allocate(size int64) error
	// Sync makes the file's contents and size durable.
	Sync() error
	GetSize() (int64, error)
}

// OSFileSystem is the operating system's file system.
type OSFileSystem struct{}

// CreateDirectory implements FileSystem.
func (OSFileSystem) CreateDirectory(path string) error { return disk.CreateDirectory(path) }

// ListDirectory implements FileSystem.
func (OSFileSystem) ListDirectory(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}

// SyncDirectory implements FileSystem.
func (OSFileSystem) SyncDirectory(path string) error { return disk.SyncDirectory(path) }

// OpenFile implements FileSystem.
func (OSFileSystem) OpenFile(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	direct, err := openDirect(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return osFile{file, direct}, nil
}

// Rename implements FileSystem.
func (OSFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements FileSystem.
func (OSFileSystem) Remove(path string) error { return disk.RemoveFile(path) }

// GetSpace implements FileSystem.
func (OSFileSystem) GetSpace(path string) (disk.Space, error) { return disk.GetSpace(path) }

type osFile struct {
	*os.File
	// direct is a second descriptor for direct writes, or nil if they are not supported.
	direct *os.File
}

func (f osFile) WriteDirect(blocks []byte, offset int64) (int, error) {
	if f.direct != nil {
		// EINVAL means that the device needs a larger alignment than BlockSize.
		if written, err := f.direct.WriteAt(blocks, offset); !errors.Is(err, unix.EINVAL) {
			return written, err
		}
	}
	return f.WriteAt(blocks, offset)
}

func (f osFile) Close() error {
	if f.direct == nil {
		return f.File.Close()
	}
	return errors.Join(f.direct.Close(), f.File.Close())
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// extend is Allocate for file systems that cannot reserve space.
func (f osFile) extend(size int64) error {
	currentSize, err := f.GetSize()
	if err != nil || currentSize >= size {
		return err
	}
	return f.Truncate(size)
}
