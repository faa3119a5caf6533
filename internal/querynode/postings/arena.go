package postings

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// pageRowCount is the unit of allocation. A list wastes half a page on average.
	pageRowCount  = 64
	referenceSize = 8
	// referencesSize is the size of the references at the start of a page. The blocks of entries follow them.
	referencesSize = pageRowCount * referenceSize
	// Slabs double in size between these bounds, so that a small index stays small and a large one has huge pages.
	minSlabSize = 1 << 20
	maxSlabSize = 64 << 20
)

// page points to memory of an arena.
type page struct {
	references *[pageRowCount]reference
}

// getBlocks returns size bytes at offset in the page's blocks.
func (p page) getBlocks(offset, size int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(p.references), referencesSize+offset)), size)
}

// getBlockReferences only computes an address. Slicing the array would load from the page, to check for nil.
func (p page) getBlockReferences(block int) *[ivf.BlockRowCount]reference {
	return (*[ivf.BlockRowCount]reference)(unsafe.Add(unsafe.Pointer(p.references), block*ivf.BlockRowCount*referenceSize))
}

// arena allocates pages of one size outside the Go heap, where the garbage collector would let garbage
// accumulate in proportion to them. It returns memory to the system only when it is closed.
type arena struct {
	pageSize int
	// touchedBytes counts the pages that have ever been allocated.
	touchedBytes atomic.Int64

	mutex     sync.Mutex
	slabs     [][]byte
	unused    []byte
	freePages []page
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
	if len(a.unused) < a.pageSize {
		a.mapSlabLocked()
	}
	allocated := page{(*[pageRowCount]reference)(unsafe.Pointer(&a.unused[0]))}
	a.unused = a.unused[a.pageSize:]
	a.touchedBytes.Add(int64(a.pageSize))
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

func (a *arena) freeAll(pages []page) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freePages = append(a.freePages, pages...)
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
	a.slabs, a.unused, a.freePages = nil, nil, nil
	a.touchedBytes.Store(0)
}
