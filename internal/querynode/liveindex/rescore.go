package liveindex

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A vector in memory takes about 1 us, and a page fault that reads a disk at least 50.
	diskReadTime = 20 * time.Microsecond
	// A slow batch turns readahead on for readaheadBatchCount batches.
	readaheadBatchCount = 256
)

// readaheadPolicy decides whether the vectors of a batch are requested from the disk together. That makes uncached
// reads about four times as fast as page faults, but costs a system call for each cached one.
type readaheadPolicy struct {
	remainingBatchCount atomic.Int64
	// diskReadCount is the process's count at the latest slow batch.
	diskReadCount atomic.Int64
}

func (p *readaheadPolicy) shouldRequestPages() bool {
	return p.remainingBatchCount.Load() > 0 && p.remainingBatchCount.Add(-1) >= 0
}

// recordBatch ignores a slow batch of a process that reads no disk, whose thread was only preempted.
func (p *readaheadPolicy) recordBatch(rowCount int, duration time.Duration) {
	if duration <= time.Duration(rowCount+1)*diskReadTime {
		return
	}
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	if count := usage.Majflt + usage.Inblock; p.diskReadCount.Swap(count) != count {
		p.remainingBatchCount.Store(readaheadBatchCount)
	}
}

// computeDistances is the collection's postings.DistanceFunc.
func (c *Collection) computeDistances(query []float32, vectors [][]byte, distances []float32) {
	start := time.Now()
	if c.readahead.shouldRequestPages() {
		for _, values := range vectors {
			requestPages(values)
		}
	}
	c.space.ComputeDistances(query, vectors, distances)
	c.readahead.recordBatch(len(vectors), time.Since(start))
}

// requestPages starts to read the pages of data.
func requestPages(data []byte) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	offset := start % uintptr(os.Getpagesize())
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start-offset, uintptr(len(data))+offset, unix.MADV_WILLNEED) // A failure costs only time.
}
