package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// Snapshot is a state of a collection that can be restored.
type Snapshot struct {
	Collection string `json:"collection"`
	Name       string `json:"name"`
	// Kind is "manual", "scheduled", or "drop" for the last state of a dropped collection.
	Kind string `json:"kind"`
	// The snapshot holds every write that was acknowledged before CreateTime.
	CreateTime time.Time `json:"create_time"`
	// ExpireTime is nil if the snapshot stays until it is deleted.
	ExpireTime *time.Time `json:"expire_time"`
	// SizeBytes counts its segments, most of which it shares with the collection.
	SizeBytes    int64  `json:"size_bytes"`
	CollectionID string `json:"collection_id"`
	ID           string `json:"id"`
}

// SnapshotOptions holds the optional parameters of CreateSnapshot.
type SnapshotOptions struct {
	// Name defaults to the current time.
	Name string
	// Retention, if not zero, is the time after which the snapshot is deleted.
	Retention time.Duration
	// A call with the RequestID of an earlier one returns its snapshot, and starts the retention again.
	RequestID string
}

// SnapshotSchedule creates a snapshot every Interval and keeps each for Retention. The zero value is no schedule.
type SnapshotSchedule struct{ Interval, Retention time.Duration }

// RestoreOptions holds the optional parameters of RestoreSnapshot and UndropCollection.
type RestoreOptions struct {
	// TargetName is the name of the new collection. It defaults to that of the source.
	TargetName string
	// OnProgress, if set, is called every few seconds.
	OnProgress func(copiedShardCount, shardCount int)
}

// CreateSnapshot pins every write that was acknowledged before the call. It copies no data. A name that is in use
// fails with ErrConflict.
func (c *Client) CreateSnapshot(ctx context.Context, collection string, options SnapshotOptions) (Snapshot, error) {
	request := &veclogv1.CreateSnapshotRequest{Collection: collection, Name: options.Name, RequestId: cmp.Or(options.RequestID, rand.Text())}
	if options.Retention != 0 {
		request.Retention = durationpb.New(options.Retention)
	}
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.CreateSnapshot, request)
	if err != nil {
		return Snapshot{}, err
	}
	return decodeSnapshot(response), nil
}

// ListSnapshots returns, oldest first, the snapshots of the live and the dropped collections of a name, or of all if that is empty.
func (c *Client) ListSnapshots(ctx context.Context, collection string) ([]Snapshot, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.ListSnapshots, &veclogv1.ListSnapshotsRequest{Collection: collection})
	return convertSlice(response.GetSnapshots(), decodeSnapshot), err
}

// DeleteSnapshot deletes a snapshot, or returns ErrNotFound.
func (c *Client) DeleteSnapshot(ctx context.Context, collection, name string) error {
	_, err := invokeChange(ctx, c, veclogv1.VeclogClient.DeleteSnapshot, &veclogv1.DeleteSnapshotRequest{Collection: collection, Name: name})
	return err
}

// GetSnapshotSchedule returns the schedule of a collection.
func (c *Client) GetSnapshotSchedule(ctx context.Context, collection string) (SnapshotSchedule, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.ListSnapshots, &veclogv1.ListSnapshotsRequest{Collection: collection})
	return SnapshotSchedule{response.GetSchedule().GetInterval().AsDuration(), response.GetSchedule().GetRetention().AsDuration()}, err
}

// SetSnapshotSchedule replaces the schedule of a collection. Existing snapshots keep their expiry.
func (c *Client) SetSnapshotSchedule(ctx context.Context, collection string, schedule SnapshotSchedule) error {
	request := &veclogv1.SetSnapshotScheduleRequest{Collection: collection}
	if schedule != (SnapshotSchedule{}) {
		request.Schedule = &veclogv1.SnapshotSchedule{Interval: durationpb.New(schedule.Interval), Retention: durationpb.New(schedule.Retention)}
	}
	_, err := invokeChange(ctx, c, veclogv1.VeclogClient.SetSnapshotSchedule, request)
	return err
}

// RestoreSnapshot copies a snapshot into a new collection, and returns once that answers reads. Only ctx limits its duration;
// the copy continues after ctx has ended. A name that is taken fails with ErrConflict.
func (c *Client) RestoreSnapshot(ctx context.Context, collection, name string, options RestoreOptions) (Collection, error) {
	return pollRestore(ctx, c, veclogv1.VeclogClient.RestoreSnapshot, options,
		&veclogv1.RestoreSnapshotRequest{Collection: collection, Name: name, TargetName: options.TargetName, RequestId: rand.Text()})
}

// UndropCollection is RestoreSnapshot for the dropped collection with droppedID, or if that is empty for the last one dropped under name.
func (c *Client) UndropCollection(ctx context.Context, name, droppedID string, options RestoreOptions) (Collection, error) {
	return pollRestore(ctx, c, veclogv1.VeclogClient.UndropCollection, options,
		&veclogv1.UndropCollectionRequest{Name: name, Id: droppedID, TargetName: options.TargetName, RequestId: rand.Text()})
}

func pollRestore[Request any](ctx context.Context, c *Client, method unaryMethod[Request, *veclogv1.RestoreProgress], options RestoreOptions, request Request) (Collection, error) {
	// With one call ID, no poll can start a restore again that was canceled.
	ctx, err := c.beginCall(ctx)
	if err != nil {
		return Collection{}, err
	}
	for {
		progress, err := invokeMethod(ctx, c, method, request)
		if err != nil || progress.IsComplete {
			return decodeCollection(progress.GetCollection()), err
		}
		if options.OnProgress != nil {
			options.OnProgress(int(progress.CopiedShardCount), int(progress.Collection.GetShardCount()))
		}
	}
}

func decodeSnapshot(snapshot *veclogv1.Snapshot) Snapshot {
	decoded := Snapshot{
		Collection: snapshot.Collection, Name: snapshot.Name, Kind: snapshot.Kind, CreateTime: snapshot.CreateTime.AsTime(),
		SizeBytes: snapshot.SizeBytes, CollectionID: snapshot.CollectionId, ID: snapshot.Id,
	}
	if snapshot.ExpireTime != nil {
		decoded.ExpireTime = new(snapshot.ExpireTime.AsTime())
	}
	return decoded
}
