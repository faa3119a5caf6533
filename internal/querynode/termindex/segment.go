package termindex

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/pagefault"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// FaultWriteFile is the fault injection point of the writes of term files. The subject is the collection ID.
const FaultWriteFile = "terms.write_file"

const (
	writeBufferSize = 256 << 10
	// The first lazyWritebackSize bytes of a file are left to the kernel, because a merge replaces most small files within seconds.
	lazyWritebackSize = 16 << 20
	// Term files leave a share of 1/diskReserveDivisor of the volume, and at most maxDiskReserve bytes, to the files of rows.
	diskReserveDivisor = 50
	maxDiskReserve     = 1 << 30
)

// segment is a term file that is in use.
type segment struct {
	*termfile.File
	// name is empty for a segment that is in memory, because it could not be written.
	name string
	// meanStart is the mean start of the runs. It orders segments by the age of their rows.
	meanStart uint64
	// auditTime is the last time, in Unix nanoseconds, at which the segment is known to have had no dead row.
	auditTime atomic.Int64
	// auditedPositionSum is Collection.sumPositions as of the last audit. Only the segment's merge task uses it and sampleTime.
	auditedPositionSum uint64
	sampleTime         time.Time
	// frequentTerms is nil until a facet has counted the lists of the segment.
	frequentTerms  atomic.Pointer[frequentTerms]
	referenceCount atomic.Int32
	free           func()
}

func newSegment(file *termfile.File, name string, auditTime time.Time, free func()) *segment {
	s := &segment{File: file, name: name, free: free}
	for _, run := range file.GetRuns() {
		s.meanStart += run.Start / uint64(len(file.GetRuns()))
	}
	s.auditTime.Store(auditTime.UnixNano())
	s.referenceCount.Store(1)
	return s
}

func (s *segment) release() {
	if s.referenceCount.Add(-1) == 0 {
		s.free()
	}
}

// guardReads returns the error of read, or ErrCorrupt if one of segments is corrupt afterwards or has an unreadable page.
func guardReads(segments iter.Seq[*segment], read func() error) (err error) {
	if fault := pagefault.Catch(func() { err = read() }); fault != nil {
		markFaultedSegment(segments, fault)
	}
	for s := range segments {
		if s.IsCorrupt() {
			return ErrCorrupt
		}
	}
	return err
}

func markFaultedSegment(segments iter.Seq[*segment], fault *pagefault.Fault) {
	for s := range segments {
		if fault.IsIn(s.GetBytes()) {
			s.MarkCorrupt()
			return
		}
	}
	panic(fault)
}

// segmentContent describes a file to write.
type segmentContent struct {
	isSingleValued bool
	maxByteCount   int64
	auditTime      time.Time
	// write adds the runs and the terms. It can be called twice.
	write func(*termfile.Writer) error
}

func (s *segmentContent) encode(output io.Writer) error {
	writer := termfile.NewWriter(output, s.isSingleValued)
	if err := s.write(writer); err != nil {
		return err
	}
	return writer.Finish()
}

// createSegment keeps the segment in memory if the disk fails and the memory limit allows it.
func (c *Collection) createSegment(w *worker, content *segmentContent) (*segment, error) {
	s, err := c.writeSegment(w, content)
	var pathError *os.PathError
	if !errors.As(err, &pathError) || c.ctx.Err() != nil {
		return s, err
	}
	c.node.metrics.writeFailures.Inc()
	if c.node.memoryByteCount.Load()+content.maxByteCount > c.node.MemoryLimit/2 {
		return nil, err
	}
	var output bytes.Buffer
	if err := content.encode(&output); err != nil {
		return nil, err
	}
	data := bytes.Clone(output.Bytes())
	file, err := termfile.Open(data)
	if err != nil {
		return nil, err
	}
	c.addMemoryBytes(int64(len(data)))
	return newSegment(file, "", content.auditTime, func() { c.addMemoryBytes(-int64(len(data))) }), nil
}

// writeSegment returns an os.PathError for a failure of the disk. It does not sync, because a file is verified when it is reopened.
func (c *Collection) writeSegment(w *worker, content *segmentContent) (_ *segment, err error) {
	w.releaseCore()
	name := rand.Text()
	path := filepath.Join(c.directory, name)
	if err := c.checkDisk(content.maxByteCount); err != nil {
		return nil, &os.PathError{Op: "create", Path: path, Err: err}
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if _ = file.Close(); err != nil { // A failed write shows as corruption.
			_ = os.Remove(path) // The next start removes a file that remains.
		}
	}()
	output := bufio.NewWriterSize(&fileWriter{file: file, worker: w}, writeBufferSize)
	if err := content.encode(output); err != nil {
		return nil, err
	}
	if err := output.Flush(); err != nil {
		return nil, err
	}
	return c.mapSegment(file, content.auditTime)
}

func (c *Collection) checkDisk(byteCount int64) error {
	if err := cmp.Or(c.node.Faults.Inject(c.ctx, FaultWriteFile, shard.FormatCollectionID(c.id)), os.MkdirAll(c.directory, 0o700)); err != nil {
		return err
	}
	space, err := disk.GetSpace(c.directory)
	if err == nil && space.FreeBytes < byteCount+min(space.CapacityBytes/diskReserveDivisor, maxDiskReserve) {
		return fmt.Errorf("%d bytes are free: %w", space.FreeBytes, syscall.ENOSPC)
	}
	return err
}

func (c *Collection) mapSegment(file *os.File, auditTime time.Time) (*segment, error) {
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data, unmap, err := c.node.MapFile(file, information.Size())
	if err != nil {
		return nil, err
	}
	var decoded *termfile.File
	if pagefault.Catch(func() { decoded, err = termfile.Open(data) }) != nil {
		err = ErrCorrupt
	}
	if err != nil {
		unmap()
		return nil, &os.PathError{Op: "read", Path: file.Name(), Err: err}
	}
	path := file.Name()
	c.node.diskByteCount.Add(information.Size())
	return newSegment(decoded, information.Name(), auditTime, func() {
		c.node.diskByteCount.Add(-information.Size())
		// A search can drop the last reference, and must not wait for the disk. A stopped collection leaves its files to the next start.
		if !c.startGoroutine(func() {
			_ = os.Remove(path) // The next start removes a file that remains.
			unmap()
		}) {
			unmap()
		}
	}), nil
}

// fileWriter holds no core while it waits for the disk, and keeps a large file from delaying the syncs of a log on the same device.
type fileWriter struct {
	file                  *os.File
	worker                *worker
	size, writtenBackSize int64
}

func (f *fileWriter) Write(data []byte) (int, error) {
	f.worker.releaseCore()
	count, err := f.file.Write(data)
	if f.size += int64(count); err == nil && f.size > lazyWritebackSize && f.size-f.writtenBackSize >= disk.WritebackStepSize {
		_ = disk.WriteBackRange(f.file, f.writtenBackSize, f.size) // A lost write shows as corruption.
		f.writtenBackSize = f.size
	}
	return count, err
}
