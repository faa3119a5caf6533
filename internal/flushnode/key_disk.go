package flushnode

import (
	"fmt"
	"syscall"

	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const maxKeyFileCount = 1 << 16

// newKeyDisk keeps key files unlinked, so that none outlives the process. They take at most a quarter of the
// process's file descriptors, and none is created once they have a fifth of the disk's available space.
func newKeyDisk(directory string, maxSize int64) *compaction.KeyDisk {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // A failure leaves a limit of zero files.
	keyDisk := &compaction.KeyDisk{MaxSize: maxSize, MaxFileCount: int64(min(descriptors.Cur/4, maxKeyFileCount))}
	keyDisk.CreateFile = func() (compaction.File, error) {
		space, err := disk.GetSpace(directory)
		if err != nil {
			return nil, err
		}
		if usedSize := keyDisk.GetSize(); space.FreeBytes < 4*usedSize {
			return nil, fmt.Errorf("%w: %s has %d free bytes beside %d bytes of key files", syscall.ENOSPC, directory, space.FreeBytes, usedSize)
		}
		return disk.CreateUnlinkedFile(directory)
	}
	return keyDisk
}
