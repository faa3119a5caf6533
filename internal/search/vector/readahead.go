package vector

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gunnarsen-visual/veclog/internal/base/pagecache"
)

// prefetchStepSize is the most that Linux reads for one MADV_WILLNEED with its default readahead.
const prefetchStepSize = 128 << 10

// PrefetchMapping starts to read data from the disk, for a sequential reader of a mapping without readahead.
func PrefetchMapping(data []byte) {
	firstPageOffset := int(-uintptr(unsafe.Pointer(unsafe.SliceData(data))) % uintptr(os.Getpagesize()))
	for step := range slices.Chunk(data[min(firstPageOffset, len(data)):], prefetchStepSize) {
		_ = unix.Madvise(step, unix.MADV_WILLNEED) // A failure costs only time.
	}
}

// PrefetchMappedVectors is PrefetchMapping for the rows [startRow, endRow).
func (b *Block) PrefetchMappedVectors(startRow, endRow int) {
	PrefetchMapping(b.getVectors(startRow, endRow))
}

// prefetchTile starts to read the vectors of the worker's tile, which are mapped.
func (w *worker) prefetchTile() {
	if w.preservesPageCache {
		w.missingPages = pagecache.Prefetch(nil, w.block.getVectors(w.firstRow, w.end))
	} else {
		w.block.PrefetchMappedVectors(w.firstRow, w.end)
	}
}
