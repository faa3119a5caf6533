package wal

import (
	"sort"
	"sync"
)

// tailCache retains the write buffers of the newest frames, so that the memory tail costs no copy
// and no pointer per entry.
type tailCache struct {
	limit int64

	mutex sync.RWMutex
	// extents ascend by location and are immutable up to their length.
	extents []cachedExtent
	// size is the sum of the extents' allocatedBytes, and at most limit.
	size int64
}

// cachedExtent is a run of frames that are adjacent both in a file and in a write buffer.
type cachedExtent struct {
	start Location
	data  []byte
	// allocatedBytes is the capacity of the write buffer for its first extent, and 0 for the others.
	allocatedBytes int
}

// addFrame caches a durable frame. allocatedBytes is 0 if the frame directly follows the
// previously added one in the same write buffer.
func (c *tailCache) addFrame(start Location, frame []byte, allocatedBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if allocatedBytes == 0 && len(c.extents) > 0 {
		last := &c.extents[len(c.extents)-1]
		if last.start.Add(len(last.data)) == start {
			last.data = last.data[:len(last.data)+len(frame)]
			return
		}
	}
	c.extents = append(c.extents, cachedExtent{start, frame, allocatedBytes})
	c.size += int64(allocatedBytes)
	// A buffer is freed only with its last extent, so its extents are evicted together.
	for len(c.extents) > 0 && (c.size > c.limit || c.extents[0].allocatedBytes == 0) {
		c.size -= int64(c.extents[0].allocatedBytes)
		c.extents[0] = cachedExtent{}
		c.extents = c.extents[1:]
	}
}

func (c *tailCache) getBytes(span Span) ([]byte, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	next := sort.Search(len(c.extents), func(index int) bool {
		start := c.extents[index].start
		return start.File > span.File || start.File == span.File && start.Offset > span.Offset
	})
	if next == 0 {
		return nil, false
	}
	extent := &c.extents[next-1]
	start := int(span.Offset) - int(extent.start.Offset)
	end := start + int(span.Size)
	if extent.start.File != span.File || end > len(extent.data) {
		return nil, false
	}
	return extent.data[start:end:end], true
}

func (c *tailCache) getSize() int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.size
}
