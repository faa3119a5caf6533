package diskcache

import (
	"fmt"
	"os"
	"syscall"
)

// mapFile maps a file of exactly size bytes for reading. The mapping outlives the file's descriptor and name.
func (c *Cache) mapFile(file *os.File, size int64) (data []byte, unmap func(), err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	if info.Size() != size {
		return nil, nil, fmt.Errorf("%s has %d bytes, expected %d", file.Name(), info.Size(), size)
	}
	data, err = syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return nil, nil, fmt.Errorf("mmap %s: %w", file.Name(), err)
	}
	// Unmapping an unlinked file frees its blocks, which must not delay the search that released it.
	return data, func() { go c.unmapFile(data) }, nil
}

func (c *Cache) unmapFile(data []byte) {
	if err := syscall.Munmap(data); err != nil {
		panic(fmt.Sprintf("diskcache: munmap of %d bytes: %v", len(data), err))
	}
}
