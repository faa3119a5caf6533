package simulation

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction/compactiontest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// remoteStore is the object store as one process sees it over the network. Every method suspends the
// calling task, so the actions of different processes interleave between any two storage requests.
type remoteStore struct {
	*process
	// ownerEpoch is zero for a process that owns no shard.
	ownerEpoch uint64
}

var _ objectstore.Store = remoteStore{}

func parseSegmentKey(key string) (id manifest.SegmentID, isSegment bool) {
	if ids := manifest.ParseListing([]string{key}).Segments; len(ids) > 0 {
		return ids[0], true
	}
	return id, false
}

func (s remoteStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	return s.callServer(branchAmbiguousCreate, func() error {
		err := objectstore.CreateFromBytes(ctx, s.objects, key, content.Bytes())
		s.TraceEvent("storage: epoch %d creates %s: %v", s.ownerEpoch, key, err)
		if id, isSegment := parseSegmentKey(key); isSegment {
			s.checkUploadedSegment(id, content.Bytes())
			s.RecordBranchIf(errors.Is(err, objectstore.ErrExists), branchSealConflict)
			s.RecordBranchIf(s.ownerEpoch < s.epoch, branchDeposedUpload)
		}
		return err
	})
}

func (remoteStore) Replace(context.Context, string, func(io.Writer) error) error {
	panic("a node must not overwrite an object")
}

func (s remoteStore) Delete(ctx context.Context, key string) error {
	return s.callServer(branchAmbiguousDelete, func() error {
		s.TraceEvent("storage: epoch %d deletes %s", s.ownerEpoch, key)
		s.RecordBranchIf(s.ownerEpoch != 0 && s.ownerEpoch < s.epoch, branchDeposedDelete)
		s.RecordBranchIf(s.ownerEpoch != 0 && s.hasTombstone, branchDeleteAfterDrop)
		defer s.checkDeletion()
		return s.objects.Delete(ctx, key)
	})
}

func (s remoteStore) DeleteAll(ctx context.Context, prefix string) error {
	return s.callServer(branchAmbiguousDelete, func() error {
		s.TraceEvent("storage: %s is deleted", prefix)
		defer s.checkDeletion()
		return s.objects.DeleteAll(ctx, prefix)
	})
}

func (s remoteStore) readObject(ctx context.Context, key string) (data []byte, err error) {
	err = s.readFromServer(func() (err error) {
		data, err = objectstore.ReadAll(ctx, s.objects, key)
		return err
	})
	s.injectBitFlip(data)
	return data, err
}

func (s remoteStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	data, err := s.readObject(ctx, key)
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

func (s remoteStore) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	err := s.readFromServer(func() error { return s.objects.ReadAt(ctx, key, buffer, offset) })
	s.injectBitFlip(buffer)
	return err
}

func (s remoteStore) GetSize(ctx context.Context, key string) (size int64, err error) {
	err = s.readFromServer(func() (err error) {
		size, err = s.objects.GetSize(ctx, key)
		return err
	})
	return size, err
}

func (s remoteStore) List(ctx context.Context, prefix string) (keys []string, err error) {
	err = s.readFromServer(func() (err error) {
		keys, err = s.objects.List(ctx, prefix)
		return err
	})
	return keys, err
}

func (c *cluster) injectBitFlip(data []byte) {
	if len(data) > 0 && c.DrawFault(c.parameters.bitFlipRate) {
		data[c.Random.IntN(len(data))] ^= 1 << c.Random.IntN(8)
		c.RecordBranch(branchCorruptRead)
	}
}

// keyFile is a file on a flush node's local disk.
type keyFile struct {
	compactiontest.MemoryFile
	cluster *cluster
}

func (c *cluster) createKeyFile() (compaction.File, error) { return &keyFile{cluster: c}, nil }

func (f *keyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.cluster.injectBitFlip(f.Bytes())
	f.cluster.RecordBranch(branchCachedKeys)
	return f.MemoryFile.ReadAt(buffer, offset)
}
