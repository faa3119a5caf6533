// Package wal is a write-ahead log of opaque bytes with group commit. Each commit is one
// checksummed frame in a preallocated file. docs/formats/wal.md specifies the layout.
//
// Only one frame is unsynced at any time. Recovery relies on this: an invalid frame is a torn
// write if no later frame exists, and corruption otherwise.
package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// Defaults of Config.
const (
	DefaultFileSize   = 64 << 20
	DefaultCacheBytes = 128 << 20

	maxFileSize = 1 << 30
)

// Fault injection points. Their subject is a path that starts with Config.Directory.
const (
	FaultPointWrite    = "wal.write"
	FaultPointSync     = "wal.sync"
	FaultPointAllocate = "wal.allocate"
)

var (
	// ErrCorrupt means that data that was once durable is altered or missing.
	ErrCorrupt = errors.New("WAL is corrupt")
	// ErrClosed is the error of every operation after Close.
	ErrClosed = errors.New("WAL is closed")
	// ErrReleased means that a read named a file that has been released.
	ErrReleased = errors.New("WAL file is released")
)

// Config configures a Log. Only Directory is required.
type Config struct {
	Directory  string
	FileSystem FileSystem
	// FileSize is the preallocated size of a file. A larger frame extends its file.
	FileSize int64
	// CacheBytes limits the memory that holds the newest frames. Append blocks while as many bytes are queued.
	CacheBytes int64
	// BufferedWrites turns off direct I/O.
	// Lagging readers then need no disk reads. It is off because it adds about 12% to the median latency
	// and the CPU time at 123 MB/s. Turn it on for a disk with slow reads. See journal/wal-write-path.md.
	BufferedWrites bool
	// CommitInterval is the shortest time between the starts of two group commits. At 2 ms it needs 7
	// times fewer syncs and saves 3 to 12% of a cluster's CPU time. It is off because it adds 1.4 ms to the
	// median append. Turn it on for a volume with an IOPS quota. See journal/wal-write-path.md.
	CommitInterval time.Duration
	Faults         *faults.Injector
}

// Location is the address of a byte. File numbers start at 1, so the zero value is no location.
type Location struct {
	File, Offset uint32
}

// Add returns the location that is byteCount bytes further into the same file.
func (l Location) Add(byteCount int) Location { return Location{l.File, l.Offset + uint32(byteCount)} }

// Span is a range of bytes within one payload, with the result of ComputeChecksum for them.
type Span struct {
	Location
	Size, Checksum uint32
}

// ApplyFunc receives every durable payload in order: the stored ones during Open, and then each new
// one before its callbacks run. It must not retain payload. An error fails the log.
type ApplyFunc func(payload []byte, start Location) error

// Usage describes the resources of a Log.
type Usage struct {
	disk.Space
	// DiskBytes is the size of all files, spare ones included.
	DiskBytes int64
	// SpareBytes is the size of the files that the log can continue in: spare and released ones, and those that fit in
	// the free space. ActiveFreeBytes is the unwritten part of the active file.
	SpareBytes, ActiveFreeBytes int64
	CacheBytes                  int64
	// WriteDuration is the age of the group commit in progress, or 0 if there is none.
	WriteDuration time.Duration
	// FirstFile is the oldest file that has not been released. ActiveFile receives appends, and
	// every payload in an earlier file has been applied.
	FirstFile, ActiveFile uint32
	FileSize              int64
}

// Log is an open write-ahead log. Its methods may be called concurrently.
//
// The first failed write or sync fails the log permanently, because the kernel may have discarded
// the dirty pages and a later sync would report success without them.
type Log struct {
	config   Config
	apply    ApplyFunc
	identity atomic.Pointer[identityFile]
	files    fileSet
	queue    appendQueue
	cache    tailCache

	// ctx ends when the log fails or closes, with that error as its cause.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	queued     wait.Signal
	// tasks run on the writer goroutine between two group commits.
	tasks chan func(*writer)

	syncCounter atomic.Uint64
	// activeOffset is the end of the last frame in its file.
	activeOffset atomic.Uint32
	// writeStart is the start of the group commit in progress, or nil.
	writeStart atomic.Pointer[time.Time]
}

// Open initializes config.Directory, or replays the log in it through apply.
func Open(config Config, apply ApplyFunc) (*Log, error) {
	config.FileSize = alignToBlock(cmp.Or(config.FileSize, DefaultFileSize))
	if config.FileSize < BlockSize || config.FileSize > maxFileSize {
		return nil, fmt.Errorf("WAL file size is %d, outside [%d, %d]", config.FileSize, BlockSize, maxFileSize)
	}
	if config.FileSystem == nil {
		config.FileSystem = OSFileSystem{}
	}
	l := &Log{config: config, apply: apply, queued: wait.NewSignal(), tasks: make(chan func(*writer))}
	l.files = fileSet{config: &l.config, wakeup: wait.NewSignal(), created: wait.NewSignal(), removals: rate.NewLimiter(removalRate, removalBurstBytes)}
	l.queue.drained.L = &l.queue.mutex
	l.cache.limit = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	l.queue.limit = int(max(l.cache.limit, minQueueLimit))
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	w, err := l.recoverState()
	if err != nil {
		l.cancel(err)
		return nil, errors.Join(fmt.Errorf("open WAL in %s: %w", config.Directory, err), l.files.closeFiles())
	}
	l.goroutines.Go(w.run)
	l.goroutines.Go(func() { l.cancel(l.files.run(l.ctx)) })
	return l, nil
}

// Append adds bytes to the next group commit, where they are atomic. encode appends at most
// maxSize bytes to an empty buffer. Calls of encode are serialized and define the order of the log.
//
// done, which may be nil, runs once these bytes and all earlier ones are durable and applied. It
// runs on the writer goroutine and must not block or append. If the log has already failed, it
// runs before Append returns.
func (l *Log) Append(maxSize int, encode func(buffer []byte) []byte, done func(error)) {
	if maxSize > MaxAppendSize {
		l.Fail(fmt.Errorf("WAL append of %d bytes exceeds the limit of %d", maxSize, MaxAppendSize))
		maxSize = 0
	}
	if err := l.queue.push(maxSize, encode, done); err != nil && done != nil {
		done(err)
	}
	l.queued.Notify()
}

// Sync waits until every earlier append is durable and applied.
func (l *Log) Sync() error {
	result := make(chan error, 1)
	l.Append(0, nil, func(err error) { result <- err })
	return <-result
}

// AppendExclusive writes a frame of its own and waits until it is applied. While encode runs,
// every earlier frame has been applied and no other is written, so encode may depend on the applied
// state. Queued appends follow the frame. The frame is not cached.
func (l *Log) AppendExclusive(maxSize int, encode func(buffer []byte) []byte) error {
	buffer := allocateBlocks(frameHeaderSize + maxSize)[:frameHeaderSize]
	return l.runTask(func(w *writer) error {
		frame := encode(buffer)
		start, err := w.writeFrame(frame)
		if err != nil {
			return err
		}
		return l.apply(frame[frameHeaderSize:], start.Add(frameHeaderSize))
	})
}

// ReleaseFiles durably declares that recovery needs no file below firstFile, and schedules their removal.
func (l *Log) ReleaseFiles(firstFile uint32) error {
	return l.runTask(func(w *writer) error {
		w.firstFile = max(w.firstFile, min(firstFile, w.end.File))
		if err := w.writeEmptyFrame(); err != nil {
			return err
		}
		l.files.releaseFiles(w.firstFile)
		return nil
	})
}

func (l *Log) runTask(task func(*writer) error) error {
	result := make(chan error, 1)
	select {
	case l.tasks <- func(w *writer) { result <- l.failOnError(task(w)) }:
		return <-result
	case <-l.ctx.Done():
		return l.Err()
	}
}

// Read returns the bytes of span, which the caller must not modify. A read that races with the
// release of its file may return any error, ErrCorrupt included.
func (l *Log) Read(span Span) ([]byte, error) {
	if data, isCached := l.cache.getBytes(span); isCached {
		return data, nil
	}
	file, exists := l.files.getFile(span.File)
	if !exists {
		return nil, cmp.Or(l.Err(), ErrReleased)
	}
	data := make([]byte, span.Size)
	if _, err := file.ReadAt(data, int64(span.Offset)); err != nil && !errors.Is(err, io.EOF) {
		return nil, cmp.Or(l.Err(), err)
	}
	return data, l.files.verifySpan(span, data)
}

func (s *fileSet) verifySpan(span Span, data []byte) error {
	if ComputeChecksum(data) != span.Checksum {
		return fmt.Errorf("%w: checksum mismatch in %d bytes at offset %d of %s", ErrCorrupt, span.Size, span.Offset, s.getPath(span.File))
	}
	return nil
}

// GetUsage performs no I/O. Its Space is refreshed every 100 ms.
func (l *Log) GetUsage() Usage {
	usage := Usage{CacheBytes: l.cache.getSize(), FileSize: l.config.FileSize}
	if start := l.writeStart.Load(); start != nil {
		usage.WriteDuration = time.Since(*start)
	}
	l.files.mutex.RLock()
	defer l.files.mutex.RUnlock()
	usage.Space, usage.DiskBytes = l.files.space, l.files.diskBytes
	usage.FirstFile, usage.ActiveFile = l.files.firstNeeded, l.files.active
	unusedFileCount := int64(len(l.files.files)) - int64(usage.ActiveFile-usage.FirstFile+1)
	usage.SpareBytes = max(unusedFileCount+usage.FreeBytes/usage.FileSize, 0) * usage.FileSize
	usage.ActiveFreeBytes = max(usage.FileSize-int64(l.activeOffset.Load()), 0)
	return usage
}

// Fail fails the log permanently with err, unless it has failed already.
func (l *Log) Fail(err error) { l.cancel(err) }

func (l *Log) failOnError(err error) error {
	if err != nil {
		l.Fail(err)
	}
	return err
}

// Failed is closed when the log fails or closes.
func (l *Log) Failed() <-chan struct{} { return l.ctx.Done() }

// Err returns the reason that Failed is closed, or nil.
func (l *Log) Err() error { return context.Cause(l.ctx) }

// Close completes the queued appends and closes the files. It returns the error of a failed log.
func (l *Log) Close() error {
	err := l.runTask(func(w *writer) error {
		w.commitBatch()
		return cmp.Or(l.Err(), w.confirmLastFrame())
	})
	l.cancel(ErrClosed)
	l.goroutines.Wait()
	if errors.Is(err, ErrClosed) {
		err = nil
	}
	return errors.Join(err, l.files.closeFiles())
}
