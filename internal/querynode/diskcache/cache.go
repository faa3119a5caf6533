// Package diskcache keeps a query node's local copies of sealed segments and maps them into memory.
// Nothing in it is synced: every file is verified before each use, and can be downloaded again.
package diskcache

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/segment"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

const (
	maxConcurrentLoads = 16
	// A download fails if downloadStepSize bytes take longer than downloadStepTimeout.
	downloadStepSize    = 4 << 20
	downloadStepTimeout = 20 * time.Second
)

// Cache is safe for concurrent use, but calls for one shard must be serial.
type Cache struct {
	directory string
	objects   objectstore.Store
	loadSlots *semaphore.Weighted
}

// New returns a cache in directory that downloads from objects.
func New(directory string, objects objectstore.Store) *Cache {
	return &Cache{directory: directory, objects: objects, loadSlots: semaphore.NewWeighted(maxConcurrentLoads)}
}

func getShardDirectoryName(shardID shard.ID) string {
	return fmt.Sprintf("%s-%d", shard.FormatCollectionID(shardID.Collection), shardID.Index)
}

func (c *Cache) getShardDirectory(shardID shard.ID) string {
	return filepath.Join(c.directory, getShardDirectoryName(shardID))
}

// LoadSegment returns the verified content of a segment, which is valid until unmap is called.
// It downloads the segment unless the cache holds an intact copy.
func (c *Cache) LoadSegment(ctx context.Context, shardID shard.ID, dimension int, entry manifest.Segment) (file *segment.File, unmap func(), err error) {
	if err := c.loadSlots.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer c.loadSlots.Release(1)

	path := filepath.Join(c.getShardDirectory(shardID), entry.GetName())
	if file, unmap, err = c.openSegment(path, shardID, dimension, entry); err == nil {
		return file, unmap, nil
	}
	objectKey := entry.GetObjectKey(shardID)
	if err = c.downloadObject(ctx, objectKey, entry.Size, path); err == nil {
		file, unmap, err = c.openSegment(path, shardID, dimension, entry)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("load segment %s: %w", objectKey, err), os.RemoveAll(path))
	}
	return file, unmap, nil
}

func (c *Cache) openSegment(path string, shardID shard.ID, dimension int, entry manifest.Segment) (*segment.File, func(), error) {
	input, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer input.Close()
	data, unmap, err := c.mapFile(input, entry.Size)
	if err != nil {
		return nil, nil, err
	}
	file, err := segment.Decode(data)
	if err == nil {
		err = file.Verify(shardID, dimension, entry)
	}
	if err != nil {
		unmap()
		return nil, nil, err
	}
	return file, unmap, nil
}

func (c *Cache) downloadObject(ctx context.Context, objectKey string, size int64, path string) error {
	// A view may still map an earlier file at path, so that file is unlinked and never truncated.
	if err := errors.Join(os.RemoveAll(path), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(c.copyObject(ctx, objectKey, size, output), output.Close())
}

func (c *Cache) copyObject(ctx context.Context, objectKey string, size int64, output io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stepTimer := time.AfterFunc(downloadStepTimeout, func() {
		cancel(fmt.Errorf("received fewer than %d bytes in %s", downloadStepSize, downloadStepTimeout))
	})
	defer stepTimer.Stop()

	input, err := c.objects.Get(ctx, objectKey)
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	defer input.Close()
	for offset := int64(0); offset < size; offset += downloadStepSize {
		if _, err := io.CopyN(output, input, min(size-offset, downloadStepSize)); err != nil {
			return errors.Join(fmt.Errorf("copy from offset %d of %d bytes: %w", offset, size, err), context.Cause(ctx))
		}
		stepTimer.Reset(downloadStepTimeout)
	}
	return nil
}

// RetainSegments deletes the shard's files that m does not name. Existing mappings stay valid.
func (c *Cache) RetainSegments(shardID shard.ID, m manifest.Manifest) error {
	names := make(map[string]bool, len(m.Segments))
	for _, entry := range m.Segments {
		names[entry.GetName()] = true
	}
	return removeOtherEntries(c.getShardDirectory(shardID), names)
}

// RetainShards deletes the files of all shards other than shardIDs. Existing mappings stay valid.
func (c *Cache) RetainShards(shardIDs []shard.ID) error {
	names := make(map[string]bool, len(shardIDs))
	for _, shardID := range shardIDs {
		names[getShardDirectoryName(shardID)] = true
	}
	return removeOtherEntries(c.directory, names)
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
