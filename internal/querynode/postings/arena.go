package postings

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

const (
	// Slabs double in size between these bounds, so that a small index stays small and a large one has huge pages.
	minSlabSize = 1 << 20
	maxSlabSize = 64 << 20
)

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
	allocated := page{unsafe.Pointer(&a.unused[0])}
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
