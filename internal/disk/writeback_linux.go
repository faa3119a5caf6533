package disk

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

func syncFileRange(file *os.File, offset, size int64) error {
	err := unix.SyncFileRange(int(file.Fd()), offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if err == nil || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINTR) {
		return nil // Pages that remain dirty are written by the kernel or by a sync.
	}
	return &fs.PathError{Op: "sync_file_range", Path: file.Name(), Err: err}
}
