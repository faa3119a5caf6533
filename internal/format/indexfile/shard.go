package indexfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// fileSuffix follows the name of the segment.
const fileSuffix = ".index"

// Shard accesses the index files of one shard and one codebook. Listing and deletion need only Layout.CodebookID.
type Shard struct {
	Store objectstore.Store
	ID    shard.ID
	Layout
}

func (s Shard) getPrefix() string {
	return fmt.Sprintf("%s%04d/", GetFilesPrefix(s.ID.Collection, s.CodebookID), s.ID.Index)
}

// GetKey returns the object key of the index file of a segment.
func (s Shard) GetKey(id manifest.SegmentID) string { return s.getPrefix() + id.GetName() + fileSuffix }

// ListFiles returns the segments that have an index file.
func (s Shard) ListFiles(ctx context.Context) ([]manifest.SegmentID, error) {
	keys, err := s.Store.List(ctx, s.getPrefix())
	var segmentKeys []string
	for _, key := range keys {
		if segmentKey, isFile := strings.CutSuffix(key, fileSuffix); isFile {
			segmentKeys = append(segmentKeys, segmentKey)
		}
	}
	return manifest.ParseListing(segmentKeys).Segments, err
}

// CreateFile stores the rows that appendRows writes, with the semantics of objectstore.Store.Create.
func (s Shard) CreateFile(ctx context.Context, segment manifest.Segment, appendRows func(*Writer) error) error {
	return s.Store.Create(ctx, s.GetKey(segment.SegmentID), func(output io.Writer) error { return s.EncodeFile(output, segment, appendRows) })
}

// EncodeFile writes the content of the file that CreateFile would store to output.
func (s Shard) EncodeFile(output io.Writer, segment manifest.Segment, appendRows func(*Writer) error) error {
	writer := NewWriter(output, Header{s.Layout, s.ID, segment})
	if err := appendRows(writer); err != nil {
		return err
	}
	return writer.Close()
}

// CreateEncodedFile is CreateFile for the output of EncodeFile.
func (s Shard) CreateEncodedFile(ctx context.Context, id manifest.SegmentID, content []byte) error {
	return s.Store.Create(ctx, s.GetKey(id), func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// DeleteFile removes the index file of a segment. The shard's flush node writes it again if its manifest names the segment.
func (s Shard) DeleteFile(ctx context.Context, id manifest.SegmentID) error {
	return s.Store.Delete(ctx, s.GetKey(id))
}

// File is an open index file.
type File struct {
	*Reader
	io.Closer
}

// OpenFile returns a reader of the index file of segment. The reader uses ctx.
func (s Shard) OpenFile(ctx context.Context, segment manifest.Segment) (*File, error) {
	input, err := s.Store.Get(ctx, s.GetKey(segment.SegmentID))
	if err != nil {
		return nil, err
	}
	reader, err := NewReader(input, Header{s.Layout, s.ID, segment})
	if err != nil {
		_ = input.Close()
		return nil, err
	}
	return &File{reader, input}, nil
}

// VisitBlocks calls visit for each block of the index file of segment. A block is valid only during the call.
// If the file is absent, corrupt or unreadable, the visited rows are still correct, and the caller can encode
// the rows after them. It tries to delete a corrupt file, so that the shard's flush node writes it again.
func (s Shard) VisitBlocks(ctx context.Context, segment manifest.Segment, visit func(*Block) error) error {
	err := s.readBlocks(ctx, segment, visit)
	if errors.Is(err, ErrCorrupt) {
		return errors.Join(fmt.Errorf("%s: %w", s.GetKey(segment.SegmentID), err), s.DeleteFile(ctx, segment.SegmentID))
	}
	return err
}

func (s Shard) readBlocks(ctx context.Context, segment manifest.Segment, visit func(*Block) error) error {
	file, err := s.OpenFile(ctx, segment)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		block, err := file.ReadBlock()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := visit(block); err != nil {
			return err
		}
	}
}
