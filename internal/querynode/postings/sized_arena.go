package postings

import (
	"math/bits"
	"sync"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
)

const (
	// The sizes of a sizedArena are the multiples of minAllocationSize with at most three significant bits, up to minSlabSize.
	minAllocationSize = 16
	sizeClassCount    = 60
	// maxRetiredCount allocations share one call of epoch.Readers.Defer.
	maxRetiredCount = 256
)

// sizedArena allocates memory of any size outside the Go heap, and wastes at most a fifth of it.
type sizedArena struct {
	classes [sizeClassCount]arena
	readers *epoch.Readers

	mutex   sync.Mutex
	retired []retiredAllocation
}

type retiredAllocation struct {
	page
	class int
}

func (a *sizedArena) initialize(readers *epoch.Readers) {
	a.readers = readers
	for class := range a.classes {
		unitCount := class + 1
		if class >= 8 {
			unitCount = (class%4 + 5) << (class/4 - 1)
		}
		a.classes[class].pageSize = unitCount * minAllocationSize
	}
}

func getSizeClass(size int) int {
	lastUnit := (size - 1) / minAllocationSize
	shift := max(bits.Len(uint(lastUnit))-3, 0)
	return 4*shift + lastUnit>>shift
}

// allocate returns at least size bytes with any content.
func (a *sizedArena) allocate(size int) (start unsafe.Pointer, allocatedSize int) {
	class := &a.classes[getSizeClass(size)]
	return class.allocatePage().start, class.pageSize
}

// retire frees an allocation once no search can read it. size is from the requested size to the allocated one.
func (a *sizedArena) retire(start unsafe.Pointer, size int) {
	a.mutex.Lock()
	a.retired = append(a.retired, retiredAllocation{page{start}, getSizeClass(size)})
	isFull := len(a.retired) >= maxRetiredCount || size >= minReleasedSize/16
	if a.mutex.Unlock(); isFull {
		a.flushRetired()
	}
}

func (a *sizedArena) flushRetired() {
	a.mutex.Lock()
	retired := a.retired
	a.retired = nil
	a.mutex.Unlock()
	a.readers.Defer(func() {
		var pages [sizeClassCount][]page
		for _, allocation := range retired {
			pages[allocation.class] = append(pages[allocation.class], allocation.page)
		}
		for class := range pages {
			if len(pages[class]) > 0 {
				a.classes[class].freeAll(pages[class])
			}
		}
	})
}

func (a *sizedArena) getByteCount() (byteCount int64) {
	for class := range a.classes {
		byteCount += a.classes[class].touchedBytes.Load()
	}
	return byteCount
}

func (a *sizedArena) releaseFreePages() {
	for class := range a.classes {
		a.classes[class].releaseFreePages()
	}
}

func (a *sizedArena) close() {
	for class := range a.classes {
		a.classes[class].close()
	}
}
