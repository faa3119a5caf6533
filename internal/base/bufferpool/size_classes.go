package bufferpool

import (
	"math/bits"
	"sync"
)

// SizeClasses is a sync.Pool for each power of two of a size. In a single pool, small uses take the large buffers, and
// large uses grow the small ones, until every buffer is large.
type SizeClasses[T any] struct{ pools [bits.UintSize + 1]sync.Pool }

// Get returns the zero value, or a buffer that Put has received with a size within a factor of two.
func (c *SizeClasses[T]) Get(size int) *T {
	if buffer, exists := c.pools[bits.Len(uint(size))].Get().(*T); exists {
		return buffer
	}
	return new(T)
}

// Put takes the size that was passed to Get.
func (c *SizeClasses[T]) Put(size int, buffer *T) { c.pools[bits.Len(uint(size))].Put(buffer) }
