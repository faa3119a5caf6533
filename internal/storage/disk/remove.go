package disk

import (
	"os"
	"sync"
	"syscall"
)

// removalStepSize takes a device about as long to discard as WritebackStepSize takes to write.
const removalStepSize = 2 << 20

// removalMutex lets a process take one step at a time. It is not a writeback slot, which would delay seals on a slow disk.
var removalMutex sync.Mutex

// RemoveFile is os.Remove, except that it frees a large file in steps if nothing else refers to it. A file system that
// is mounted with "discard" would otherwise send one request for the whole file, and every WAL sync on the device
// would wait for it (journal/production-disk.md). It must not be used for a file that any process may map, because
// overlayfs does not report mappings.
func RemoveFile(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= removalStepSize {
		return os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return os.Remove(path)
	}
	defer file.Close()
	if err := os.Remove(path); err != nil {
		return err
	}
	// The removal has succeeded, and closing the file frees whatever this leaves.
	_ = truncateInSteps(file)
	return nil
}

// truncateInSteps does nothing while file has a name, or another descriptor in any process.
func truncateInSteps(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return err
	}
	err = acquireExclusiveLease(file)
	for size := info.Size(); size > 0 && err == nil; {
		size = max(size-removalStepSize, 0)
		removalMutex.Lock()
		// The sync commits the file system's journal, which sends the discards, and queues behind those of the last step.
		if err = file.Truncate(size); err == nil {
			err = file.Sync()
		}
		removalMutex.Unlock()
	}
	return err
}
