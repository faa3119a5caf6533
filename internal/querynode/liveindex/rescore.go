package liveindex

import (
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readaheadWindowRowCount is large enough that a read of file system metadata cannot turn readahead on.
	readaheadWindowRowCount = 4096
	// A page fault that reads a disk takes at least as long as the system calls for this many cached vectors.
	maxRowsPerDiskRead = 32
	// maxConcurrentReadCount bounds the vectors that one search has requested from the disk.
	maxConcurrentReadCount = 64
	// advicePopulateRead is MADV_POPULATE_READ of Linux 5.14. Other kernels reject it.
	advicePopulateRead = 22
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

// countProcessReadPages falls back on the page faults, because not every kernel counts blocks.
func countProcessReadPages() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Fails only for invalid arguments.
	return max(usage.Majflt, usage.Inblock/blocksPerPage)
}

// computeDistances is a postings.DistanceFunc. It waits for the disk inside runBlocking.
func (c *Collection) computeDistances(query []float32, vectors [][]byte, distances []float32, runBlocking func(func())) {
	if c.readahead.isEnabled.Load() && len(vectors) > 0 {
		c.metrics.readaheadRows.Add(float64(len(vectors)))
		runBlocking(func() { readVectors(vectors) })
	}
	c.space.ComputeDistances(query, vectors, distances)
	c.readahead.recordBatch(len(vectors), countProcessReadPages)
}

// readVectors waits in system calls, during which other goroutines can use the processor. A page fault would keep it.
func readVectors(vectors [][]byte) {
	for batch := range slices.Chunk(vectors, maxConcurrentReadCount) {
		for _, advice := range []uintptr{unix.MADV_WILLNEED, advicePopulateRead} {
			for _, data := range batch {
				start := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
				offset := start % uintptr(os.Getpagesize())
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start-offset, uintptr(len(data))+offset, advice) // A failure costs only time.
			}
		}
	}
}
