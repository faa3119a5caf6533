package bench

import (
	"context"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"
)

const diskSampleInterval = 2 * time.Second

// sampleDiskUse updates peakDiskBytes until ctx ends.
func (c *cluster) sampleDiskUse(ctx context.Context) {
	for ctx.Err() == nil {
		c.peakDiskBytes.Store(max(c.peakDiskBytes.Load(), measureDiskUse(c.directory)))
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
