package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func syncFileRange(file *os.File, offset, size int64) error {
	err := RunSystemCall(file, "sync_file_range", func(descriptor int) error {
		return unix.SyncFileRange(descriptor, offset, size, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil // The kernel or a sync writes the pages.
	}
	return err
}

// acquireExclusiveLease fails if any process has another descriptor of file. The lease ends with file.
func acquireExclusiveLease(file *os.File) error {
	return RunSystemCall(file, "fcntl", func(descriptor int) error {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK)
		return err
	})
}
