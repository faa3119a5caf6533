package diskcache

import (
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// reservedDiskBytes is the free space that spill files leave for the downloads that make them obsolete.
const reservedDiskBytes = 256 << 20

// SpillBuffer writes buffer to an unlinked file and returns a mapping of it. A call of free returns the
// disk space, as does the end of the process.
func (c *Cache) SpillBuffer(ctx context.Context, shardID shard.ID, buffer []byte) (data []byte, free func(), err error) {
	if err := c.faults.Inject(ctx, FaultWriteSpill, shardID.String()); err != nil {
		return nil, nil, err
	}
	size := int64(len(buffer))
	file, err := c.createSpillFile(size)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	writer := &checksumWriter{output: file}
	if _, err := writer.Write(buffer); err != nil {
		return nil, nil, err
	}
	data, unmap, err := c.mapFile(file, size, c.maxMappingCount)
	if err != nil {
		return nil, nil, err
	}
	target := &scrubTarget{shardID: shardID, name: "spill file", ranges: []checkedRange{writer.getRange(data)}}
	return data, c.addScrubTarget(target, c.dirtyFiles.trackFile(file, spillFile, unmap)), nil
}

func (c *Cache) createSpillFile(size int64) (*os.File, error) {
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return nil, err
	}
	space, err := disk.GetSpace(c.directory)
	if err != nil {
		return nil, err
	}
	if space.FreeBytes < size+reservedDiskBytes {
		return nil, fmt.Errorf("%w: %s has %d free bytes, of which %d are reserved", syscall.ENOSPC, c.directory, space.FreeBytes, reservedDiskBytes)
	}
	return disk.CreateUnlinkedFile(c.directory)
}
