package crashfs

import (
	"bytes"
	"io/fs"
	"slices"
	"syscall"
	"unsafe"

	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
)

const sectorSize = 512

type inode struct {
	// data is what reads return, and is at least as long as durableData.
	data, durableData []byte
	// dirtySectors holds the indexes of the sectors written since the last sync.
	dirtySectors []int
}

func extendWithZeros(data []byte, size int) []byte {
	return append(data, make([]byte, max(size-len(data), 0))...)
}

// persistInto applies the unsynced changes that survive to durableData, and returns the result.
func (n *inode) persistInto(durableData []byte, survives func() bool) []byte {
	if survives() {
		durableData = extendWithZeros(durableData, len(n.data))
	}
	for _, sector := range n.dirtySectors {
		if start := sector * sectorSize; start < len(durableData) && survives() {
			copy(durableData[start:], n.data[start:min(start+sectorSize, len(n.data))])
		}
	}
	return durableData
}

func (n *inode) cloneAfterCrash(survives func() bool) *inode {
	data := n.persistInto(slices.Clone(n.durableData), survives)
	return &inode{data: data, durableData: slices.Clone(data)}
}

type file struct {
	fileSystem *FileSystem
	node       *inode
	isClosed   bool
}

func (f *file) runModification(modify func() error) error {
	return f.fileSystem.runModification(func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		return modify()
	})
}

func (f *file) growTo(size int64) error {
	if growth := size - int64(len(f.node.data)); growth > 0 && growth > f.fileSystem.getFreeBytes() {
		return syscall.ENOSPC
	}
	f.node.data = extendWithZeros(f.node.data, int(size))
	return nil
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	if f.isClosed {
		return 0, fs.ErrClosed
	}
	return bytes.NewReader(f.node.data).ReadAt(buffer, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (written int, err error) {
	err = f.runModification(func() error {
		end := offset + int64(len(data))
		if err := f.growTo(end); err != nil {
			return err
		}
		written = copy(f.node.data[offset:], data)
		for sector := offset / sectorSize; sector*sectorSize < end; sector++ {
			f.node.dirtySectors = append(f.node.dirtySectors, int(sector))
		}
		return nil
	})
	return written, err
}

func (f *file) Allocate(size int64) error {
	return f.runModification(func() error { return f.growTo(size) })
}

func (f *file) Sync() error {
	return f.runModification(func() error {
		defer func() { f.node.dirtySectors = nil }()
		if f.fileSystem.failsNextSync && len(f.node.dirtySectors) > 0 {
			f.fileSystem.failsNextSync = false
			return syscall.EIO
		}
		f.node.durableData = f.node.persistInto(f.node.durableData, func() bool { return true })
		return nil
	})
}

func (f *file) GetSize() (int64, error) {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	return int64(len(f.node.data)), nil
}

func (f *file) Close() error {
	f.fileSystem.mutex.Lock()
	defer f.fileSystem.mutex.Unlock()
	f.isClosed = true
	return nil
}

// WriteDirect enforces the alignment that O_DIRECT needs.
func (f *file) WriteDirect(blocks []byte, offset int64) (int, error) {
	if (uintptr(unsafe.Pointer(unsafe.SliceData(blocks)))|uintptr(len(blocks))|uintptr(offset))%wal.BlockSize != 0 && len(blocks) > 0 {
		return 0, syscall.EINVAL
	}
	return f.WriteAt(blocks, offset)
}

// The page cache hints do nothing, because all data is in memory.
func (*file) Prefetch(_, _ int64) {}
func (*file) DropCache()          {}
