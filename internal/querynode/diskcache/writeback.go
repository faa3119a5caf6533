package diskcache

import (
	"container/list"
	"context"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	writebackPollInterval = 100 * time.Millisecond
	// maxDirtyFileCount limits the descriptors that dirtyFiles holds.
	maxDirtyFileCount = 16384
	// Linux scales a device's threshold by its share of recent writeback. After about 30 s without any, as in a
	// storage stall, that leaves a ninth, and gigabytes are written at once. The machine must therefore write
	// minWrittenPageCount pages in each minWritebackInterval. See journal/disk-writeback.md.
	minWrittenPageCount  = 2048
	minWritebackInterval = time.Second
)

// dirtyFiles holds the cache files that may have dirty pages, oldest first.
type dirtyFiles struct {
	limit int

	mutex sync.Mutex
	// files holds values of type dirtyFile.
	files list.List
	// Files are due from quotaDeadline until the machine's WrittenPageCount reaches quotaPageCount.
	quotaPageCount int64
	quotaDeadline  time.Time
}

type dirtyFile struct {
	*os.File
	kind      fileKind
	writeTime time.Time
}

type fileKind int

const (
	segmentFile fileKind = iota
	spillFile
)

// detectMaxDirtyFileCount leaves three quarters of the process's descriptors to other uses.
func detectMaxDirtyFileCount() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return 0
	}
	return int(min(limit.Cur/4, maxDirtyFileCount))
}

// trackFile holds a duplicate of the descriptor of file until it is written back or the result is called,
// which then calls unmap. A file that cannot be tracked is left to the kernel's writeback.
func (d *dirtyFiles) trackFile(file *os.File, kind fileKind, unmap func()) (release func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files.Len() >= d.limit {
		return unmap
	}
	descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return unmap
	}
	element := d.files.PushBack(dirtyFile{os.NewFile(uintptr(descriptor), file.Name()), kind, time.Now()})
	return func() {
		d.removeFile(element)
		unmap()
	}
}

// removeFile may be called more than once for an element.
func (d *dirtyFiles) removeFile(element *list.Element) {
	d.mutex.Lock()
	file := d.files.Remove(element).(dirtyFile)
	d.mutex.Unlock()
	_ = file.Close()
}

// findDueFile returns nil unless the kernel would soon write a file, or descriptors run out.
func (d *dirtyFiles) findDueFile(now time.Time, state disk.WritebackState) *list.Element {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if oldest := d.files.Front(); oldest == nil || now.Sub(oldest.Value.(dirtyFile).writeTime) > state.MaxDirtyAge/4*3 {
		return oldest
	}
	if !d.isBehindQuotaLocked(now, state) && state.DirtyPageCount <= state.MaxDirtyPageCount/4*3 && d.files.Len() <= d.limit/4*3 {
		return nil
	}
	// The best choice is the file that will be deleted last. An old segment outlives a recent one, which
	// compaction replaces sooner, but spill files are deleted in the order of their creation.
	for element := d.files.Front(); element != nil; element = element.Next() {
		if element.Value.(dirtyFile).kind == segmentFile {
			return element
		}
	}
	return d.files.Back()
}

func (d *dirtyFiles) isBehindQuotaLocked(now time.Time, state disk.WritebackState) bool {
	if state.WrittenPageCount >= d.quotaPageCount {
		d.quotaPageCount, d.quotaDeadline = state.WrittenPageCount+minWrittenPageCount, now.Add(minWritebackInterval)
	}
	return now.After(d.quotaDeadline) && state.DirtyPageCount > state.MaxDirtyPageCount/10
}

// writeBackDueFile reports whether a file was due. The scrub finds the effect of a failed write, so errors are ignored.
func (d *dirtyFiles) writeBackDueFile(now time.Time, state disk.WritebackState) bool {
	element := d.findDueFile(now, state)
	if element == nil {
		return false
	}
	file := element.Value.(dirtyFile)
	if info, err := file.Stat(); err == nil {
		_ = disk.WriteBackRange(file.File, 0, info.Size())
	}
	d.removeFile(element)
	return true
}

// WriteBackFiles writes cache files to the disk in small steps, shortly before the kernel would write them
// in bursts that delay other processes' syncs. Most files are deleted sooner, and are never written.
// It returns nil when ctx ends, or an error if the kernel's state is unreadable.
func (c *Cache) WriteBackFiles(ctx context.Context) error {
	for ctx.Err() == nil {
		state, err := disk.ReadWritebackState()
		if err != nil {
			return err
		}
		if !c.dirtyFiles.writeBackDueFile(time.Now(), state) {
			wait.Sleep(ctx, writebackPollInterval)
		}
	}
	return nil
}
