package service

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"regexp"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

const (
	minSnapshotDuration = time.Second
	maxSnapshotDuration = 100 * 365 * 24 * time.Hour
	// maxScheduledCount leaves room for other snapshots below limits.MaxSnapshotCount.
	maxScheduledCount = limits.MaxSnapshotCount / 2
	// maxSourceSize limits the fingerprints that the catalog holds.
	maxSourceSize = 256
)

var snapshotNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)

// SnapshotService serves the calls for snapshots and restores. It forwards those that need the object store to a flush node.
type SnapshotService struct {
	*backend.Cluster
	reader *reader
	// slowFlushNodes holds, by node name, the time.Time at which a hedged attempt last overtook the node.
	slowFlushNodes sync.Map
}

// convertMetadataError gives the refusals of package metastore their public codes.
func convertMetadataError(err error) error {
	switch {
	case errors.Is(err, metastore.ErrNotFound):
		return apierror.New(codes.NotFound, "%v", err)
	case errors.Is(err, metastore.ErrRequestReused):
		return apierror.NewInvalid("%v", err)
	case errors.Is(err, metastore.ErrInUse):
		return apierror.New(codes.FailedPrecondition, "%v", err)
	case errors.Is(err, metastore.ErrConflict):
		return apierror.New(codes.AlreadyExists, "%v", err)
	}
	return err
}

// checkNotAlias returns a conflict if name is an alias.
func checkNotAlias(catalog *metastore.CatalogState, name string) error {
	return convertMetadataError(catalog.CheckNotAlias(name))
}

// resolveCurrentName refuses an alias, because snapshots are listed under the name of their collection.
func (r *SnapshotService) resolveCurrentName(ctx context.Context, name string) (*backend.Collection, error) {
	catalog, err := r.Collections.SyncCatalog(ctx)
	if err == nil {
		err = checkNotAlias(catalog, name)
	}
	if err != nil {
		return nil, err
	}
	return r.Collections.ResolveName(ctx, name)
}

func checkSnapshotDuration(field string, duration, minimum, maximum time.Duration) error {
	if duration < minimum || duration > maximum {
		return apierror.NewInvalid("%s: value is %v, expected %v to %v", field, duration, minimum, maximum)
	}
	return nil
}

// resolveRequestID returns a random ID for an empty one.
func resolveRequestID(requestID string) (string, error) {
	if len(requestID) > limits.MaxRequestIDSize {
		return "", apierror.NewInvalid("request_id: value has %d bytes, expected at most %d", len(requestID), limits.MaxRequestIDSize)
	}
	return cmp.Or(requestID, rand.Text()), nil
}

func describeSnapshot(record *metapb.CollectionSnapshot) *veclogv1.Snapshot {
	description := &veclogv1.Snapshot{
		Collection: record.GetSchema().Name, Name: record.Name, Kind: strings.ToLower(strings.TrimPrefix(record.Kind.String(), "SNAPSHOT_KIND_")),
		CreateTime: timestamppb.New(time.UnixMilli(record.CreateUnixMs)), SizeBytes: record.SizeBytes,
		CollectionId: shard.FormatCollectionID(record.GetSchema().Id), Id: shard.FormatCollectionID(record.Id),
	}
	if record.ExpireUnixMs != 0 {
		description.ExpireTime = timestamppb.New(time.UnixMilli(record.ExpireUnixMs))
	}
	return description
}

func (r *SnapshotService) createSnapshot(ctx context.Context, request *veclogv1.CreateSnapshotRequest) (*veclogv1.Snapshot, error) {
	name, retention := cmp.Or(request.Name, bucket.FormatSnapshotTime(time.Now())), request.Retention.AsDuration()
	requestID, err := resolveRequestID(request.RequestId)
	if !snapshotNamePattern.MatchString(name) {
		err = apierror.NewInvalid("name: value is %.80q, expected a match of %s", name, snapshotNamePattern)
	} else if err == nil && request.Retention != nil {
		err = checkSnapshotDuration("retention", retention, minSnapshotDuration, maxSnapshotDuration)
	}
	if err != nil {
		return nil, err
	}
	target, err := r.resolveCurrentName(ctx, request.Collection)
	if err != nil {
		return nil, err
	}
	record, err := forwardCall(ctx, r, flushpb.RecoveryClient.CreateSnapshot, &flushpb.CreateSnapshotRequest{
		CollectionId: target.Schema.Id, Name: name, HasDefaultName: request.Name == "", RequestId: requestID, RetentionMs: retention.Milliseconds(),
		CallId: metastore.GetCall(ctx).ID, RequestHash: metastore.GetCall(ctx).RequestHash,
	})
	if err != nil {
		return nil, cmp.Or(r.Collections.CheckNotDropped(target), err)
	}
	return describeSnapshot(record), nil
}

func (r *SnapshotService) listSnapshots(ctx context.Context, request *veclogv1.ListSnapshotsRequest) (*veclogv1.ListSnapshotsResponse, error) {
	catalog, err := r.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	response := &veclogv1.ListSnapshotsResponse{}
	for _, record := range catalog.ListCollectionSnapshots(func(record *metapb.CollectionSnapshot) bool {
		return (record.IsComplete || record.SoftDeletesCollection()) && (request.Collection == "" || record.GetSchema().Name == request.Collection)
	}) {
		response.Snapshots = append(response.Snapshots, describeSnapshot(record))
	}
	live := catalog.CollectionsByName[request.Collection]
	if request.Collection != "" && live == nil && len(response.Snapshots) == 0 {
		return nil, cmp.Or[error](checkNotAlias(catalog, request.Collection), apierror.NewCollectionNotFound(request.Collection))
	}
	if schedule := catalog.Schedules[live.GetId()]; schedule != nil {
		response.Schedule = describeSchedule(schedule)
	}
	return response, nil
}

func (r *SnapshotService) deleteSnapshot(ctx context.Context, request *veclogv1.DeleteSnapshotRequest) (*veclogv1.DeleteSnapshotResponse, error) {
	catalog, err := r.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	record, err := catalog.FindCollectionSnapshot(request.Collection, request.Name)
	if err == nil {
		err = r.SnapshotStore.DeleteSnapshot(ctx, record.Id)
	} else if isApplied, endErr := r.SnapshotStore.EndCall(ctx); isApplied || endErr != nil {
		err = endErr
	}
	return &veclogv1.DeleteSnapshotResponse{}, convertMetadataError(err)
}

func describeSchedule(schedule *metapb.SnapshotSchedule) *veclogv1.SnapshotSchedule {
	return &veclogv1.SnapshotSchedule{
		Interval:  durationpb.New(time.Duration(schedule.IntervalMs) * time.Millisecond),
		Retention: durationpb.New(time.Duration(schedule.RetentionMs) * time.Millisecond),
	}
}

// buildSchedule returns nil for nil.
func buildSchedule(requested *veclogv1.SnapshotSchedule) (*metapb.SnapshotSchedule, error) {
	if requested == nil {
		return nil, nil
	}
	interval, retention := requested.Interval.AsDuration(), requested.Retention.AsDuration()
	if err := checkSnapshotDuration("schedule.interval", interval, minSnapshotDuration, maxSnapshotDuration); err != nil {
		return nil, err
	}
	maxRetention := min(interval, maxSnapshotDuration/maxScheduledCount) * maxScheduledCount
	return &metapb.SnapshotSchedule{IntervalMs: interval.Milliseconds(), RetentionMs: retention.Milliseconds()},
		checkSnapshotDuration("schedule.retention", retention, interval, maxRetention)
}

func (r *SnapshotService) setSnapshotSchedule(ctx context.Context, request *veclogv1.SetSnapshotScheduleRequest) (*veclogv1.SetSnapshotScheduleResponse, error) {
	schedule, err := buildSchedule(request.Schedule)
	if err != nil {
		return nil, err
	}
	target, err := r.resolveCurrentName(ctx, request.Collection)
	if err == nil {
		err = r.SnapshotStore.SetSchedule(ctx, target.Schema.Id, schedule)
	}
	return &veclogv1.SetSnapshotScheduleResponse{}, convertMetadataError(err)
}
