package diskcache

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

var errObjectNotLocal = errors.New("the object is not a file on the cache's file system")

// shouldMapObject excludes small segments and nodes with many files, because an object and its codes
// take two mappings where a copy takes one.
func (l *segmentLoad) shouldMapObject() bool {
	return l.MapsLocalObjects.Load() && l.entry.Size >= smallSegmentSize && l.mappingCount.Load() < l.maxMappingCount/3
}

// mapLocalObject maps the object's own file, read-only. A copy on the same disk would cost write
// bandwidth, space and page cache without being any closer. The mapping outlives the object's deletion.
// It makes no hard link, through which corruption of the disposable cache would reach the object.
func (l *segmentLoad) mapLocalObject(ctx context.Context) (*replica.Segment, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadStepTimeout)
	defer cancel()
	input, err := l.objects.Get(ctx, l.entry.GetObjectKey(l.shardID))
	if err != nil {
		return nil, err
	}
	defer input.Close()
	directory := l.getShardDirectory(l.shardID)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	object, isFile := objectstore.GetLocalFile(input)
	if !isFile || !disk.IsOnSameLocalFileSystem(object, directory) {
		l.MapsLocalObjects.Store(false)
		return nil, errObjectNotLocal
	}
	data, unmapObject, err := l.mapFile(object, l.entry.Size, l.maxMappingCount)
	if err != nil {
		return nil, err
	}
	file, verified, err := l.verifySegment(data)
	if err != nil {
		unmapObject()
		return nil, err
	}
	codes, unmapCodes, err := l.writeAndMapCodes(ctx, directory, file)
	if err != nil {
		unmapObject()
		return nil, err
	}
	return l.newMappedSegment(file, verified, codes, func() { unmapObject(); unmapCodes() })
}

func (l *segmentLoad) writeAndMapCodes(ctx context.Context, directory string, file *segment.File) (codes checkedRange, unmap func(), err error) {
	if err := l.injectWriteFault(ctx); err != nil {
		return codes, nil, err
	}
	output, err := disk.CreateUnlinkedFile(directory)
	if err != nil {
		return codes, nil, err
	}
	defer output.Close()
	writer := &checksumWriter{output: output}
	if err := accessMapping(func() error { return replica.WriteSegmentCodes(writer, l.space, file) }); err != nil {
		return codes, nil, err
	}
	// A build without quantized kernels has no codes, and a mapping cannot be empty.
	mapping, unmap, err := l.mapFile(output, int64(max(writer.size, 1)), l.maxMappingCount)
	if err != nil {
		return codes, nil, err
	}
	return writer.getRange(mapping), l.dirtyFiles.trackFile(output, segmentFile, unmap), nil
}

func (l *segmentLoad) injectWriteFault(ctx context.Context) error {
	if err := l.faults.Inject(ctx, FaultWriteSegment, l.shardID.String()); err != nil {
		return &fs.PathError{Op: "write", Path: l.path, Err: err}
	}
	return nil
}
