package diskcache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/segment"
	"github.com/gunnarsen-visual/veclog/internal/shard"
)

const (
	// A download fails if downloadStepSize bytes take longer than downloadStepTimeout.
	downloadStepSize    = 4 << 20
	downloadStepTimeout = 20 * time.Second
)

// LoadSegment returns the verified content of a segment, which is valid until free is called. It
// downloads the segment unless the cache holds an intact copy. If the local disk is full or failing,
// or mappings run out, it keeps the segment in memory, up to the cache's memory limit.
func (c *Cache) LoadSegment(ctx context.Context, shardID shard.ID, dimension int, entry manifest.Segment) (file *segment.File, free func(), err error) {
	if err := c.loadSlots.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer c.loadSlots.Release(1)

	load := segmentLoad{c, shardID, dimension, entry, filepath.Join(c.getShardDirectory(shardID), entry.GetName())}
	if file, free, err = load.mapCachedFile(); err != nil && !errors.Is(err, errMappingLimit) {
		if err = load.downloadFile(ctx); err == nil {
			file, free, err = load.mapCachedFile()
		}
		if err != nil && !errors.Is(err, errMappingLimit) {
			err = errors.Join(err, os.RemoveAll(load.path))
		}
	}
	if c.isLocalError(err) {
		localErr := err
		if file, free, err = load.downloadIntoMemory(ctx); err != nil {
			err = errors.Join(localErr, err)
		}
	}
	if err != nil {
		return nil, nil, fmt.Errorf("load segment %s: %w", entry.GetObjectKey(shardID), err)
	}
	return file, free, nil
}

func (c *Cache) isLocalError(err error) bool {
	pathError, ok := errors.AsType[*fs.PathError](err)
	return ok && strings.HasPrefix(pathError.Path, c.directory)
}

type segmentLoad struct {
	*Cache
	shardID   shard.ID
	dimension int
	entry     manifest.Segment
	path      string
}

func (l *segmentLoad) mapCachedFile() (*segment.File, func(), error) {
	input, err := os.Open(l.path)
	if err != nil {
		return nil, nil, err
	}
	defer input.Close()
	data, unmap, err := l.mapFile(input, l.entry.Size, l.getSegmentMappingLimit(l.entry.Size))
	if err != nil {
		return nil, nil, err
	}
	return l.verifyData(data, unmap)
}

// verifyData calls free if it fails.
func (l *segmentLoad) verifyData(data []byte, free func()) (*segment.File, func(), error) {
	file, err := decodeMappedSegment(data)
	if err == nil {
		err = file.Verify(l.shardID, l.dimension, l.entry)
	}
	if err != nil {
		free()
		return nil, nil, err
	}
	return file, free, nil
}

// decodeMappedSegment returns an error for an unreadable page. Otherwise a bad sector in a cached
// file would crash the process with SIGBUS at every start.
func decodeMappedSegment(data []byte) (file *segment.File, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case interface{ Addr() uintptr }:
			err = fmt.Errorf("read mapped file: %v", recovered)
		default:
			panic(recovered)
		}
	}()
	return segment.Decode(data)
}

func (l *segmentLoad) downloadFile(ctx context.Context) error {
	if err := l.faults.Inject(ctx, FaultWriteSegment, l.shardID.String()); err != nil {
		return &fs.PathError{Op: "write", Path: l.path, Err: err}
	}
	// A view may still map an earlier file at the path, so that file is unlinked and never truncated.
	if err := errors.Join(os.RemoveAll(l.path), os.MkdirAll(filepath.Dir(l.path), 0o700)); err != nil {
		return err
	}
	output, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(l.copyObject(ctx, l.entry.GetObjectKey(l.shardID), l.entry.Size, output), output.Close())
}

func (l *segmentLoad) downloadIntoMemory(ctx context.Context) (*segment.File, func(), error) {
	free := func() { l.memoryBytes.Add(-l.entry.Size) }
	if l.memoryBytes.Add(l.entry.Size) > l.maxMemoryBytes {
		free()
		return nil, nil, fmt.Errorf("%d more bytes exceed the limit of %d for segments in memory", l.entry.Size, l.maxMemoryBytes)
	}
	buffer := bytes.NewBuffer(make([]byte, 0, l.entry.Size+bytes.MinRead))
	if err := l.copyObject(ctx, l.entry.GetObjectKey(l.shardID), l.entry.Size, buffer); err != nil {
		free()
		return nil, nil, err
	}
	return l.verifyData(buffer.Bytes(), free)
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
