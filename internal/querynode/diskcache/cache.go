// Package diskcache keeps a query node's sealed segments and spilled chunks in local files, and maps them
// into memory. Nothing in it is synced: a segment is verified at each load, and can be downloaded again.
package diskcache

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const maxConcurrentLoads = 16

// The fault injection points of local writes. The subject is the shard ID.
const (
	FaultWriteSegment = "cache.write_segment"
	FaultWriteSpill   = "cache.write_spill"
)

// Cache is safe for concurrent use, but the calls for one shard's segments must be serial.
type Cache struct {
	// MapsLocalObjects makes loads map large objects in place. The cache clears it once it finds that the
	// store is not on its own file system.
	MapsLocalObjects atomic.Bool

	directory      string
	termsDirectory string
	objects        objectstore.Store
	faults         *faults.Injector
	loadSlots      *semaphore.Weighted

	mappingCount    atomic.Int64
	maxMappingCount int64
	// memoryBytes counts the segments that are in memory because they could not be written or mapped.
	memoryBytes    atomic.Int64
	maxMemoryBytes int64
	// scrubTargets is a set of *scrubTarget.
	scrubTargets sync.Map
	dirtyFiles   dirtyFiles
	reservations reservations
}

// New returns a cache in directory that downloads from objects. injector may be nil.
func New(directory string, objects objectstore.Store, injector *faults.Injector, maxMemoryBytes int64) *Cache {
	return &Cache{
		directory:       filepath.Clean(directory),
		termsDirectory:  filepath.Join(directory, termsDirectoryName),
		objects:         objects,
		faults:          injector,
		loadSlots:       semaphore.NewWeighted(maxConcurrentLoads),
		maxMappingCount: detectMaxMappingCount(),
		maxMemoryBytes:  maxMemoryBytes,
		dirtyFiles:      dirtyFiles{limit: detectMaxDirtyFileCount()},
	}
}

// GetMemoryBytes returns the size of the segments that are held in memory instead of being mapped.
func (c *Cache) GetMemoryBytes() int64 { return c.memoryBytes.Load() }

func (c *Cache) getSegmentsDirectory() string { return filepath.Join(c.directory, "segments") }

func getShardDirectoryName(shardID shard.ID) string {
	return fmt.Sprintf("%s-%d", shard.FormatCollectionID(shardID.Collection), shardID.Index)
}

func (c *Cache) getShardDirectory(shardID shard.ID) string {
	return filepath.Join(c.getSegmentsDirectory(), getShardDirectoryName(shardID))
}

// RetainSegments deletes the shard's files that m does not name. Existing mappings stay valid.
func (c *Cache) RetainSegments(shardID shard.ID, m manifest.Manifest) error {
	names := make(map[string]bool, len(m.Segments))
	for _, entry := range m.Segments {
		names[entry.GetName()] = true
	}
	return removeOtherEntries(c.getShardDirectory(shardID), names)
}

const termsDirectoryName = "terms"

// SelectTermsDirectory must precede every other call. While the node may be rolled back to a release without term files, it keeps them
// among the segments, where that release deletes what it does not know. They would otherwise keep the values of deleted rows.
// It moves the files of an earlier process.
func (c *Cache) SelectTermsDirectory(version feature.Version) error {
	selected, other := filepath.Join(c.directory, termsDirectoryName), filepath.Join(c.getSegmentsDirectory(), termsDirectoryName)
	if version < feature.Version5 {
		selected, other = other, selected
	}
	c.termsDirectory = selected
	// Term files can be built again, so those that cannot be moved are deleted.
	if os.MkdirAll(c.getSegmentsDirectory(), 0o700) == nil && os.Rename(other, selected) == nil {
		return nil
	}
	return os.RemoveAll(other)
}

// GetTermDirectory returns the directory that the collection's term index owns. It may not exist.
func (c *Cache) GetTermDirectory(collectionID uint64) string {
	return filepath.Join(c.termsDirectory, shard.FormatCollectionID(collectionID))
}

// RetainShards deletes the files of all shards other than shardIDs, and the term directories of all other collections.
// Existing mappings stay valid.
func (c *Cache) RetainShards(shardIDs []shard.ID) error {
	names := map[string]bool{termsDirectoryName: true}
	for _, shardID := range shardIDs {
		names[getShardDirectoryName(shardID)], names[shard.FormatCollectionID(shardID.Collection)] = true, true
	}
	return errors.Join(removeOtherEntries(c.getSegmentsDirectory(), names), removeOtherEntries(c.termsDirectory, names))
}

func removeOtherEntries(directory string, retainedNames map[string]bool) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if !retainedNames[entry.Name()] {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}
