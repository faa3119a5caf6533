package objectstore

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const (
	// temporaryDirectoryName holds objects that are being written. No valid key reaches it.
	temporaryDirectoryName = ".tmp"
	cleanupInterval        = time.Second
	maxDurableDirectories  = 1 << 16
)

// writeBufferPool holds buffers of one writeback step. Each flush costs a system call and two switches of goroutines.
var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, disk.WritebackStepSize) }}

// directoryStore keeps each object in a file. It publishes a synced temporary file with link(2),
// which, unlike rename(2), fails if the target exists, atomically across processes.
type directoryStore struct {
	root       string
	fileSystem fileSystem
	cleanup    rate.Sometimes
	reserve    spaceReserve
	// isWriter is set by the first upload. A reader, such as a restore, changes nothing in the directory.
	isWriter atomic.Bool
	// markerKey is nil, or the key of an object that this store has confirmed directly under root.
	markerKey atomic.Pointer[string]

	mutex sync.Mutex
	// durableDirectories caches the directories whose own entry, and that of each ancestor, is synced.
	durableDirectories map[string]bool
}

func openDirectory(location *url.URL, isBulkKey func(string) bool) (Store, error) {
	if location.Host != "" || !filepath.IsAbs(location.Path) || location.RawQuery != "" || location.Fragment != "" {
		return nil, errors.New("expected file:///ABSOLUTE/PATH, with any ? or # percent-encoded")
	}
	store := newDirectoryStore(filepath.Clean(location.Path), osFileSystem{})
	store.reserve = spaceReserve{isBulkKey: isBulkKey, getSpace: func() (disk.Space, error) { return disk.GetSpace(store.root) }}
	return store, nil
}

func newDirectoryStore(root string, fileSystem fileSystem) *directoryStore {
	return &directoryStore{
		root: root, fileSystem: fileSystem,
		cleanup: rate.Sometimes{Interval: cleanupInterval}, durableDirectories: map[string]bool{},
	}
}

func (s *directoryStore) getPath(key string) string { return filepath.Join(s.root, key) }

func (s *directoryStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, false)
}

func (s *directoryStore) Replace(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.storeObject(ctx, key, write, true)
}

func (s *directoryStore) storeObject(ctx context.Context, key string, write func(io.Writer) error, overwrites bool) error {
	if err := s.checkRoot(); err != nil {
		return err
	}
	s.isWriter.Store(true)
	s.removeAbandonedFiles()
	// This check keeps repeated uploads from occupying the reserve, and the second one counts the object's own size.
	if err := s.reserve.checkUpload(key); err != nil {
		return err
	}
	file, err := s.fileSystem.CreateTemporary(s.getPath(temporaryDirectoryName))
	if err != nil {
		return err
	}
	defer file.Discard()
	buffered := writeBufferPool.Get().(*bufio.Writer)
	defer writeBufferPool.Put(buffered)
	buffered.Reset(file)
	if err := write(buffered); err != nil {
		return err
	}
	if err := errors.Join(buffered.Flush(), ctx.Err()); err != nil {
		return err
	}
	if err := cmp.Or(file.Sync(), s.reserve.checkUpload(key)); err != nil {
		return err
	}
	err = s.publishFile(file.Name(), s.getPath(key), overwrites)
	if err == nil || errors.Is(err, ErrExists) {
		s.recordMarker(key)
	}
	// The first check leaves an empty mount point untouched; this one covers an unmount since then.
	return cmp.Or(s.checkRoot(), err)
}

// recordMarker takes the key of an object that exists.
func (s *directoryStore) recordMarker(key string) {
	if !strings.Contains(key, "/") {
		s.markerKey.CompareAndSwap(nil, &key)
	}
}

// checkRoot fails if the root is no longer the directory that this store has used. An object in an
// empty mount point would be committed to a manifest, and then be hidden by the next mount. An object that is
// absent from it is neither lost nor deleted.
func (s *directoryStore) checkRoot() error {
	if key := s.markerKey.Load(); key != nil {
		if _, err := os.Stat(s.getPath(*key)); err != nil {
			return fmt.Errorf("directory %s was unmounted, moved or emptied: %w", s.root, err)
		}
	}
	return nil
}

func (s *directoryStore) publishFile(temporaryPath, path string, overwrites bool) error {
	directory := filepath.Dir(path)
	if err := s.fileSystem.MakeDirectories(directory); err != nil {
		return err
	}
	link := s.fileSystem.Link
	if overwrites {
		link = s.fileSystem.Rename
	}
	linkErr := link(temporaryPath, path)
	if linkErr != nil && !errors.Is(linkErr, fs.ErrExist) {
		return linkErr
	}
	// A conflict needs the sync too: the other writer may have crashed before its own.
	if err := s.syncDirectory(directory); err != nil {
		return err
	}
	if linkErr != nil {
		return ErrExists
	}
	return nil
}

// syncDirectory makes the entries of directory durable, and the path that leads to it.
func (s *directoryStore) syncDirectory(directory string) error {
	if err := s.fileSystem.SyncDirectory(directory); err != nil {
		if len(directory) < len(s.root) && isSyncUnsupported(err) {
			return nil // The store did not create this ancestor of its root.
		}
		return err
	}
	s.mutex.Lock()
	durable := s.durableDirectories[directory]
	s.mutex.Unlock()
	parent := filepath.Dir(directory)
	if durable || parent == directory {
		return nil
	}
	if err := s.syncDirectory(parent); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.durableDirectories) >= maxDurableDirectories {
		clear(s.durableDirectories)
	}
	s.durableDirectories[directory] = true
	return nil
}

func (s *directoryStore) removeAbandonedFiles() {
	s.cleanup.Do(func() { s.fileSystem.RemoveAbandoned(s.getPath(temporaryDirectoryName)) })
}

func (s *directoryStore) openFile(key string) (*os.File, error) {
	file, err := os.Open(s.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(s.checkRoot(), ErrNotFound)
	} else if err == nil {
		s.recordMarker(key)
	}
	return file, err
}

func (s *directoryStore) Get(_ context.Context, key string) (io.ReadCloser, error) {
	file, err := s.openFile(key)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (s *directoryStore) ReadAt(_ context.Context, key string, buffer []byte, offset int64) error {
	file, err := s.openFile(key)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err
}

func (s *directoryStore) GetSize(_ context.Context, key string) (int64, error) {
	file, err := s.openFile(key)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Seek(0, io.SeekEnd)
}

func (s *directoryStore) List(_ context.Context, prefix string) ([]string, error) {
	if s.isWriter.Load() {
		s.removeAbandonedFiles()
	}
	entries, err := s.fileSystem.ReadDirectory(s.getPath(prefix))
	if err == nil {
		// A listed file may have been linked by a writer that has not synced the directory yet.
		// A read-only file system, such as a backup, has no such writer.
		if err = s.syncDirectory(s.getPath(prefix)); isSyncUnsupported(err) {
			err = nil
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.checkRoot()
	} else if err := cmp.Or(err, s.checkRoot()); err != nil {
		return nil, err
	}
	var keys []string
	for _, entry := range entries {
		switch name := entry.Name(); {
		case name[0] == '.':
		case entry.IsDir():
			keys = append(keys, prefix+name+"/")
		default:
			keys = append(keys, prefix+name)
		}
	}
	slices.Sort(keys)
	return keys, nil
}

// Delete does not sync. An object that returns after a power loss is garbage, and is collected again.
// It only unlinks the file, which a query node may still map.
func (s *directoryStore) Delete(_ context.Context, key string) error {
	if marker := s.markerKey.Load(); marker != nil && *marker == key {
		s.markerKey.Store(nil)
	}
	if err := os.Remove(s.getPath(key)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.checkRoot()
}

func (s *directoryStore) DeleteAll(_ context.Context, prefix string) error {
	return cmp.Or(os.RemoveAll(s.getPath(prefix)), s.checkRoot())
}
