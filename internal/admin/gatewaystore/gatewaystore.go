// Package gatewaystore presents parts of a cluster's object store through a gateway. A command therefore needs only an
// admin key for the cluster, and no server ever opens a URL that a caller names.
package gatewaystore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// Store reads the objects of the snapshot SnapshotID, and creates those of the unfinished restore RestoreID. It cannot list or delete.
type Store struct {
	Transfer              client.ObjectTransfer
	SnapshotID, RestoreID uint64
}

var _ objectstore.Store = Store{}

func convertError(key string, err error) error {
	failure, isCallError := errors.AsType[*client.Error](err)
	switch {
	case !isCallError || failure.Retryable || failure.Code == codes.Canceled:
		return err
	case failure.Code == codes.NotFound:
		return fmt.Errorf("%s in the cluster's store: %w", key, objectstore.ErrNotFound)
	case failure.Code == codes.AlreadyExists:
		return fmt.Errorf("%s in the cluster's store: %w", key, objectstore.ErrExists)
	default:
		return fmt.Errorf("the cluster %w the transfer of %s: %w", shardcopy.ErrRefused, key, err)
	}
}

// Create implements objectstore.Store.
func (s Store) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return convertError(key, s.Transfer.WriteRestoreObject(ctx, s.RestoreID, key, write))
}

// GetSize implements objectstore.Store.
func (s Store) GetSize(ctx context.Context, key string) (int64, error) {
	if s.SnapshotID == 0 {
		return 0, errors.ErrUnsupported
	}
	response, err := s.Transfer.ReadSnapshotObject(ctx, &veclogv1.ReadSnapshotObjectRequest{SnapshotId: s.SnapshotID, Key: key})
	return response.GetObjectSize(), convertError(key, err)
}

// ReadAt implements objectstore.Store.
func (s Store) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	if s.SnapshotID == 0 {
		return errors.ErrUnsupported
	}
	for len(buffer) > 0 {
		size := min(len(buffer), limits.MaxObjectReadSize)
		response, err := s.Transfer.ReadSnapshotObject(ctx, &veclogv1.ReadSnapshotObjectRequest{SnapshotId: s.SnapshotID, Key: key, Offset: offset, Size: uint32(size)})
		if err != nil {
			return convertError(key, err)
		}
		copy(buffer[:size], response.Data)
		buffer, offset = buffer[size:], offset+int64(size)
	}
	return nil
}

type readerAtFunc func(buffer []byte, offset int64) error

func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f(buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// Get implements objectstore.Store.
func (s Store) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	size, err := s.GetSize(ctx, key)
	if err != nil {
		return nil, err
	}
	object := readerAtFunc(func(buffer []byte, offset int64) error { return s.ReadAt(ctx, key, buffer, offset) })
	return io.NopCloser(bufio.NewReaderSize(io.NewSectionReader(object, 0, size), int(min(size, limits.MaxObjectReadSize)))), nil
}

// Replace implements objectstore.Store.
func (Store) Replace(context.Context, string, func(io.Writer) error) error {
	return errors.ErrUnsupported
}

// List implements objectstore.Store.
func (Store) List(context.Context, string) ([]string, error) { return nil, errors.ErrUnsupported }

// Delete implements objectstore.Store.
func (Store) Delete(context.Context, string) error { return errors.ErrUnsupported }

// DeleteAll implements objectstore.Store.
func (Store) DeleteAll(context.Context, string) error { return errors.ErrUnsupported }
