package liveindex

import (
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readaheadWindowRowCount is large enough that a read of file system metadata cannot turn readahead on.
	readaheadWindowRowCount = 4096
	// A page fault that reads a disk takes at least as long as the system calls for this many cached vectors.
	maxRowsPerDiskRead = 32
	// blocksPerPage converts Rusage.Inblock.
	blocksPerPage = 8
)

// readaheadPolicy decides whether the vectors of a batch are requested from the disk together. That makes uncached
// reads about four times as fast as page faults, but each cached one then takes the lock of the address space. The policy
// counts reads and ignores time, because a busy machine is slow too (journal/background-load.md).
type readaheadPolicy struct {
	isEnabled atomic.Bool
	// windowRowCount counts the rows since the process had read windowStartPageCount pages.
	windowRowCount, windowStartPageCount atomic.Int64
}

// recordBatch calls countReadPages once per window, and decides about the next.
func (p *readaheadPolicy) recordBatch(rowCount int, countReadPages func() int64) {
	windowRowCount := p.windowRowCount.Add(int64(rowCount))
	if windowRowCount >= readaheadWindowRowCount && p.windowRowCount.CompareAndSwap(windowRowCount, 0) {
		pageCount := countReadPages()
		p.isEnabled.Store((pageCount-p.windowStartPageCount.Swap(pageCount))*maxRowsPerDiskRead >= windowRowCount)
	}
}

// countProcessReadPages includes the page faults, because not every kernel counts blocks.
func countProcessReadPages() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return usage.Majflt + usage.Inblock/blocksPerPage
}

// computeDistances is the collection's postings.DistanceFunc.
func (c *Collection) computeDistances(query []float32, vectors [][]byte, distances []float32) {
	if c.readahead.isEnabled.Load() {
		for _, values := range vectors {
			requestPages(values)
		}
	}
	c.space.ComputeDistances(query, vectors, distances)
	c.readahead.recordBatch(len(vectors), countProcessReadPages)
}

// requestPages starts to read the pages of data.
func requestPages(data []byte) {
	start := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	offset := start % uintptr(os.Getpagesize())
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start-offset, uintptr(len(data))+offset, unix.MADV_WILLNEED) // A failure costs only time.
}
