package diskcache

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/gunnarsen-visual/veclog/internal/disk"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

// reservedDiskBytes is the free space that spill files leave for the downloads that make them obsolete.
const reservedDiskBytes = 256 << 20

// SpillBuffers writes buffers to one unlinked file and returns a mapped copy of each. The caller calls
// freeCopy once per copy; the last call returns the disk space, as does the end of the process.
func (c *Cache) SpillBuffers(ctx context.Context, shardID shard.ID, buffers [][]byte) (copies [][]byte, freeCopy func(), err error) {
	if err := c.faults.Inject(ctx, FaultWriteSpill, shardID.String()); err != nil {
		return nil, nil, err
	}
	var size int64
	for _, buffer := range buffers {
		size += int64(len(buffer))
	}
	file, err := c.createSpillFile(size)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	writer := &checksumWriter{output: file}
	for _, buffer := range buffers {
		if _, err := writer.Write(buffer); err != nil {
			return nil, nil, err
		}
	}
	data, unmap, err := c.mapFile(file, size, c.maxMappingCount)
	if err != nil {
		return nil, nil, err
	}
	unmap = c.addScrubTarget(&scrubTarget{shardID: shardID, name: "spill file", ranges: []checkedRange{writer.getRange(data)}}, c.dirtyFiles.trackFile(file, spillFile, unmap))
	for _, buffer := range buffers {
		copies, data = append(copies, data[:len(buffer):len(buffer)]), data[len(buffer):]
	}
	var unfreedCount atomic.Int64
	unfreedCount.Store(int64(len(copies)))
	return copies, func() {
		if unfreedCount.Add(-1) == 0 {
			unmap()
		}
	}, nil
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
