package disk

import (
	"errors"
	"fmt"
	"os"
	"time"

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

// readRunQueueDelay returns how long the calling thread has waited for a core, or 0 if the kernel does not tell.
func readRunQueueDelay() (delay time.Duration) {
	// Each step of an upload calls this twice, and os.ReadFile would make three times as many system calls.
	descriptor, err := unix.Open("/proc/thread-self/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	var statistics [128]byte
	size, _ := unix.Read(descriptor, statistics[:])
	var runTime time.Duration
	_, _ = fmt.Sscan(string(statistics[:max(size, 0)]), &runTime, &delay)
	return delay
}

// acquireExclusiveLease fails if any process has another descriptor of file. The lease ends with file.
func acquireExclusiveLease(file *os.File) error {
	return RunSystemCall(file, "fcntl", func(descriptor int) error {
		_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK)
		return err
	})
}
