package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// StartWriteback starts to write the file's dirty pages, and does not wait. It is a hint without any durability.
func StartWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
}
