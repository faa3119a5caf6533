package snapshots

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// maxUploadCount bounds the spool files of concurrent WriteRestoreObject calls.
const maxUploadCount = 16

var errInvalidRequest = errors.New("invalid request")

// Service implements flushpb.RecoveryServer. A caller names no store or path, only keys of the cluster's own store: it reads
// those of a snapshot's collection, and writes those of a collection that is not yet published.
type Service struct {
	flushpb.UnimplementedRecoveryServer
	manager       *Manager
	uploadPermits *semaphore.Weighted
}

// NewService returns the service of manager's node.
func NewService(manager *Manager) *Service {
	return &Service{manager: manager, uploadPermits: semaphore.NewWeighted(maxUploadCount)}
}

// convertError makes every unknown failure retryable.
func convertError(err error) error {
	code := codes.Unavailable
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errInvalidRequest), errors.Is(err, metastore.ErrRequestReused):
		code = codes.InvalidArgument
	case errors.Is(err, metastore.ErrConflict), errors.Is(err, objectstore.ErrExists):
		code = codes.AlreadyExists
	case errors.Is(err, objectstore.ErrNotFound):
		code = codes.NotFound
	case errors.Is(err, metastore.ErrNotFound), errors.Is(err, metastore.ErrCallEnded), errors.Is(err, errUncommittedShards):
		code = codes.FailedPrecondition
	}
	return status.Error(code, err.Error())
}

// findInCatalog reads the catalog linearizably only if the cached one lacks the value.
func findInCatalog[Value any](ctx context.Context, metadata metastore.SnapshotStore, subject string, id uint64, getValues func(*metastore.CatalogState) map[uint64]*Value) (*Value, error) {
	if value := getValues(metadata.GetState())[id]; value != nil {
		return value, nil
	}
	catalog, err := metadata.Sync(ctx)
	if err != nil {
		return nil, err
	}
	if value := getValues(catalog)[id]; value != nil {
		return value, nil
	}
	return nil, fmt.Errorf("%s with ID %s: %w; it may have expired, or have been replaced or deleted", subject, shard.FormatCollectionID(id), metastore.ErrNotFound)
}

func (s *Service) findUpload(ctx context.Context, collectionID uint64) (*metapb.Restore, error) {
	restore, err := findInCatalog(ctx, s.manager.Metadata, "unfinished restore", collectionID, func(c *metastore.CatalogState) map[uint64]*metapb.Restore { return c.Restores })
	if restore.GetSnapshotId() != 0 {
		return nil, fmt.Errorf("%w: collection_id %s belongs to the restore of a snapshot, which takes no uploads", errInvalidRequest, shard.FormatCollectionID(collectionID))
	}
	return restore, err
}

// CreateSnapshot implements flushpb.RecoveryServer.
func (s *Service) CreateSnapshot(ctx context.Context, request *flushpb.CreateSnapshotRequest) (*metapb.CollectionSnapshot, error) {
	schema, err := findInCatalog(ctx, s.manager.Metadata, "collection", request.CollectionId, func(c *metastore.CatalogState) map[uint64]*metapb.Collection { return c.Collections })
	if err != nil {
		return nil, convertError(err)
	}
	requested := &metapb.CollectionSnapshot{Name: strings.Clone(request.Name), HasDefaultName: request.HasDefaultName, RequestId: strings.Clone(request.RequestId)}
	ctx = metastore.AttachCall(ctx, metastore.Call{ID: request.CallId, RequestHash: request.RequestHash})
	record, err := s.manager.createCurrentSnapshot(ctx, schema, requested, time.Duration(request.RetentionMs)*time.Millisecond)
	return record, convertError(err)
}

// ReadSnapshotObject implements flushpb.RecoveryServer.
func (s *Service) ReadSnapshotObject(ctx context.Context, request *veclogv1.ReadSnapshotObjectRequest) (*veclogv1.ReadSnapshotObjectResponse, error) {
	record, err := findInCatalog(ctx, s.manager.Metadata, "snapshot", request.SnapshotId,
		func(c *metastore.CatalogState) map[uint64]*metapb.CollectionSnapshot { return c.CollectionSnapshots })
	response := &veclogv1.ReadSnapshotObjectResponse{}
	switch {
	case err != nil:
	case request.Key != bucket.GetSnapshotKey(record).String() && !isKeyBelow(request.Key, manifest.GetCollectionPrefix(record.GetSchema().Id)):
		err = fmt.Errorf("%w: key %.200q does not belong to snapshot %q", errInvalidRequest, request.Key, record.Name)
	case request.Offset < 0 || request.Size > limits.MaxObjectReadSize:
		err = fmt.Errorf("%w: offset is %d and size %d, expected at least 0 and at most %d", errInvalidRequest, request.Offset, request.Size, limits.MaxObjectReadSize)
	case request.Size == 0:
		response.ObjectSize, err = s.manager.Store.GetSize(ctx, request.Key)
	default:
		response.Data = make([]byte, request.Size)
		err = s.manager.Store.ReadAt(ctx, request.Key, response.Data, request.Offset)
	}
	if err != nil && response.Data != nil {
		// A read past the end looks like an I/O error, which the caller would repeat.
		if size, sizeErr := s.manager.Store.GetSize(ctx, request.Key); sizeErr == nil && request.Offset > size-int64(request.Size) {
			err = fmt.Errorf("%w: %s has %d bytes, expected at least offset %d plus size %d", errInvalidRequest, request.Key, size, request.Offset, request.Size)
		}
	}
	return response, convertError(err)
}

func isKeyBelow(key, prefix string) bool {
	return strings.HasPrefix(key, prefix) && objectstore.ValidateKey(key) == nil
}

// isRestorableKey accepts the keys of a collection's segments and index objects.
func isRestorableKey(key string, schema *metapb.Collection) bool {
	var index uint32
	_, _ = fmt.Sscanf(strings.TrimPrefix(key, manifest.GetCollectionPrefix(schema.Id)), "%d", &index)
	ids := manifest.ParseListing([]string{key}).Segments
	return isKeyBelow(key, indexfile.GetPrefix(schema.Id)) ||
		len(ids) == 1 && ids[0].Epoch <= bucket.FirstEpoch && index < schema.ShardCount && key == ids[0].GetObjectKey(shard.ID{Collection: schema.Id, Index: index})
}

// WriteRestoreObject implements flushpb.RecoveryServer.
func (s *Service) WriteRestoreObject(stream flushpb.Recovery_WriteRestoreObjectServer) error {
	first, err := stream.Recv()
	if err == nil {
		err = s.writeObject(stream.Context(), first, stream.Recv)
	}
	if err != nil {
		return convertError(err)
	}
	return stream.SendAndClose(&veclogv1.WriteRestoreObjectResponse{})
}

func (s *Service) writeObject(ctx context.Context, part *veclogv1.WriteRestoreObjectRequest, receivePart func() (*veclogv1.WriteRestoreObjectRequest, error)) error {
	restore, err := s.findUpload(ctx, part.CollectionId)
	if err != nil {
		return err
	}
	key := part.Key
	if !isRestorableKey(key, restore.GetSchema()) {
		return fmt.Errorf("%w: key %.200q is not that of a segment or an index object of the restored collection", errInvalidRequest, key)
	}
	if err := s.uploadPermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.uploadPermits.Release(1)
	defer s.manager.detectLateWrites(part.CollectionId)
	return s.manager.Store.Create(ctx, key, func(output io.Writer) (err error) {
		digest := xxhash.New()
		for output = io.MultiWriter(output, digest); err == nil; part, err = receivePart() {
			if _, err := output.Write(part.Data); err != nil {
				return err
			}
			if part.IsLast && part.Checksum != digest.Sum64() {
				return fmt.Errorf("the received data has checksum %016x, expected %016x", digest.Sum64(), part.Checksum)
			} else if part.IsLast {
				return nil
			}
		}
		return fmt.Errorf("the upload ended without is_last: %w", err)
	})
}

// CommitRestoreShard implements flushpb.RecoveryServer.
func (s *Service) CommitRestoreShard(ctx context.Context, request *veclogv1.CommitRestoreShardRequest) (*veclogv1.CommitRestoreShardResponse, error) {
	return &veclogv1.CommitRestoreShardResponse{}, convertError(s.commitUploadedShard(ctx, request))
}

func (s *Service) commitUploadedShard(ctx context.Context, request *veclogv1.CommitRestoreShardRequest) error {
	restore, err := s.findUpload(ctx, request.CollectionId)
	if err != nil {
		return err
	}
	first, err := manifest.Decode(request.Manifest)
	if err != nil {
		return fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	if shardCount := restore.GetSchema().ShardCount; request.Shard >= shardCount || first.Version != 1 || first.Epoch != bucket.FirstEpoch {
		return fmt.Errorf("%w: shard is %d and its manifest has version %d and epoch %d, expected less than %d, 1 and %d",
			errInvalidRequest, request.Shard, first.Version, first.Epoch, shardCount, bucket.FirstEpoch)
	}
	defer s.manager.detectLateWrites(request.CollectionId)
	objects := bucket.NewShard(s.manager.Store, restore.GetSchema(), request.Shard)
	for _, entry := range first.Segments {
		if _, err := objects.OpenSegment(ctx, entry); err != nil {
			return fmt.Errorf("verify %s: %w", entry.GetObjectKey(objects.ID), err)
		}
	}
	return shardcopy.CommitShard(ctx, objects, first, s.manager.Metadata.CommitRestoredShard)
}

// CompleteRestore implements flushpb.RecoveryServer.
func (s *Service) CompleteRestore(ctx context.Context, request *veclogv1.CompleteRestoreRequest) (*veclogv1.CompleteRestoreResponse, error) {
	defer s.manager.detectLateWrites(request.CollectionId)
	restore, err := s.findUpload(ctx, request.CollectionId)
	if err == nil {
		err = s.manager.publishRestore(ctx, restore, request.ReplacedId)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		// A repeat of this restore would skip the committed shard that has lost a segment.
		err = errors.Join(err, s.manager.Metadata.AbandonRestore(ctx, request.CollectionId))
	}
	if s.manager.Metadata.GetState().Collections[request.CollectionId] != nil {
		err = nil
	}
	return &veclogv1.CompleteRestoreResponse{}, convertError(err)
}

// VerifyCopy implements flushpb.RecoveryServer.
func (s *Service) VerifyCopy(ctx context.Context, request *flushpb.VerifyCopyRequest) (*flushpb.VerifyCopyResponse, error) {
	manifests, err := s.manager.Metadata.ListManifests(ctx, request.CollectionId)
	if err == nil {
		err = shardcopy.CheckCollectionStored(ctx, s.manager.Store, request.CollectionId, manifests)
	}
	return &flushpb.VerifyCopyResponse{}, convertError(err)
}
