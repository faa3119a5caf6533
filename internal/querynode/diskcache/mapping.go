package diskcache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
)

const (
	linuxDefaultMaxMapCount = 65530
	// Segments below smallSegmentSize leave the last quarter of the mappings to files that memory could not hold.
	smallSegmentSize = 1 << 20
)

var errMappingLimit = errors.New("too many mapped files; raise the sysctl vm.max_map_count or add query nodes")

// detectMaxMappingCount leaves a quarter of the kernel's limit to chunks and to the Go runtime, which
// ends the process if it cannot map memory.
func detectMaxMappingCount() int64 {
	kernelLimit := int64(linuxDefaultMaxMapCount)
	if text, err := os.ReadFile("/proc/sys/vm/max_map_count"); err == nil {
		if value, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			kernelLimit = value
		}
	}
	return kernelLimit / 4 * 3
}

// GetMappingCount returns the number of mapped files.
func (c *Cache) GetMappingCount() int64 { return c.mappingCount.Load() }

func (c *Cache) getSegmentMappingLimit(size int64) int64 {
	if size < smallSegmentSize {
		return c.maxMappingCount / 4 * 3
	}
	return c.maxMappingCount
}

// MapFile maps a file of another package within the limit on mappings. Its error is a PathError.
func (c *Cache) MapFile(file *os.File, size int64) (data []byte, unmap func(), err error) {
	return c.mapFile(file, size, c.getSegmentMappingLimit(size))
}

// mapFile maps size bytes for reading, unless maxMappingCount files are mapped. The mapping may
// extend past the end of the file, and outlives the file's descriptor and name.
func (c *Cache) mapFile(file *os.File, size, maxMappingCount int64) (data []byte, unmap func(), err error) {
	err = errMappingLimit
	if c.mappingCount.Add(1) <= maxMappingCount {
		data, err = syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED)
	}
	if err != nil {
		c.mappingCount.Add(-1)
		return nil, nil, &fs.PathError{Op: "mmap", Path: file.Name(), Err: err}
	}
	// Unmapping an unlinked file frees its blocks, which must not delay the search that released it.
	return data, func() { go c.unmapFile(data) }, nil
}

func (c *Cache) unmapFile(data []byte) {
	if err := syscall.Munmap(data); err != nil {
		panic(fmt.Sprintf("diskcache: munmap of %d bytes: %v", len(data), err))
	}
	c.mappingCount.Add(-1)
}
