package postings

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// Slabs double in size between these bounds, so that a small index stays small and a large one has huge pages.
	minSlabSize = 1 << 20
	maxSlabSize = 64 << 20
	// minReleasedSize is large enough that the partial system pages at the ends of a range hardly count.
	minReleasedSize = 256 << 10
)

// arena allocates pages of one size outside the Go heap, where the garbage collector would let garbage
// accumulate in proportion to them.
type arena struct {
	pageSize int
	// touchedBytes counts the pages that are in use or free, but not released.
	touchedBytes atomic.Int64

	mutex  sync.Mutex
	slabs  [][]byte
	unused []byte
	// freePages descends by address. Taking the lowest first gathers the others into ranges that can be released.
	freePages []page
	// releasedPages are free, and occupy no memory.
	releasedPages []page
}

// allocatePage returns a page with any content.
func (a *arena) allocatePage() page {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if last := len(a.freePages) - 1; last >= 0 {
		allocated := a.freePages[last]
		a.freePages = a.freePages[:last]
		return allocated
	}
	a.touchedBytes.Add(int64(a.pageSize))
	if last := len(a.releasedPages) - 1; last >= 0 {
		allocated := a.releasedPages[last]
		a.releasedPages = a.releasedPages[:last]
		return allocated
	}
	if len(a.unused) < a.pageSize {
		a.mapSlabLocked()
	}
	allocated := page{unsafe.Pointer(&a.unused[0])}
	a.unused = a.unused[a.pageSize:]
	return allocated
}

func (a *arena) mapSlabLocked() {
	size := min(max(int(a.touchedBytes.Load()), minSlabSize), maxSlabSize)
	slab, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("postings: mmap of a %d-byte slab: %v", size, err))
	}
	requestHugePages(slab)
	a.slabs, a.unused = append(a.slabs, slab), slab
}

// freeAll merges pages into freePages instead of sorting those again, because the last reader of pages calls it.
func (a *arena) freeAll(pages []page) {
	slices.SortFunc(pages, func(left, right page) int { return cmp.Compare(uintptr(left.start), uintptr(right.start)) })
	a.mutex.Lock()
	defer a.mutex.Unlock()
	source := len(a.freePages) - 1
	a.freePages = append(a.freePages, pages...)
	for target := len(a.freePages) - 1; len(pages) > 0; target-- {
		if source >= 0 && uintptr(a.freePages[source].start) < uintptr(pages[0].start) {
			a.freePages[target], source = a.freePages[source], source-1
		} else {
			a.freePages[target], pages = pages[0], pages[1:]
		}
	}
}

// releaseFreePages returns the long ranges of free pages to the system. Calls must be serial with close.
func (a *arena) releaseFreePages() {
	for _, pages := range a.takeLongRanges() {
		data, systemPageSize := unsafe.Slice((*byte)(pages[len(pages)-1].start), len(pages)*a.pageSize), os.Getpagesize()
		data = data[-uintptr(unsafe.Pointer(&data[0]))%uintptr(systemPageSize):]
		_ = unix.Madvise(data[:len(data)/systemPageSize*systemPageSize], unix.MADV_DONTNEED) // A failure only keeps the memory.
		a.mutex.Lock()
		a.releasedPages = append(a.releasedPages, pages...)
		a.touchedBytes.Add(-int64(len(pages) * a.pageSize))
		a.mutex.Unlock()
	}
}

// takeLongRanges removes the ranges of at least minReleasedSize bytes from freePages.
func (a *arena) takeLongRanges() (ranges [][]page) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	rest := a.freePages
	for a.freePages = nil; len(rest) > 0; {
		count := 1
		for count < len(rest) && uintptr(rest[count].start)+uintptr(a.pageSize) == uintptr(rest[count-1].start) {
			count++
		}
		if count*a.pageSize >= minReleasedSize {
			ranges = append(ranges, rest[:count])
		} else {
			a.freePages = append(a.freePages, rest[:count]...)
		}
		rest = rest[count:]
	}
	return ranges
}

// close invalidates every page.
func (a *arena) close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, slab := range a.slabs {
		if err := syscall.Munmap(slab); err != nil {
			panic(fmt.Sprintf("postings: munmap of a %d-byte slab: %v", len(slab), err))
		}
	}
	a.slabs, a.unused, a.freePages, a.releasedPages = nil, nil, nil, nil
	a.touchedBytes.Store(0)
}
