package codec

import (
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
)

// maxPooledSizeClass is the base-2 logarithm of the largest capacity that BufferPool reuses.
const maxPooledSizeClass = 22

// BufferPool holds the buffers of messages and HTTP/2 frames, whose users overwrite every byte. gRPC's own pools
// clear the whole capacity of a buffer before each use.
var BufferPool mem.BufferPool = new(unclearedPool)

// unclearedPool holds buffers with a capacity of 2^i at index i.
type unclearedPool [maxPooledSizeClass + 1]sync.Pool

func getSizeClass(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// Get returns length bytes with any content.
func (p *unclearedPool) Get(length int) *[]byte {
	sizeClass := getSizeClass(length)
	if sizeClass > maxPooledSizeClass {
		return new(make([]byte, length))
	}
	if buffer, exists := p[sizeClass].Get().(*[]byte); exists {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<sizeClass))
}

// Put implements mem.BufferPool.
func (p *unclearedPool) Put(buffer *[]byte) {
	if sizeClass := getSizeClass(cap(*buffer)); sizeClass <= maxPooledSizeClass && cap(*buffer) == 1<<sizeClass {
		p[sizeClass].Put(buffer)
	}
}
