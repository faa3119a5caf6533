package diskcache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// A download fails if downloadStepSize bytes take longer than downloadStepTimeout.
	downloadStepSize    = 4 << 20
	downloadStepTimeout = 20 * time.Second
	codeAlignment       = 64
)

// LoadSegment returns a verified segment, with one reference for the caller. It downloads the segment
// unless the cache holds an intact copy. If the local disk is full or failing, or mappings run out, it
// keeps the segment in memory, up to the cache's memory limit.
func (c *Cache) LoadSegment(ctx context.Context, shardID shard.ID, space vector.Space, entry manifest.Segment) (*replica.Segment, error) {
	if err := c.loadSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.loadSlots.Release(1)

	load := c.newSegmentLoad(shardID, space, entry)
	loaded, err := load.mapOrDownloadFile(ctx)
	if c.isLocalError(err) {
		localErr := err
		if loaded, err = load.downloadIntoMemory(ctx); err != nil {
			err = errors.Join(localErr, err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("load segment %s: %w", entry.GetObjectKey(shardID), err)
	}
	c.reservations.releaseSegment(shardID, entry.SegmentID)
	return loaded, nil
}

func (c *Cache) isLocalError(err error) bool {
	pathError, ok := errors.AsType[*fs.PathError](err)
	return ok && strings.HasPrefix(pathError.Path, c.directory)
}

type segmentLoad struct {
	*Cache
	shardID shard.ID
	space   vector.Space
	entry   manifest.Segment
	path    string
}

func (c *Cache) newSegmentLoad(shardID shard.ID, space vector.Space, entry manifest.Segment) *segmentLoad {
	return &segmentLoad{c, shardID, space, entry, filepath.Join(c.getShardDirectory(shardID), entry.GetName())}
}

// getMaxVectorCount is far below the row count in a segment of tombstones.
func (l *segmentLoad) getMaxVectorCount() int64 {
	return min(l.entry.RowCount, l.entry.Size/int64(l.space.GetVectorSize()))
}

func (l *segmentLoad) mapOrDownloadFile(ctx context.Context) (*replica.Segment, error) {
	loaded, err := l.mapCachedFile()
	if err == nil || errors.Is(err, errMappingLimit) {
		return loaded, err
	}
	if l.shouldMapObject() {
		if loaded, err := l.mapLocalObject(ctx); !errors.Is(err, errObjectNotLocal) {
			return loaded, err
		}
	}
	return l.createAndMapFile(ctx, func(output io.Writer) error {
		return l.copyObject(ctx, l.entry.GetObjectKey(l.shardID), l.entry.Size, output)
	})
}

func (l *segmentLoad) createAndMapFile(ctx context.Context, write func(io.Writer) error) (loaded *replica.Segment, err error) {
	if err = l.createFile(ctx, write); err == nil {
		loaded, err = l.mapCachedFile()
	}
	if err != nil && !errors.Is(err, errMappingLimit) {
		err = errors.Join(err, os.RemoveAll(l.path))
	}
	return loaded, err
}

// mapCachedFile verifies the segment at the start of the file, and writes its quantized codes after it.
// Codes from an earlier load are overwritten, because they have no checksum and a wrong code loses hits.
func (l *segmentLoad) mapCachedFile() (*replica.Segment, error) {
	cached, err := os.OpenFile(l.path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer cached.Close()
	// The code size depends on the batches, which are not yet known, so the mapping allows for one per vector.
	codeOffset := (l.entry.Size + codeAlignment - 1) &^ (codeAlignment - 1)
	data, unmap, err := l.mapFile(cached, codeOffset+l.getMaxVectorCount()*int64(replica.GetBatchCodeSize(l.space, 1)), l.getSegmentMappingLimit(l.entry.Size))
	if err != nil {
		return nil, err
	}
	file, verified, err := l.verifySegment(data[:l.entry.Size])
	codes := &checksumWriter{output: io.NewOffsetWriter(cached, codeOffset)}
	if err == nil {
		err = accessMapping(func() error { return replica.WriteSegmentCodes(codes, l.space, file) })
	}
	if err == nil {
		// An earlier process may have written more codes.
		err = cached.Truncate(codeOffset + int64(codes.size))
	}
	if err != nil {
		unmap()
		return nil, err
	}
	return l.newMappedSegment(file, verified, codes.getRange(data[codeOffset:]), l.dirtyFiles.trackFile(cached, segmentFile, unmap))
}

// newMappedSegment verifies the mappings again, because the codes and the checksums of rows were computed from them.
func (l *segmentLoad) newMappedSegment(file *segment.File, content, codes checkedRange, unmap func()) (*replica.Segment, error) {
	releaseSplitMapping := l.adviseAccess(content.data, codes.data)
	target := &scrubTarget{shardID: l.shardID, name: l.entry.GetName(), ranges: []checkedRange{content, codes}}
	release := l.addScrubTarget(target, func() { unmap(); releaseSplitMapping() })
	var loaded *replica.Segment
	if err := accessMapping(func() error {
		loaded = replica.NewSegment(l.space, l.entry, file, codes.data, release)
		return errors.Join(content.verifyContent(), codes.verifyContent())
	}); err != nil {
		// No search has read the segment, so it holds nothing but its mappings.
		release()
		return nil, err
	}
	return loaded, nil
}

// verifySegment computes the scrub's checksum first, so that a change during the call cannot become the expected content.
func (l *segmentLoad) verifySegment(data []byte) (file *segment.File, verified checkedRange, err error) {
	err = accessMapping(func() (err error) {
		verified = checkedRange{data, crc32.Checksum(data, checksumTable)}
		if file, err = segment.Decode(data); err != nil {
			return err
		}
		return file.Verify(l.shardID, l.space.Dimension, l.space.Type, l.entry)
	})
	return file, verified, err
}

func (l *segmentLoad) createFile(ctx context.Context, write func(io.Writer) error) error {
	if err := l.injectWriteFault(ctx); err != nil {
		return err
	}
	// A view may still map an earlier file at the path, so that file is unlinked and never truncated.
	if err := errors.Join(os.RemoveAll(l.path), os.MkdirAll(filepath.Dir(l.path), 0o700)); err != nil {
		return err
	}
	output, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(write(output), output.Close())
}

func (l *segmentLoad) downloadIntoMemory(ctx context.Context) (loaded *replica.Segment, err error) {
	// Each further batch adds a little padding to the codes, which is not counted.
	size := l.entry.Size + int64(replica.GetBatchCodeSize(l.space, int(l.getMaxVectorCount())))
	free := func() { l.memoryBytes.Add(-size) }
	defer func() {
		if err != nil {
			free()
		}
	}()
	if l.memoryBytes.Add(size) > l.maxMemoryBytes {
		return nil, fmt.Errorf("%d more bytes exceed the limit of %d for segments in memory", size, l.maxMemoryBytes)
	}
	data := bytes.NewBuffer(make([]byte, 0, l.entry.Size+bytes.MinRead))
	if err := l.copyObject(ctx, l.entry.GetObjectKey(l.shardID), l.entry.Size, data); err != nil {
		return nil, err
	}
	file, _, err := l.verifySegment(data.Bytes())
	if err != nil {
		return nil, err
	}
	codes := bytes.NewBuffer(make([]byte, 0, replica.GetSegmentCodeSize(l.space, file)))
	if err := replica.WriteSegmentCodes(codes, l.space, file); err != nil {
		return nil, err
	}
	return replica.NewSegment(l.space, l.entry, file, codes.Bytes(), free), nil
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
