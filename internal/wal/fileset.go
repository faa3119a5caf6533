package wal

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	fileSuffix = ".wal"
	// spareFileCount files are kept ready after the active one, so that a roll performs no I/O.
	spareFileCount    = 1
	spacePollInterval = 100 * time.Millisecond
)

func formatFileName(number uint32) string { return fmt.Sprintf("%010d%s", number, fileSuffix) }

// parseFileNames returns the ascending numbers of the WAL files among names.
func parseFileNames(names []string) []uint32 {
	var numbers []uint32
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 32)
		if err == nil && number > 0 && name == formatFileName(uint32(number)) {
			numbers = append(numbers, uint32(number))
		}
	}
	slices.Sort(numbers)
	return numbers
}

func removeIfPresent(fileSystem FileSystem, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

type sizedFile struct {
	File
	size int64
}

// fileSet holds the consecutively numbered files of a log. Its goroutine creates and removes them
// one at a time, with a directory sync after each, so that a crash leaves no gap in the numbers.
type fileSet struct {
	config *Config
	wakeup notifier
	// created is notified after each new file.
	created notifier

	mutex sync.RWMutex
	// files[i] has the number oldest+i, and oldest <= firstNeeded <= active < oldest+len(files).
	files                       []sizedFile
	oldest, firstNeeded, active uint32
	diskBytes                   int64
	space                       Space
	// isWriterWaiting is true while a roll waits for a spare file.
	isWriterWaiting bool
}

func (s *fileSet) getPath(number uint32) string {
	return filepath.Join(s.config.Directory, formatFileName(number))
}

// getFile returns false if the file has been removed or does not exist yet.
func (s *fileSet) getFile(number uint32) (sizedFile, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if number < s.oldest || number >= s.getEndLocked() {
		return sizedFile{}, false
	}
	return s.files[number-s.oldest], true
}

func (s *fileSet) getEndLocked() uint32 { return s.oldest + uint32(len(s.files)) }

// addFile takes ownership of the file that follows the newest one.
func (s *fileSet) addFile(file File) error {
	size, err := file.GetSize()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, sizedFile{file, size})
	s.diskBytes += size
	s.isWriterWaiting = false
	s.created.notify()
	return nil
}

func (s *fileSet) createFile(ctx context.Context, number uint32) error {
	path := s.getPath(number)
	if err := s.config.Faults.Inject(ctx, FaultPointAllocate, path); err != nil {
		return err
	}
	file, err := s.config.FileSystem.OpenFile(path)
	if err != nil {
		return err
	}
	if err := file.Allocate(s.config.FileSize); err != nil {
		return errors.Join(err, file.Close(), s.config.FileSystem.Remove(path))
	}
	if err := errors.Join(file.Sync(), s.config.FileSystem.SyncDirectory(s.config.Directory)); err != nil {
		return errors.Join(err, file.Close())
	}
	return s.addFile(file)
}

func (s *fileSet) removeOldestFile() error {
	s.mutex.Lock()
	file, path := s.files[0], s.getPath(s.oldest)
	s.files = s.files[1:]
	s.oldest++
	s.diskBytes -= file.size
	s.mutex.Unlock()
	return errors.Join(file.Close(), s.config.FileSystem.Remove(path), s.config.FileSystem.SyncDirectory(s.config.Directory))
}

// activateNextFile makes the first spare file the active one, and waits for it if there is none.
func (s *fileSet) activateNextFile(ctx context.Context) error {
	for {
		s.mutex.Lock()
		hasSpare := s.active+1 < s.getEndLocked()
		if hasSpare {
			s.active++
		}
		s.isWriterWaiting = !hasSpare
		s.mutex.Unlock()
		s.wakeup.notify()
		if hasSpare {
			return nil
		}
		select {
		case <-s.created:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// recordGrowth notes that a frame extended the active file to size bytes.
func (s *fileSet) recordGrowth(size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := &s.files[s.active-s.oldest]
	s.diskBytes += size - file.size
	file.size = size
}

// releaseFiles schedules the removal of the files below firstNeeded.
func (s *fileSet) releaseFiles(firstNeeded uint32) {
	s.mutex.Lock()
	s.firstNeeded = firstNeeded
	s.mutex.Unlock()
	s.wakeup.notify()
}

// run maintains the files until ctx ends or an operation fails.
func (s *fileSet) run(ctx context.Context) error {
	ticker := time.NewTicker(spacePollInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		progressed, err := s.runStep(ctx)
		if err := errors.Join(err, s.refreshSpace()); err != nil {
			return err
		}
		if !progressed {
			select {
			case <-s.wakeup:
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// runStep creates a missing spare file and removes a released file.
func (s *fileSet) runStep(ctx context.Context) (progressed bool, err error) {
	s.mutex.RLock()
	end := s.getEndLocked()
	needsSpare, hasReleased, isWriterWaiting := end <= s.active+spareFileCount, s.oldest < s.firstNeeded, s.isWriterWaiting
	s.mutex.RUnlock()
	if needsSpare {
		// A failure, such as a full disk, is retried until the active file is full.
		err := s.createFile(ctx, end)
		if err != nil && isWriterWaiting && !hasReleased {
			return false, fmt.Errorf("create WAL file %d: %w", end, err)
		}
		progressed = err == nil
	}
	if hasReleased {
		return true, s.removeOldestFile()
	}
	return progressed, nil
}

func (s *fileSet) refreshSpace() error {
	space, err := s.config.FileSystem.GetSpace(s.config.Directory)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space = space
	return nil
}

func (s *fileSet) closeFiles() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var err error
	for _, file := range s.files {
		err = errors.Join(err, file.Close())
	}
	s.files = nil
	return err
}

// notifier wakes one goroutine. Notifications that it has not received yet are merged.
type notifier chan struct{}

func newNotifier() notifier { return make(notifier, 1) }

func (n notifier) notify() {
	select {
	case n <- struct{}{}:
	default:
	}
}
