package service

import (
	"cmp"
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

// maxProgressInterval is the time after which a caller that can repeat its request gets the progress of a restore.
const maxProgressInterval = 5 * time.Second

type snapshotFinder func(*metastore.Snapshot) (*metapb.CollectionSnapshot, error)

func (r *Recovery) restoreSnapshot(ctx context.Context, request *veclogv1.RestoreSnapshotRequest) (*veclogv1.RestoreProgress, error) {
	return r.runRestore(ctx, cmp.Or(request.TargetName, request.Collection), request.RequestId, func(catalog *metastore.Snapshot) (*metapb.CollectionSnapshot, error) {
		return catalog.FindCollectionSnapshot(request.Collection, request.Name)
	})
}

func (r *Recovery) undropCollection(ctx context.Context, request *veclogv1.UndropCollectionRequest) (*veclogv1.RestoreProgress, error) {
	return r.runRestore(ctx, cmp.Or(request.TargetName, request.Name), request.RequestId, func(catalog *metastore.Snapshot) (*metapb.CollectionSnapshot, error) {
		drops := catalog.ListCollectionSnapshots(func(record *metapb.CollectionSnapshot) bool {
			return record.Kind == metapb.SnapshotKind_SNAPSHOT_KIND_DROP && record.GetSchema().Name == request.Name &&
				(request.Id == "" || strings.EqualFold(request.Id, shard.FormatCollectionID(record.Id)))
		})
		if len(drops) > 0 {
			return drops[len(drops)-1], nil
		}
		if request.Id != "" {
			return nil, apierror.New(codes.NotFound, "no dropped collection %.80q with ID %.64q is kept", request.Name, request.Id)
		}
		return nil, apierror.New(codes.NotFound, "no dropped collection %.80q is kept: none was dropped, or it has expired, was purged or is already restored", request.Name)
	})
}

func (r *Recovery) runRestore(ctx context.Context, targetName, requestID string, findSource snapshotFinder) (*veclogv1.RestoreProgress, error) {
	if err := validateName("target_name", targetName); err != nil {
		return nil, err
	}
	source, err := resolveRequestID(requestID)
	if err != nil {
		return nil, err
	}
	collectionID, err := r.beginSnapshotRestore(ctx, targetName, source, findSource)
	if live := r.Catalog.Snapshot().CollectionsByName[targetName]; err != nil && live != nil {
		// An earlier attempt of this request may have created it.
		if completedSource, readErr := r.Recovery.GetRestoreSource(ctx, live.Id); readErr != nil || completedSource == source {
			collectionID, err = live.Id, readErr
		}
	}
	if err != nil {
		return nil, convertMetadataError(err)
	}
	deadline, _ := ctx.Deadline()
	waitDuration := time.Until(deadline) * 3 / 4
	if requestID != "" {
		waitDuration = min(waitDuration, maxProgressInterval)
	}
	return r.waitForRestore(ctx, collectionID, waitDuration)
}

func (r *Recovery) beginSnapshotRestore(ctx context.Context, targetName, source string, findSource snapshotFinder) (collectionID uint64, err error) {
	catalog, err := r.syncCatalog(ctx)
	if err != nil {
		return 0, err
	}
	record, err := findSource(catalog)
	if err != nil {
		return 0, err
	}
	restore := &metapb.Restore{Settings: record.Settings.CloneVT(), SnapshotId: record.Id, Source: source}
	restore.GetSchema().Name = targetName
	if err := cmp.Or(catalog.CheckNameIsFree(targetName), checkCapacity(catalog, restore.GetSchema())); err != nil {
		return 0, err
	}
	return r.Recovery.BeginRestore(ctx, restore)
}

func (r *Recovery) waitForRestore(ctx context.Context, collectionID uint64, waitDuration time.Duration) (*veclogv1.RestoreProgress, error) {
	waitContext, cancel := context.WithTimeout(ctx, waitDuration)
	defer cancel()
	_, _ = r.Recovery.WaitUntil(waitContext, func(catalog *metastore.Snapshot) bool {
		return catalog.Restores[collectionID] == nil || catalog.Restores[collectionID].Error != ""
	})
	catalog := r.Catalog.Snapshot()
	if schema := catalog.Collections[collectionID]; schema != nil {
		_, err := r.reader.countRows(waitContext, &veclogv1.CountRequest{Collection: schema.Name, Consistency: fanout.ConsistencyStrong})
		if err != nil && !apierror.Convert(err).IsRetryable() {
			return nil, err
		}
		return &veclogv1.RestoreProgress{Collection: backend.DescribeSchema(schema), IsComplete: err == nil, CopiedShardCount: schema.ShardCount}, nil
	}
	restore, err := catalog.GetRestore(collectionID)
	if err != nil {
		return nil, convertMetadataError(err)
	}
	if restore.Error != "" {
		// The next request starts again.
		return nil, cmp.Or[error](r.Recovery.AbandonRestore(ctx, collectionID), apierror.New(codes.FailedPrecondition, "the restore has failed: %s", restore.Error))
	}
	manifests, err := r.Store.ListManifests(ctx, collectionID)
	return &veclogv1.RestoreProgress{Collection: backend.DescribeSchema(restore.GetSchema()), CopiedShardCount: uint32(len(manifests))}, err
}
