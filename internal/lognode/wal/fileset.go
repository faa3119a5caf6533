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

	"golang.org/x/time/rate"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const fileSuffix = ".wal"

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

// fileSet holds the consecutively numbered files of a log. Its goroutine creates, recycles and removes
// them one at a time, with a directory sync after each, so that a crash leaves no gap in the numbers.
type fileSet struct {
	config *Config
	wakeup wait.Signal
	// created is notified after each new file.
	created wait.Signal
	// removals limits the bytes of released files that are removed.
	removals *rate.Limiter

	mutex sync.RWMutex
	// files[i] has the number oldest+i, and oldest <= firstNeeded <= active < oldest+len(files).
	files                       []logFile
	oldest, firstNeeded, active uint32
	diskBytes                   int64
	space                       disk.Space
	// Files below firstRecyclable are removed once they are released.
	firstRecyclable uint32
	// isWriterWaiting is true while a roll waits for a spare file.
	isWriterWaiting bool
	// lastRoll is when the active file became active, and fillDuration is how long its predecessor was.
	lastRoll     time.Time
	fillDuration time.Duration
}

func (s *fileSet) getPath(number uint32) string {
	return filepath.Join(s.config.Directory, formatFileName(number))
}

// getFile returns false if the file has been removed or does not exist yet.
func (s *fileSet) getFile(number uint32) (logFile, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if number < s.oldest || number >= s.getEndLocked() {
		return logFile{}, false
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
	s.files = append(s.files, logFile{file, size})
	s.diskBytes += size
	s.isWriterWaiting = false
	s.created.Notify()
	return nil
}

// activateNextFile makes the first spare file the active one, and waits for it if there is none.
func (s *fileSet) activateNextFile(ctx context.Context) error {
	for {
		s.mutex.Lock()
		hasSpare := s.active+1 < s.getEndLocked()
		if hasSpare {
			s.active++
			s.lastRoll, s.fillDuration = time.Now(), time.Since(s.lastRoll)
		}
		s.isWriterWaiting = !hasSpare
		s.mutex.Unlock()
		s.wakeup.Notify()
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
	s.space.FreeBytes = max(s.space.FreeBytes-(size-file.size), 0)
	file.size = size
}

// releaseFiles schedules the removal of the files below firstNeeded.
func (s *fileSet) releaseFiles(firstNeeded uint32) {
	s.mutex.Lock()
	s.firstNeeded = firstNeeded
	s.mutex.Unlock()
	s.wakeup.Notify()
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
