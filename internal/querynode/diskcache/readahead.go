package diskcache

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A search scans the codes, and then reads a few scattered rows of the segment. By default the kernel reads up to
// megabytes around each row that is not in memory, which evicts the codes (journal/scale-out.md).

const (
	// minRandomAccessSize exempts the many small segments, which hold few of the bytes.
	minRandomAccessSize = 16 << 20
	// prefetchStepSize is the most that Linux reads for one MADV_WILLNEED with its default readahead.
	prefetchStepSize = 128 << 10
)

// disableReadahead makes a page fault in content, the start of a mapping, read one page. That splits the
// mapping, so it counts as a further one until the result is called.
func (c *Cache) disableReadahead(content []byte) (release func()) {
	if len(content) < minRandomAccessSize || c.mappingCount.Load() >= c.maxMappingCount/2 || unix.Madvise(content, unix.MADV_RANDOM) != nil {
		return func() {}
	}
	c.mappingCount.Add(1)
	return func() { c.mappingCount.Add(-1) }
}

// prefetchMapping starts to read data from the disk, for a sequential reader of a mapping without readahead.
func prefetchMapping(data []byte) {
	firstPageOffset := int(-uintptr(unsafe.Pointer(unsafe.SliceData(data))) % uintptr(os.Getpagesize()))
	for step := range slices.Chunk(data[min(firstPageOffset, len(data)):], prefetchStepSize) {
		_ = unix.Madvise(step, unix.MADV_WILLNEED) // A failure costs only time.
	}
}
