// Package crashfs is an in-memory wal.FileSystem for tests that simulates power loss.
//
// Unlike Pebble's crashable file system, it tears writes at sector granularity, is deterministic
// for a seed, has a capacity, and models a failed sync that leaves unwritten pages readable.
package crashfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/lognode/wal"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

const defaultCapacity = 1 << 40

// ErrPowerLoss is the error of every modification after the power is lost.
var ErrPowerLoss = errors.New("crashfs: power lost")

// FileSystem implements wal.FileSystem. Directories exist implicitly.
type FileSystem struct {
	// mutex also guards every inode.
	mutex sync.Mutex
	// visible is durable with unsyncedLinks applied. Both are keyed by path.
	visible, durable map[string]*inode
	unsyncedLinks    []linkChange
	capacity         int64
	// remainingOperations counts down the modifications until power loss. Negative means no limit.
	remainingOperations int
	failsNextSync       bool
}

// linkChange is an atomic creation (no oldPath), removal (no newPath) or rename within a directory.
type linkChange struct {
	directory, oldPath, newPath string
	node                        *inode
}

func (c linkChange) applyTo(links map[string]*inode) {
	delete(links, c.oldPath)
	if c.newPath != "" {
		links[c.newPath] = c.node
	}
}

var _ wal.FileSystem = (*FileSystem)(nil)

// New returns an empty file system.
func New() *FileSystem {
	return &FileSystem{visible: map[string]*inode{}, durable: map[string]*inode{}, capacity: defaultCapacity, remainingOperations: -1}
}

// SetCapacity makes files fail to grow with ENOSPC once their total size would exceed capacity.
func (s *FileSystem) SetCapacity(capacity int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.capacity = capacity
}

// LosePowerAfter lets operationCount more modifications succeed, and fails all later ones.
func (s *FileSystem) LosePowerAfter(operationCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remainingOperations = operationCount
}

// FailNextSync fails the next sync of written data as Linux does: the data stays readable, but no
// later sync makes it durable.
func (s *FileSystem) FailNextSync() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failsNextSync = true
}

// Crash loses power and returns the file system as it is after the restart. Each unsynced sector,
// size change and directory change survives independently with survivalProbability.
func (s *FileSystem) Crash(random *rand.Rand, survivalProbability float64) *FileSystem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.remainingOperations = 0
	survives := func() bool { return random.Float64() < survivalProbability }
	links := maps.Clone(s.durable)
	for _, change := range s.unsyncedLinks {
		if survives() {
			change.applyTo(links)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(links)) {
		links[path] = links[path].cloneAfterCrash(survives)
	}
	return &FileSystem{visible: links, durable: maps.Clone(links), capacity: s.capacity, remainingOperations: -1}
}

// runModification runs modify under the mutex unless the power is lost.
func (s *FileSystem) runModification(modify func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingOperations == 0 {
		return ErrPowerLoss
	}
	if s.remainingOperations > 0 {
		s.remainingOperations--
	}
	return modify()
}

func (s *FileSystem) changeLink(change linkChange) {
	change.applyTo(s.visible)
	s.unsyncedLinks = append(s.unsyncedLinks, change)
}

// CreateDirectory implements wal.FileSystem.
func (s *FileSystem) CreateDirectory(string) error { return nil }

// ListDirectory implements wal.FileSystem. The names are sorted.
func (s *FileSystem) ListDirectory(directory string) (names []string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(s.visible)) {
		if filepath.Dir(path) == directory {
			names = append(names, filepath.Base(path))
		}
	}
	return names, nil
}

// SyncDirectory implements wal.FileSystem.
func (s *FileSystem) SyncDirectory(directory string) error {
	return s.runModification(func() error {
		var remaining []linkChange
		for _, change := range s.unsyncedLinks {
			if change.directory == directory {
				change.applyTo(s.durable)
			} else {
				remaining = append(remaining, change)
			}
		}
		s.unsyncedLinks = remaining
		return nil
	})
}

// OpenFile implements wal.FileSystem.
func (s *FileSystem) OpenFile(path string) (opened wal.File, err error) {
	err = s.runModification(func() error {
		if s.visible[path] == nil {
			s.changeLink(linkChange{directory: filepath.Dir(path), newPath: path, node: &inode{}})
		}
		opened = &file{fileSystem: s, node: s.visible[path]}
		return nil
	})
	return opened, err
}

// Rename implements wal.FileSystem for paths in one directory.
func (s *FileSystem) Rename(oldPath, newPath string) error {
	return s.runModification(func() error {
		node := s.visible[oldPath]
		if node == nil {
			return fs.ErrNotExist
		}
		s.changeLink(linkChange{directory: filepath.Dir(oldPath), oldPath: oldPath, newPath: newPath, node: node})
		return nil
	})
}

// Remove implements wal.FileSystem.
func (s *FileSystem) Remove(path string) error { return s.Rename(path, "") }

// GetSpace implements wal.FileSystem.
func (s *FileSystem) GetSpace(string) (disk.Space, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return disk.Space{FreeBytes: s.getFreeBytes(), CapacityBytes: s.capacity}, nil
}

func (s *FileSystem) getFreeBytes() int64 {
	freeBytes := s.capacity
	for _, node := range s.visible {
		freeBytes -= int64(len(node.data))
	}
	return max(freeBytes, 0)
}
