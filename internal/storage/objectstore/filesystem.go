package objectstore

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// fileSystem holds the calls that the durability of a directory store depends on, so that a test
// can run them on a file system that loses unsynced writes.
type fileSystem interface {
	// CreateTemporary creates a file with a unique name in directory, which it creates if needed.
	CreateTemporary(directory string) (temporaryFile, error)
	// RemoveAbandoned removes, as far as it can, the temporary files of processes that have exited.
	RemoveAbandoned(directory string)
	Link(oldPath, newPath string) error
	Rename(oldPath, newPath string) error
	MakeDirectories(directory string) error
	ReadDirectory(directory string) ([]fs.DirEntry, error)
	SyncDirectory(directory string) error
}

type temporaryFile interface {
	io.Writer
	Name() string
	Sync() error
	// Discard closes the file and removes its temporary name.
	Discard()
}

type osFileSystem struct{}

// temporarySubdirectoryCount spreads concurrent uploads, because the kernel locks a directory to
// create a file in it. See journal/segment-format.md.
const temporarySubdirectoryCount = 16

// lockedFile holds a flock(2) lock. The kernel releases it when the process exits, which distinguishes an
// abandoned file from that of a slow or paused writer without any timeout.
type lockedFile struct{ *os.File }

func (f lockedFile) Discard() {
	_ = os.Remove(f.Name())
	_ = f.Close()
}

// streamedFile writes each full step to the device before it accepts the next, so that its sync has little to write.
type streamedFile struct {
	// Embedding the *os.File would promote its ReadFrom, through which io.Copy bypasses Write.
	temporaryFile
	file *os.File
	size int64
}

func (f *streamedFile) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		stepEnd := (f.size/disk.WritebackStepSize + 1) * disk.WritebackStepSize
		var count int
		count, err = f.file.Write(data[written:min(len(data), written+int(stepEnd-f.size))])
		written, f.size = written+count, f.size+int64(count)
		if err == nil && f.size == stepEnd {
			err = disk.WriteBackUploadStep(f.file, stepEnd)
		}
	}
	return written, err
}

func tryLockFile(file *os.File) error {
	return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

func (f osFileSystem) CreateTemporary(directory string) (temporaryFile, error) {
	directory = filepath.Join(directory, strconv.Itoa(mathrand.IntN(temporarySubdirectoryCount)))
	if err := f.MakeDirectories(directory); err != nil {
		return nil, err
	}
	for {
		file, err := os.OpenFile(filepath.Join(directory, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
		if err != nil {
			return nil, err
		}
		// RemoveAbandoned may take the file between its creation and the lock.
		if err = tryLockFile(file); err == nil {
			_, err = os.Stat(file.Name())
		}
		if err == nil {
			return &streamedFile{temporaryFile: lockedFile{file}, file: file}, nil
		}
		lockedFile{file}.Discard()
		if !errors.Is(err, syscall.EWOULDBLOCK) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
}

func (osFileSystem) RemoveAbandoned(directory string) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			removeFileIfUnlocked(path)
		}
		return nil
	})
}

func removeFileIfUnlocked(path string) {
	// NFS grants an exclusive lock only on a descriptor that is open for writing.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if tryLockFile(file) == nil {
		_ = os.Remove(path)
	}
}

func (osFileSystem) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }

func (osFileSystem) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFileSystem) MakeDirectories(directory string) error { return os.MkdirAll(directory, 0o750) }

func (osFileSystem) ReadDirectory(directory string) ([]fs.DirEntry, error) {
	return os.ReadDir(directory)
}

func (osFileSystem) SyncDirectory(directory string) error { return disk.SyncDirectory(directory) }

// isSyncUnsupported reports whether err means that a directory is unreadable or on a read-only file system.
func isSyncUnsupported(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS)
}
