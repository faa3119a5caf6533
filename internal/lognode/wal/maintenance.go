package wal

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// spareFileCount files are kept ready after the active one, so that a roll performs no I/O.
	spareFileCount = 2
	// Released files become spare files up to maxSpareFileCount. The surplus is removed after
	// surplusSpareTimeout without a roll.
	maxSpareFileCount   = 8
	surplusSpareTimeout = 10 * time.Second
	// A new file is filled with zeros only if the last one took minFillDurationForZeroing to fill,
	// because that doubles the bytes written while the log grows.
	minFillDurationForZeroing = time.Second
	zeroingWriteSize          = 256 << 10
	spacePollInterval         = 100 * time.Millisecond
	// Released files are removed at removalRate bytes per second while the volume has room, because the
	// discards of a whole backlog would delay syncs just when its replay needs the disk. See journal/storage-stall.md.
	removalRate       = 32 << 20
	removalBurstBytes = 2 * DefaultFileSize
)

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

// runStep recycles, creates or removes files, in that order of preference.
func (s *fileSet) runStep(ctx context.Context) (progressed bool, err error) {
	s.mutex.RLock()
	end, hasReleased, isWriterWaiting := s.getEndLocked(), s.oldest < s.firstNeeded, s.isWriterWaiting
	spareCount := end - s.active - 1
	isRecyclable := hasReleased && s.oldest >= s.firstRecyclable && s.files[0].size == s.config.FileSize
	needsSpace := s.space.FreeBytes < 2*s.diskBytes
	s.mutex.RUnlock()
	if isRecyclable && spareCount < maxSpareFileCount {
		return true, s.recycleOldestFile(end)
	}
	if spareCount < spareFileCount {
		// A failure, such as a full disk, is retried until the writer needs the file.
		err := s.createFile(ctx, end)
		if err != nil && isWriterWaiting && !hasReleased {
			return false, fmt.Errorf("create WAL file %d: %w", end, err)
		}
		progressed, needsSpace = err == nil, needsSpace || err != nil
	}
	if hasReleased && (needsSpace || s.removals.AllowN(time.Now(), int(min(s.config.FileSize, removalBurstBytes)))) {
		return true, s.removeFile(s.detachOldestFile())
	}
	if file, path := s.detachSurplusFile(); file != nil {
		return true, s.removeFile(file, path)
	}
	return progressed, nil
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
	if err = file.Allocate(s.config.FileSize); err == nil {
		err = s.writeZeros(ctx, file)
	}
	// Without the refresh, Usage.SpareBytes would count the file twice.
	if err := errors.Join(err, file.Sync(), s.syncDirectory(), s.refreshSpace()); err != nil {
		return errors.Join(err, s.removeFile(file, path))
	}
	return s.addFile(file)
}

// writeZeros initializes the extents of a new file for as long as the writer has no need of it.
// A sync after an overwrite needs no file system journal commit, unlike one after a first write.
func (s *fileSet) writeZeros(ctx context.Context, file File) error {
	zeros := allocateBlocks(zeroingWriteSize)
	for offset := int64(0); offset < s.config.FileSize && ctx.Err() == nil && s.hasTimeForZeroing(); offset += zeroingWriteSize {
		if _, err := file.WriteDirect(zeros[:min(zeroingWriteSize, s.config.FileSize-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

func (s *fileSet) hasTimeForZeroing() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.active+1 < s.getEndLocked() && s.fillDuration >= minFillDurationForZeroing
}

// recycleOldestFile renames a released file to number. Its old frames become invalid, because a
// header holds the number of the file that it was written to.
func (s *fileSet) recycleOldestFile(number uint32) error {
	file, path := s.detachOldestFile()
	if err := errors.Join(s.config.FileSystem.Rename(path, s.getPath(number)), s.syncDirectory()); err != nil {
		return errors.Join(err, file.Close())
	}
	if !s.config.BufferedWrites {
		file.DropCache() // Otherwise each direct write would have to invalidate pages.
	}
	return s.addFile(file)
}

func (s *fileSet) detachOldestFile() (File, string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file, path := s.files[0], s.getPath(s.oldest)
	s.files = s.files[1:]
	s.oldest++
	s.diskBytes -= file.size
	return file.File, path
}

// detachSurplusFile returns nil unless the log is idle and has more spare files than it needs.
func (s *fileSet) detachSurplusFile() (File, string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newest := s.getEndLocked() - 1
	if newest <= s.active+spareFileCount || time.Since(s.lastRoll) < surplusSpareTimeout {
		return nil, ""
	}
	file := s.files[len(s.files)-1]
	s.files = s.files[:len(s.files)-1]
	s.diskBytes -= file.size
	return file.File, s.getPath(newest)
}

func (s *fileSet) removeFile(file File, path string) error {
	return errors.Join(file.Close(), s.config.FileSystem.Remove(path), s.syncDirectory())
}

func (s *fileSet) syncDirectory() error { return s.config.FileSystem.SyncDirectory(s.config.Directory) }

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
