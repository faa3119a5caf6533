package bench

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	diskSampleInterval = 2 * time.Second
	// preloadReserveBytes is the free space below which a preload waits for garbage collection.
	preloadReserveBytes = 12 << 30
	// diskSpaceTimeout covers two default grace periods of garbage collection.
	diskSpaceTimeout = 5 * time.Minute
)

// estimateStoredBytes returns the size of rowCount rows in the object store.
func (c *Config) estimateStoredBytes(rowCount uint64) uint64 {
	rowOverheadBytes := 150 // The key, four attributes and an index entry.
	if c.getModelConfig().HasTerms {
		rowOverheadBytes += 500
	}
	return rowCount * uint64(c.VectorType.GetSize(c.Dimension)+rowOverheadBytes)
}

// waitForDiskSpace waits while the disk of a temporary cluster is nearly full and much of its use is transient.
// A fast preload leaves three logs and the inputs of compactions beside the rowBytes that it has written.
func (c *cluster) waitForDiskSpace(ctx context.Context, rowBytes uint64) error {
	const emptyClusterBytes = 4 << 30
	ctx, cancel := context.WithTimeout(ctx, diskSpaceTimeout)
	defer cancel()
	for c.diskBytes.Load() > rowBytes+rowBytes/4+emptyClusterBytes {
		space, err := disk.GetSpace(c.directory)
		if err != nil || space.FreeBytes > preloadReserveBytes {
			return err
		}
		if err := sleepUntil(ctx, time.Now().Add(diskSampleInterval)); err != nil {
			return fmt.Errorf("wait for garbage collection with %d bytes free in %s: %w", space.FreeBytes, c.directory, err)
		}
	}
	return nil
}

// sampleDiskUse updates diskBytes and peakDiskBytes until ctx ends.
func (c *cluster) sampleDiskUse(ctx context.Context) {
	for ctx.Err() == nil {
		c.diskBytes.Store(measureDiskUse(c.directory))
		c.peakDiskBytes.Store(max(c.peakDiskBytes.Load(), c.diskBytes.Load()))
		_ = sleepUntil(ctx, time.Now().Add(diskSampleInterval))
	}
}

// measureDiskUse returns the allocated size of the files under directory. It counts hard links once, and skips the
// files that are deleted meanwhile.
func measureDiskUse(directory string) (size uint64) {
	const statBlockSize = 512
	isCounted := map[uint64]bool{}
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err != nil {
			return nil
		}
		if stat := info.Sys().(*syscall.Stat_t); !isCounted[stat.Ino] {
			isCounted[stat.Ino] = true
			size += uint64(stat.Blocks) * statBlockSize
		}
		return nil
	})
	return size
}
