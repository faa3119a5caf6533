package diskcache

import (
	"os"

	"github.com/gunnarsen-visual/veclog/internal/disk"
)

// paceWriteback leaves a newly written file in the page cache while MaxDirtyBytes allows, because many
// files are deleted before the kernel writes them. Beyond that it starts the write at once: the kernel
// would otherwise reach its threshold and write gigabytes in one burst, ahead of every sync on the disk.
// The caller calls release in place of unmap.
func (c *Cache) paceWriteback(file *os.File, size int64, unmap func()) (release func()) {
	if c.dirtyBytes.Add(size) > c.MaxDirtyBytes {
		c.dirtyBytes.Add(-size)
		disk.StartWriteback(file)
		return unmap
	}
	return func() {
		c.dirtyBytes.Add(-size)
		unmap()
	}
}
