package wal

import (
	"sync"
	"sync/atomic"
)

const (
	// A region is prefetched at its second read, and again after every prefetchPeriod reads in case
	// it has been evicted. journal/wal-write-path.md has the measurements.
	prefetchRegionSize = 256 << 10
	prefetchPeriod     = 256
)

var prefetchBuffers = sync.Pool{New: func() any { return new([prefetchRegionSize]byte) }}

// logFile is an open WAL file.
type logFile struct {
	File
	size       int64
	isBuffered bool
	// readCounts has one counter per region of the initial size.
	readCounts []atomic.Uint32
}

func newLogFile(file File, size int64, isBuffered bool) logFile {
	return logFile{file, size, isBuffered, make([]atomic.Uint32, size/prefetchRegionSize)}
}

func (f logFile) writeBlocks(blocks []byte, offset int64) (err error) {
	if f.isBuffered {
		_, err = f.WriteAt(blocks, offset)
	} else {
		_, err = f.WriteDirect(blocks, offset)
	}
	return err
}

// prepareRead loads a region that receives several reads into the page cache. The entries of one group
// are scattered, but groups that catch up together read nearly every byte. The load is synchronous and
// replaces the kernel's read-ahead, so that a reader never queues megabytes ahead of an append.
func (f logFile) prepareRead(offset uint32) {
	region := int(offset / prefetchRegionSize)
	if region >= len(f.readCounts) {
		return
	}
	switch f.readCounts[region].Add(1) % prefetchPeriod {
	case 1:
		f.DisableReadAhead()
	case 2:
		buffer := prefetchBuffers.Get().(*[prefetchRegionSize]byte)
		_, _ = f.ReadAt(buffer[:], int64(region)*prefetchRegionSize) // The read that follows reports an error.
		prefetchBuffers.Put(buffer)
	}
}
