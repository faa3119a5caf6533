package flushnode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	maxKeyFileCount = 1 << 16
	// keyDiskTimeout leaves a seal time to finish its first attempt without a key file.
	keyDiskTimeout = initialAttemptTimeout / 2
)

var errKeyDiskHung = errors.New("a call to the key cache's disk has exceeded its timeout and not returned")

// newKeyDisk keeps key files unlinked, so that none outlives the process. They take at most a quarter of the
// process's file descriptors, and none is created once they have a fifth of the disk's available space.
func newKeyDisk(directory string, maxSize int64) *compaction.KeyDisk {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // A failure leaves a limit of zero files.
	keyDisk := &compaction.KeyDisk{MaxSize: maxSize, MaxFileCount: int64(min(descriptors.Cur/4, maxKeyFileCount))}
	keyDisk.CreateFile = addFileTimeouts(keyDiskTimeout, func() (compaction.File, error) {
		space, err := disk.GetSpace(directory)
		if err != nil {
			return nil, err
		}
		if usedSize := keyDisk.GetSize(); space.FreeBytes < 4*usedSize {
			return nil, fmt.Errorf("%w: %s has %d free bytes beside %d bytes of key files", syscall.ENOSPC, directory, space.FreeBytes, usedSize)
		}
		return disk.CreateUnlinkedFile(directory)
	})
	return keyDisk
}

// addFileTimeouts turns a hang of createFile, or of a file that it returns, into an error. The caller then works without the cache.
func addFileTimeouts(timeout time.Duration, createFile func() (compaction.File, error)) func() (compaction.File, error) {
	calls := &timeoutRunner{timeout: timeout}
	return func() (compaction.File, error) {
		file, err := runWithTimeout(calls, createFile)
		if err != nil {
			return nil, err
		}
		return timeoutFile{calls, file}, nil
	}
}

// timeoutRunner fails every call at once while an earlier one is overdue.
type timeoutRunner struct {
	timeout          time.Duration
	overdueCallCount atomic.Int64
}

func runWithTimeout[Result any](r *timeoutRunner, call func() (Result, error)) (result Result, err error) {
	if r.overdueCallCount.Load() > 0 {
		return result, errKeyDiskHung
	}
	ctx, cancel := context.WithTimeout(context.Background(), r.timeout)
	defer cancel()
	return disk.RunDetached(ctx, func() (Result, error) {
		stop := context.AfterFunc(ctx, func() { r.overdueCallCount.Add(1) })
		result, err := call()
		if !stop() {
			r.overdueCallCount.Add(-1)
		}
		return result, err
	})
}

type timeoutFile struct {
	calls *timeoutRunner
	file  compaction.File
}

func (f timeoutFile) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	return runWithTimeout(f.calls, func() (int, error) { return f.file.Write(data) })
}

func (f timeoutFile) ReadAt(buffer []byte, offset int64) (int, error) {
	data := make([]byte, len(buffer))
	count, err := runWithTimeout(f.calls, func() (int, error) { return f.file.ReadAt(data, offset) })
	return copy(buffer, data[:count]), err
}

func (f timeoutFile) Close() error {
	disk.CloseDetached(f.file)
	return nil
}
