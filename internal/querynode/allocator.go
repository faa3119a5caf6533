package querynode

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

const (
	minMappedChunkSize = 64 << 10
	// Half of the reserve is the free list, which on a large node absorbs a second of uneven handoffs.
	smallReserveBytes, maxReserveBytes = 64 << 20, 256 << 20
)

// chunkAllocator implements replica.Allocator. Large buffers are anonymous mappings: on the Go heap,
// the garbage collector would let an equal amount of garbage accumulate beside them.
type chunkAllocator struct {
	// allocatedBytes counts the buffers in use, including those that only old views hold.
	allocatedBytes atomic.Int64

	mutex sync.Mutex
	// freeBuffers holds mappings for reuse, oldest first, which saves their page faults.
	freeBuffers             [][]byte
	freeBytes, maxFreeBytes int
}

func (a *chunkAllocator) Allocate(size int) []byte {
	a.allocatedBytes.Add(int64(size))
	if size < minMappedChunkSize {
		return make([]byte, size)
	}
	if buffer := a.takeFreeBuffer(size); buffer != nil {
		return buffer
	}
	buffer, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		panic(fmt.Sprintf("querynode: mmap of a %d-byte chunk: %v", size, err))
	}
	return buffer
}

func (a *chunkAllocator) takeFreeBuffer(size int) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, buffer := range slices.Backward(a.freeBuffers) {
		if len(buffer) == size {
			a.freeBuffers = slices.Delete(a.freeBuffers, index, index+1)
			a.freeBytes -= size
			return buffer
		}
	}
	return nil
}

func (a *chunkAllocator) Free(buffer []byte) {
	a.allocatedBytes.Add(-int64(len(buffer)))
	if len(buffer) < minMappedChunkSize {
		return
	}
	for _, evicted := range a.putFreeBuffer(buffer) {
		if err := syscall.Munmap(evicted); err != nil {
			panic(fmt.Sprintf("querynode: munmap of a %d-byte chunk: %v", len(evicted), err))
		}
	}
}

func (a *chunkAllocator) putFreeBuffer(buffer []byte) (evicted [][]byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freeBuffers = append(a.freeBuffers, buffer)
	for a.freeBytes += len(buffer); a.freeBytes > a.maxFreeBytes; {
		oldest := a.freeBuffers[len(evicted)]
		a.freeBytes -= len(oldest)
		evicted = append(evicted, oldest)
	}
	a.freeBuffers = slices.Delete(a.freeBuffers, 0, len(evicted))
	return evicted
}
