package compaction

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// maxOpenSize bounds the segments that are opened together, so that no response waits long for its reader.
	maxOpenSize = 32 << 20
	// maxTailSize exceeds the bytes after the last batch of a segment of MaxOutputSize.
	maxTailSize = 128 << 10
)

// Store reads and writes the segments of one shard. While Keys has their key files, a scan of keys makes no request
// and a merge makes one per input.
type Store struct {
	Objects bucket.Shard
	Keys    *KeyCache
	// MaxOpenCount is the number of segments that are opened concurrently. Below 2, no goroutine is started.
	MaxOpenCount int
}

// NewStore returns a store without a key cache that opens one segment at a time.
func NewStore(objects bucket.Shard) Store { return Store{Objects: objects, Keys: NewKeyCache(nil)} }

// CorruptSegmentError reports that a segment is absent or corrupt.
type CorruptSegmentError struct {
	Segment manifest.SegmentID
	Err     error
}

func (e *CorruptSegmentError) Error() string {
	return fmt.Sprintf("%s: %v", e.Segment.GetName(), e.Err)
}

func (e *CorruptSegmentError) Unwrap() error { return e.Err }

// CreateSegment is bucket.Shard.CreateSegment, and caches the segment's keys.
func (s Store) CreateSegment(ctx context.Context, id manifest.SegmentID, appendRows func(*segment.Writer) error) (manifest.Segment, error) {
	return s.Keys.addKeyFile(0, func(output *bufio.Writer) (manifest.Segment, error) {
		return s.Objects.CreateSegment(ctx, id, func(writer *segment.Writer) error {
			if output != nil {
				writer.SetKeyOutput(output)
			}
			return appendRows(writer)
		})
	})
}

// openSegment is a segment whose index has been read.
type openSegment struct {
	*segment.KeyReader
	isCached bool
	// content is nil unless the segment was opened for its rows.
	content io.ReadCloser
	err     error
}

// openKeys adds the segment to the cache if it is absent and fits.
func (s Store) openKeys(ctx context.Context, entry manifest.Segment) openSegment {
	if cached := s.Keys.OpenKeyFile(entry); cached != nil {
		return openSegment{KeyReader: cached, isCached: true}
	}
	reader, err := s.Objects.OpenSegment(ctx, entry)
	if err != nil {
		return openSegment{err: err}
	}
	// After a failure, the scan of the object itself reports any error that is not the local disk's.
	_, _ = s.Keys.addKeyFile(reader.GetKeyFileSize(), func(output *bufio.Writer) (manifest.Segment, error) {
		if output == nil {
			return entry, errKeyDiskFull
		}
		return entry, reader.WriteKeyFile(output)
	})
	cached := s.Keys.OpenKeyFile(entry)
	return openSegment{KeyReader: cmp.Or(cached, &reader.KeyReader), isCached: cached != nil}
}

func (s Store) openRows(ctx context.Context, entry manifest.Segment) openSegment {
	opened := s.openKeys(ctx, entry)
	if opened.err == nil {
		opened.content, opened.err = s.Objects.Store.Get(ctx, entry.GetObjectKey(s.Objects.ID))
	}
	return opened
}

// visitKeys calls visit for each of segments in order, with its index.
func (s Store) visitKeys(ctx context.Context, segments []manifest.Segment, visit func(int, *segment.KeyReader) error) error {
	return s.visitSegments(ctx, segments, s.openKeys, func(index int, opened openSegment) error {
		err := visit(index, opened.KeyReader)
		if err == nil || !opened.isCached || errors.Is(err, errTableFull) {
			return err
		}
		s.Keys.removeSegment(segments[index].SegmentID)
		// The object may be intact, so the error must not wrap segment.ErrCorrupt.
		return fmt.Errorf("cached keys of %s: %s", segments[index].GetName(), err.Error())
	})
}

// VisitBatches calls visit for each batch of segments in order, with the index of its segment.
func (s Store) VisitBatches(ctx context.Context, segments []manifest.Segment, visit func(int, *segment.Batch) error) error {
	return s.visitSegments(ctx, segments, s.openRows, func(index int, opened openSegment) error {
		readRange := func(buffer []byte, offset int64) error {
			err := s.Objects.Store.ReadAt(ctx, segments[index].GetObjectKey(s.Objects.ID), buffer, offset)
			if err != nil {
				// A read past the end of a truncated object looks like an I/O error.
				_, openErr := s.Objects.OpenSegment(ctx, segments[index])
				return cmp.Or(openErr, err)
			}
			return nil
		}
		err := opened.StreamBatches(opened.content, readRange, func(batch *segment.Batch) error { return visit(index, batch) })
		if err == nil {
			// A connection is reused only after the end of its response.
			_, _ = io.CopyN(io.Discard, opened.content, maxTailSize)
		}
		return err
	})
}

type openFunc func(context.Context, manifest.Segment) openSegment

// visitSegments opens adjacent segments together, which hides the latency of the object store.
func (s Store) visitSegments(ctx context.Context, segments []manifest.Segment, open openFunc, visit func(int, openSegment) error) error {
	for first, limit := 0, 0; first < len(segments); first = limit {
		limit++
		for limit < min(len(segments), first+s.MaxOpenCount) && SumSizes(segments[first:limit+1]) <= maxOpenSize {
			limit++
		}
		err := visitGroup(ctx, segments[first:limit], open, func(index int, opened openSegment) error { return visit(first+index, opened) })
		if err != nil {
			return err
		}
	}
	return nil
}

func visitGroup(ctx context.Context, segments []manifest.Segment, open openFunc, visit func(int, openSegment) error) (err error) {
	group := make([]openSegment, len(segments))
	var openers sync.WaitGroup
	for index := 1; index < len(segments); index++ {
		openers.Go(func() { group[index] = open(ctx, segments[index]) })
	}
	group[0] = open(ctx, segments[0])
	openers.Wait()
	for index, opened := range group {
		if err == nil {
			if err = opened.err; err == nil {
				err = visit(index, opened)
			}
			if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, objectstore.ErrNotFound) {
				err = &CorruptSegmentError{segments[index].SegmentID, err}
			}
		}
		if opened.err == nil && opened.content != nil {
			_ = opened.content.Close()
		}
	}
	return err
}
