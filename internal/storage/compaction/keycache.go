package compaction

import (
	"bufio"
	"errors"
	"io"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

// smallKeyFileSize is the largest key file that may use the second half of a KeyDisk. Small files save the most requests per byte.
const smallKeyFileSize = 1 << 20

var errKeyDiskFull = errors.New("key cache is full")

// File is an empty temporary file. Close frees its space.
type File interface {
	io.WriteCloser
	io.ReaderAt
}

// KeyDisk is the local space that the key caches of a node share.
type KeyDisk struct {
	CreateFile            func() (File, error)
	MaxSize, MaxFileCount int64

	size, fileCount atomic.Int64
}

// GetSize returns the bytes in use.
func (d *KeyDisk) GetSize() int64 { return d.size.Load() }

func (d *KeyDisk) getSizeLimit(fileSize int64) int64 {
	if fileSize > smallKeyFileSize {
		return d.MaxSize / 2
	}
	return d.MaxSize
}

// createKeyFile returns nil if a file of minSize bytes does not fit or cannot be created.
func (d *KeyDisk) createKeyFile(minSize int64) *keyFile {
	if d.fileCount.Add(1) <= d.MaxFileCount && d.size.Load()+minSize < d.getSizeLimit(minSize) {
		if file, err := d.CreateFile(); err == nil {
			return &keyFile{disk: d, file: file}
		}
	}
	d.fileCount.Add(-1)
	return nil
}

type keyFile struct {
	disk *KeyDisk
	file File
	size int64
}

func (f *keyFile) Write(data []byte) (int, error) {
	if f.size += int64(len(data)); f.disk.size.Add(int64(len(data))) > f.disk.getSizeLimit(f.size) {
		return 0, errKeyDiskFull
	}
	return f.file.Write(data)
}

func (f *keyFile) readAt(buffer []byte, offset int64) error {
	_, err := f.file.ReadAt(buffer, offset)
	return err
}

func (f *keyFile) remove() {
	_ = f.file.Close()
	f.disk.size.Add(-f.size)
	f.disk.fileCount.Add(-1)
}

// KeyCache holds the key files of one shard's segments, so that a job finds the rows to keep without a request to the
// object store. It is safe for concurrent use. A missing or corrupt file only costs requests.
type KeyCache struct {
	disk  *KeyDisk
	mutex sync.Mutex
	files map[manifest.Segment]*keyFile
}

// NewKeyCache returns an empty cache. With a nil disk, it stays empty.
func NewKeyCache(disk *KeyDisk) *KeyCache {
	if disk == nil {
		disk = new(KeyDisk)
	}
	return &KeyCache{disk: disk, files: map[manifest.Segment]*keyFile{}}
}

// RemoveSegments removes the files of the segments for which shouldRemove is true. No job may be reading them.
func (c *KeyCache) RemoveSegments(shouldRemove func(manifest.SegmentID) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.files, func(entry manifest.Segment, file *keyFile) bool {
		isRemoved := shouldRemove(entry.SegmentID)
		if isRemoved {
			file.remove()
		}
		return isRemoved
	})
}

func (c *KeyCache) removeSegment(removed manifest.SegmentID) {
	c.RemoveSegments(func(id manifest.SegmentID) bool { return id == removed })
}

// addKeyFile keeps the key file that write produces for the segment that it returns, if there is room for at least
// minSize bytes. It returns the error of write, which gets a nil output if there is none.
func (c *KeyCache) addKeyFile(minSize int64, write func(output *bufio.Writer) (manifest.Segment, error)) (manifest.Segment, error) {
	file := c.disk.createKeyFile(minSize)
	if file == nil {
		return write(nil)
	}
	output := bufio.NewWriter(file)
	entry, err := write(output)
	isComplete := err == nil && output.Flush() == nil
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isComplete && c.files[entry] == nil {
		c.files[entry] = file
	} else {
		file.remove()
	}
	return entry, err
}

// OpenKeyFile returns nil unless the cache has a key file with the index of entry.
func (c *KeyCache) OpenKeyFile(entry manifest.Segment) *segment.KeyReader {
	c.mutex.Lock()
	file := c.files[entry]
	c.mutex.Unlock()
	if file == nil {
		return nil
	}
	reader, err := segment.NewKeyFileReader(file.readAt, file.size, entry.Size)
	// After a lost write, the file can hold the intact key file of another segment.
	if err != nil || reader.Checksum != entry.Checksum {
		c.removeSegment(entry.SegmentID)
		return nil
	}
	return reader
}
