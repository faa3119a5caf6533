package service

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

// maxProgressInterval is the time after which a caller that can repeat its request gets the progress of a restore.
const maxProgressInterval = 5 * time.Second

func (r *SnapshotService) restoreSnapshot(ctx context.Context, request *veclogv1.RestoreSnapshotRequest) (*veclogv1.RestoreProgress, error) {
	return r.runRestore(ctx, metastore.RestoreRequest{
		RequestID: request.RequestId, CollectionName: request.Collection, TargetName: cmp.Or(request.TargetName, request.Collection), SnapshotName: request.Name,
	})
}

func (r *SnapshotService) undropCollection(ctx context.Context, request *veclogv1.UndropCollectionRequest) (*veclogv1.RestoreProgress, error) {
	return r.runRestore(ctx, metastore.RestoreRequest{
		RequestID: request.RequestId, CollectionName: request.Name, TargetName: cmp.Or(request.TargetName, request.Name), IsUndrop: true, DropID: request.Id,
	})
}

func (r *SnapshotService) runRestore(ctx context.Context, request metastore.RestoreRequest) (_ *veclogv1.RestoreProgress, err error) {
	if err := validateName("target_name", request.TargetName); err != nil {
		return nil, err
	}
	isRepeatable := request.RequestID != ""
	if request.RequestID, err = resolveRequestID(request.RequestID); err != nil {
		return nil, err
	}
	if _, err := r.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	collectionID, err := r.SnapshotStore.BeginRestore(ctx, request, admitCollection)
	if err != nil {
		return nil, convertMetadataError(err)
	}
	deadline, _ := ctx.Deadline()
	waitDuration := time.Until(deadline) * 3 / 4
	if isRepeatable {
		waitDuration = min(waitDuration, maxProgressInterval)
	}
	return r.waitForRestore(ctx, collectionID, waitDuration)
}

func (r *SnapshotService) waitForRestore(ctx context.Context, collectionID uint64, waitDuration time.Duration) (*veclogv1.RestoreProgress, error) {
	waitContext, cancel := context.WithTimeout(ctx, waitDuration)
	defer cancel()
	_, _ = r.SnapshotStore.WaitUntil(waitContext, func(catalog *metastore.CatalogState) bool {
		return catalog.Restores[collectionID] == nil || catalog.Restores[collectionID].Error != ""
	})
	catalog := r.Catalog.GetState()
	if schema := catalog.Collections[collectionID]; schema != nil {
		_, err := r.reader.countRows(waitContext, &veclogv1.CountRequest{Collection: schema.Name, Consistency: fanout.ConsistencyStrong})
		if err != nil && !apierror.Convert(err).IsRetryable() {
			return nil, err
		}
		schema = catalog.ApplyTombstoneRetention(schema)
		return &veclogv1.RestoreProgress{Collection: backend.DescribeSchema(schema), IsComplete: err == nil, CopiedShardCount: schema.ShardCount}, nil
	}
	restore, err := catalog.GetRestore(collectionID)
	if err != nil {
		return nil, convertMetadataError(err)
	}
	if restore.Error != "" {
		// The next request starts again.
		return nil, cmp.Or[error](r.SnapshotStore.AbandonRestore(ctx, collectionID), apierror.New(codes.FailedPrecondition, "the restore has failed: %s", restore.Error))
	}
	manifests, err := r.Store.ListManifests(ctx, collectionID)
	return &veclogv1.RestoreProgress{Collection: backend.DescribeSchema(restore.GetSchema()), CopiedShardCount: uint32(len(manifests))}, err
}
