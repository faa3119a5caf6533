package attributeindex

import (
	"maps"
	"slices"
	"sync"
	"time"
)

const evictionInterval = 30 * time.Second

// Cache bounds the memory of the columns of many indexes. When it is full it builds nothing, and
// evicts only columns that no search has used for an evictionInterval. Every search passes over all
// stripes in order, so evicting the least recently used column would miss every time.
type Cache struct {
	maxByteCount int64

	// A stripe's mutex is acquired before this one.
	mutex            sync.Mutex
	stripeSizes      map[*stripe]int64
	byteCount        int64
	nextEvictionTime time.Time
}

// NewCache returns a cache that exceeds maxByteCount by at most the columns that are being built.
func NewCache(maxByteCount int64) *Cache {
	return &Cache{maxByteCount: maxByteCount, stripeSizes: make(map[*stripe]int64)}
}

// GetByteCount returns the memory of all columns.
func (c *Cache) GetByteCount() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byteCount
}

func (c *Cache) setStripeSize(s *stripe, byteCount int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byteCount += byteCount - c.stripeSizes[s]
	if c.stripeSizes[s] = byteCount; byteCount == 0 {
		delete(c.stripeSizes, s)
	}
}

// ensureSpace reports whether another column may be built.
func (c *Cache) ensureSpace() bool {
	for _, s := range c.startEviction() {
		s.removeColumns(func(candidate *column) bool { return !candidate.isRecentlyUsed.Swap(false) })
	}
	return c.GetByteCount() < c.maxByteCount
}

// startEviction returns the stripes to sweep, if an eviction is due.
func (c *Cache) startEviction() []*stripe {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byteCount < c.maxByteCount || time.Now().Before(c.nextEvictionTime) {
		return nil
	}
	c.nextEvictionTime = time.Now().Add(evictionInterval)
	return slices.Collect(maps.Keys(c.stripeSizes))
}
