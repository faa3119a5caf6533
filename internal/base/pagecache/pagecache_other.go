//go:build !linux

package pagecache

// Prefetch returns missingPages.
func Prefetch(missingPages [][]byte, _ []byte) [][]byte { return missingPages }

// Evict does nothing.
func Evict([][]byte) {}
