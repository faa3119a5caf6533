package wal

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// openDirect returns nil if the file system does not support direct I/O.
func openDirect(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		return nil, nil
	}
	return file, err
}

func (f osFile) Prefetch(offset, size int64) { f.adviseKernel(offset, size, unix.FADV_WILLNEED) }

func (f osFile) DropCache() { f.adviseKernel(0, 0, unix.FADV_DONTNEED) }

func (f osFile) adviseKernel(offset, size int64, advice int) {
	_ = disk.RunSystemCall(f.File, "fadvise", func(descriptor int) error { return unix.Fadvise(descriptor, offset, size, advice) })
}

func (f osFile) Allocate(size int64) error {
	err := disk.RunSystemCall(f.File, "fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.extend(size)
	}
	return err
}

// Sync uses fdatasync, which needs no journal commit for a changed modification time.
func (f osFile) Sync() error { return disk.RunSystemCall(f.File, "fdatasync", unix.Fdatasync) }
