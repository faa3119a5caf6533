// Package shardcopy copies a collection's segments and index objects to another collection ID, another store, or both. It
// decodes no row. A repeated copy writes equal bytes under equal keys, so it may be interrupted or run twice at once.
package shardcopy

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// A missing or corrupt object gives the same error each time, whereas corruption in transit gives another checksum or offset.
	maxEqualCorruptionCount = 3
	maxCorruptionCount      = 10
)

const (
	// The copy of an index object, with its retries, may take indexObjectTimeout plus its size at minIndexBytesPerSecond.
	indexObjectTimeout     = 10 * time.Second
	minIndexBytesPerSecond = 256 << 10
)

// ErrRefused is wrapped by the errors of a store that a retry cannot resolve.
var ErrRefused = errors.New("refused")

// Retry repeats an operation of several requests until it succeeds or the failure appears to be lasting. It covers what
// a store cannot repeat by itself: corruption in transit, and an upload through a gateway.
func Retry(ctx context.Context, operation func() error) error {
	corruptionCount, countsByMessage, isCorrupt := 0, map[string]int{}, false
	policy := objectstore.NewRetryPolicy(objectstore.CommandRetryTimeout, func(err error) bool {
		if isCorrupt = bucket.IsMissingOrCorrupt(err) || indexfile.IsLost(err); isCorrupt {
			corruptionCount++
			countsByMessage[err.Error()]++
		}
		return errors.Is(err, ErrRefused) || errors.Is(err, fs.ErrPermission) || errors.Is(err, bucket.ErrUnusable) ||
			corruptionCount == maxCorruptionCount || countsByMessage[err.Error()] == maxEqualCorruptionCount
	})
	policy.Sleep = func(ctx context.Context, delay time.Duration) error {
		if isCorrupt {
			// The store has answered, so it needs no time to recover.
			return ctx.Err()
		}
		return wait.Sleep(ctx, delay)
	}
	return policy.Run(ctx, func(context.Context) error { return operation() })
}

// RetryWithResult is Retry for an operation with a result. It returns only that of the last attempt.
func RetryWithResult[Result any](ctx context.Context, operation func() (Result, error)) (result Result, err error) {
	err = Retry(ctx, func() (err error) {
		result, err = operation()
		return err
	})
	return result, err
}

// ReadSnapshot is bucket.ReadSnapshot with retries.
func ReadSnapshot(ctx context.Context, store objectstore.Store, key bucket.SnapshotKey) (bucket.Snapshot, error) {
	return RetryWithResult(ctx, func() (bucket.Snapshot, error) { return bucket.ReadSnapshot(ctx, store, key) })
}

// Copier is safe for concurrent use after CopyCodebook.
type Copier struct {
	Source, Target objectstore.Store
	// Settings describes the source collection.
	Settings *metapb.CollectionSettings
	TargetID uint64
	// layout is nil unless the target has the codebook.
	layout *indexfile.Layout
	// indexErr is the lasting failure after which no index object is copied.
	indexErr atomic.Pointer[error]
}

// GetShards returns one shard in the source and in the target.
func (c *Copier) GetShards(index uint32) (source, target bucket.Shard) {
	source = bucket.NewShard(c.Source, c.Settings.Schema, index)
	target = source
	target.Store, target.ID.Collection = c.Target, c.TargetID
	return source, target
}

// GetIndexError returns the reason why the copy lacks its codebook or its remaining index files, or nil.
func (c *Copier) GetIndexError() error {
	if err := c.indexErr.Load(); err != nil {
		return *err
	}
	return nil
}

// copyIndexObject fails only if ctx ends. Index objects are derived data, on which no copy may depend.
func (c *Copier) copyIndexObject(ctx context.Context, size int64, operation func(context.Context) error) error {
	if c.GetIndexError() == nil {
		copyContext, cancel := context.WithTimeout(ctx, indexObjectTimeout+time.Duration(size/minIndexBytesPerSecond)*time.Second)
		defer cancel()
		if err := Retry(copyContext, func() error { return operation(copyContext) }); err != nil && ctx.Err() == nil {
			c.indexErr.CompareAndSwap(nil, &err)
		}
	}
	return ctx.Err()
}

// CopyCodebook enables the copy of index files, unless it cannot copy the codebook.
func (c *Copier) CopyCodebook(ctx context.Context) error {
	reference := c.Settings.GetIndex().GetCodebook()
	if reference == nil {
		return nil
	}
	return c.copyIndexObject(ctx, int64(reference.Size), func(ctx context.Context) error {
		data, err := indexfile.LoadCodebook(ctx, c.Source, c.Settings.Schema.Id, reference)
		if err != nil {
			return err
		}
		codebook, err := ivf.DecodeCodebook(data)
		if err != nil {
			return errors.Join(indexfile.ErrCorrupt, err)
		}
		key := indexfile.GetCodebookKey(c.TargetID, reference.Id)
		if err := ignoreExisting(objectstore.CreateFromBytes(ctx, c.Target, key, data)); err != nil {
			return err
		}
		// A backup reads its objects back, and the next attempt replaces a corrupt one.
		if c.TargetID == c.Settings.Schema.Id {
			if _, err := indexfile.LoadCodebook(ctx, c.Target, c.TargetID, reference); errors.Is(err, indexfile.ErrCorrupt) {
				return errors.Join(err, c.Target.Delete(ctx, key))
			} else if err != nil {
				return err
			}
		}
		c.layout = &indexfile.Layout{CodebookID: reference.Id, ListCount: reference.ListCount, EntrySize: codebook.EntrySize()}
		return nil
	})
}

func ignoreLoss(err error) error {
	if indexfile.IsLost(err) {
		return nil
	}
	return err
}

func ignoreExisting(err error) error {
	if errors.Is(err, objectstore.ErrExists) {
		return nil
	}
	return err
}

// CopyShard returns the target's first manifest. It calls onSegment after each segment. A range that the segments of source
// leave out, as after a loss, becomes an empty segment.
func (c *Copier) CopyShard(ctx context.Context, index uint32, source manifest.Manifest, onSegment func(manifest.Segment)) (manifest.Manifest, error) {
	first := manifest.Manifest{Version: 1, Epoch: bucket.FirstEpoch, Statistics: source.Statistics}
	for _, entry := range source.Segments {
		if entry.Start > first.Checkpoint {
			empty, err := c.createEmptySegment(ctx, index, first.Checkpoint, entry.Start)
			if err != nil {
				return first, err
			}
			first.Segments = append(first.Segments, empty)
		}
		copied, err := c.CopySegment(ctx, index, entry)
		if err == nil {
			err = c.copyIndexFile(ctx, index, entry, copied)
		}
		if err != nil {
			return first, err
		}
		first.Segments, first.Checkpoint = append(first.Segments, copied), copied.End
		onSegment(entry)
	}
	return first, nil
}

// CopySegment returns the copy's manifest entry.
func (c *Copier) CopySegment(ctx context.Context, index uint32, entry manifest.Segment) (manifest.Segment, error) {
	source, target := c.GetShards(index)
	return copySegment(ctx, source, target, entry)
}

// ReplaceSegment copies a segment that keeps its collection ID over a corrupt object.
func (c *Copier) ReplaceSegment(ctx context.Context, index uint32, entry manifest.Segment) error {
	source, target := c.GetShards(index)
	target.Store = replacingStore{c.Target}
	_, err := copySegment(ctx, source, target, entry)
	return err
}

// replacingStore overwrites in one step. A separate deletion could remove the object that a concurrent backup has repaired.
type replacingStore struct{ objectstore.Store }

func (s replacingStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.Replace(ctx, key, write)
}

func copySegment(ctx context.Context, source, target bucket.Shard, entry manifest.Segment) (manifest.Segment, error) {
	return RetryWithResult(ctx, func() (manifest.Segment, error) { return target.CopySegment(ctx, source, entry) })
}

func (c *Copier) getIndexFiles(objects bucket.Shard) indexfile.Shard {
	return indexfile.Shard{Store: objects.Store, ID: objects.ID, Layout: *c.layout}
}

func (c *Copier) estimateIndexFileSize(entry manifest.Segment) int64 {
	return entry.RowCount * int64(c.layout.EntrySize)
}

func (c *Copier) copyIndexFile(ctx context.Context, index uint32, entry, copied manifest.Segment) error {
	if c.layout == nil {
		return nil
	}
	source, target := c.GetShards(index)
	return c.copyIndexObject(ctx, c.estimateIndexFileSize(entry), func(ctx context.Context) error {
		if _, err := c.Target.GetSize(ctx, c.getIndexFiles(target).GetKey(copied.SegmentID)); err == nil {
			return nil
		}
		return ignoreLoss(ignoreExisting(c.getIndexFiles(target).CopyFile(ctx, c.getIndexFiles(source), entry, copied)))
	})
}

// CopyMissingIndexFile copies the index file of a segment that has kept its collection ID, unless the target has an intact one.
func (c *Copier) CopyMissingIndexFile(ctx context.Context, index uint32, entry manifest.Segment) error {
	if c.layout == nil || c.GetIndexError() != nil {
		return nil
	}
	_, target := c.GetShards(index)
	var readErr error
	if err := c.copyIndexObject(ctx, c.estimateIndexFileSize(entry), func(ctx context.Context) error {
		// VisitBlocks deletes a corrupt file.
		readErr = c.getIndexFiles(target).VisitBlocks(ctx, entry, func(*indexfile.Block) error { return nil })
		return ignoreLoss(readErr)
	}); err != nil || readErr == nil {
		return err
	}
	return c.copyIndexFile(ctx, index, entry, entry)
}

func (c *Copier) createEmptySegment(ctx context.Context, index uint32, start, end uint64) (copied manifest.Segment, err error) {
	source, target := c.GetShards(index)
	source.Store, source.FeatureVersion = objectstore.NewMemory(), feature.Version2
	id := manifest.SegmentID{Start: start, End: end, Epoch: bucket.FirstEpoch, Sequence: 1}
	entry, err := source.CreateSegment(ctx, id, func(*segment.Writer) error { return nil })
	if err != nil {
		return copied, err
	}
	return copySegment(ctx, source, target, entry)
}

// VerifySegment reads a whole segment and compares it with entry.
func VerifySegment(ctx context.Context, objects bucket.Shard, entry manifest.Segment) error {
	reader, err := objects.OpenSegment(ctx, entry)
	if err == nil {
		_, err = reader.CopyTo(io.Discard, objects.ID.Collection)
	}
	return err
}
