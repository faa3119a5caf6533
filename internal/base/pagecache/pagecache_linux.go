package pagecache

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minPrefetchSize exempts the data for which a few page faults cost about as much as the system calls.
	minPrefetchSize = 8 << 10
	// stepPageCount pages are the most that Linux reads for one MADV_WILLNEED with its default readahead.
	stepPageCount = 32
)

// Prefetch starts to read those pages of data, a part of a mapped file, that are not in the page cache, and appends them to missingPages.
func Prefetch(missingPages [][]byte, data []byte) [][]byte {
	if len(data) < minPrefetchSize {
		return missingPages
	}
	pageSize := os.Getpagesize()
	// The partial first page is the last one of the preceding data.
	data = data[min(int(-uintptr(unsafe.Pointer(unsafe.SliceData(data)))%uintptr(pageSize)), len(data)):]
	states := make([]byte, (len(data)+pageSize-1)/pageSize)
	if _, _, err := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(unsafe.Pointer(unsafe.SliceData(states)))); err != 0 {
		return missingPages
	}
	for end := 0; end < len(states); {
		start := end
		for end++; end < len(states) && states[end]&1 == states[start]&1; {
			end++
		}
		if states[start]&1 == 0 {
			pages := data[start*pageSize : min(end*pageSize, len(data))]
			for step := range slices.Chunk(pages, stepPageCount*pageSize) {
				_ = unix.Madvise(step, unix.MADV_WILLNEED) // A failure costs only time.
			}
			missingPages = append(missingPages, pages)
		}
	}
	return missingPages
}

// Evict removes the results of Prefetch from the page cache. They remain readable.
func Evict(missingPages [][]byte) {
	for _, pages := range missingPages {
		_ = unix.Madvise(pages, unix.MADV_PAGEOUT) // Before Linux 5.4, the pages stay cached.
	}
}
