package flushnode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/completeness"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

const (
	// recordInterval is the least time between two periodic checkpoint records of a collection.
	recordInterval       = time.Second
	maxConcurrentSamples = 32
	recordOperation      = "record_checkpoints"
	// maxHeadsTimeout applies to the heads that a snapshot or a drop needs, which a slow link must only delay.
	maxHeadsTimeout = time.Minute
	// catalogID stands for the catalogs among the collections to clean up. No collection has this ID.
	catalogID = metastore.AnyCollectionID
)

// checkpointRecorder schedules the node's work on the bucket's completeness records.
type checkpointRecorder struct {
	node   *flushNode
	writer *completeness.Writer
	// writtenCollections holds the ID of each collection that got a record from this node since the last cleanup.
	writtenCollections sync.Map
	cleanupNeeded      wait.Signal
	// followers maps a collection ID to its *checkpointFollower.
	followers     sync.Map
	samplePermits *semaphore.Weighted
}

func newCheckpointRecorder(n *flushNode) *checkpointRecorder {
	r := &checkpointRecorder{node: n, cleanupNeeded: wait.NewSignal(), samplePermits: semaphore.NewWeighted(maxConcurrentSamples)}
	r.writer = completeness.NewWriter(n.environment.Store, n.runtime.Meta, func() { r.scheduleCleanup(catalogID) })
	return r
}

// RecordCheckpoints implements flushpb.FlushServer.
func (s *flushService) RecordCheckpoints(ctx context.Context, request *flushpb.RecordCheckpointsRequest) (*flushpb.RecordCheckpointsResponse, error) {
	if err := s.node.records.writeRecord(ctx, request.CollectionId, request.Checkpoints, request.CompleteUnixMs); err != nil {
		s.node.reportFailure(ctx, recordOperation, shard.FormatCollectionID(request.CollectionId), err)
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &flushpb.RecordCheckpointsResponse{}, nil
}

func (r *checkpointRecorder) writeRecord(ctx context.Context, collectionID uint64, checkpoints []uint64, completeUnixMillis int64) error {
	// A restore takes the record's time as that of the stored collections and aliases too.
	state, err := r.node.runtime.Catalog.Sync(ctx)
	if err != nil {
		return err
	}
	if schema := state.Collections[collectionID]; schema == nil || int(schema.ShardCount) != len(checkpoints) {
		return fmt.Errorf("the node's catalog has no collection %s with %d shards", shard.FormatCollectionID(collectionID), len(checkpoints))
	}
	defer r.scheduleCleanup(collectionID)
	defer r.detectLateWrites(state)
	if err := r.writeCurrentSettings(ctx, state, collectionID, state.SettingsRevisions[collectionID]); err != nil {
		return err
	}
	return r.writer.WriteRecord(ctx, state, collectionID, checkpoints, completeUnixMillis)
}

func (r *checkpointRecorder) scheduleCleanup(collectionID uint64) {
	r.writtenCollections.Store(collectionID, nil)
	r.cleanupNeeded.Notify()
}

// detectLateWrites follows writes that were based on readState, which may have stored objects of a collection after its deletion.
func (r *checkpointRecorder) detectLateWrites(readState *metastore.CatalogState) {
	if r.node.runtime.Catalog.GetState().CollectionsRevision != readState.CollectionsRevision {
		r.node.dropCleanupNeeded.Notify()
	}
}

// followAliases records each change of the aliases, until ctx ends.
func (r *checkpointRecorder) followAliases(ctx context.Context) {
	catalog := r.node.runtime.Catalog
	for {
		state, err := catalog.WaitUntil(ctx, r.writer.NeedsAliases)
		if err != nil || r.node.staggerSharedWrite(ctx, state) != nil {
			return
		}
		if r.node.retryOperation(ctx, "record_aliases", "", func(ctx context.Context) error { return r.writer.WriteAliases(ctx, catalog.GetState()) }) != nil {
			return
		}
	}
}

// writeCurrentSettings is completeness.Writer.WriteSettings, but continues with the current catalog if another writer has been faster.
// It fails if the store has a later setting than even that, as after a return to old meta disks.
func (r *checkpointRecorder) writeCurrentSettings(ctx context.Context, state *metastore.CatalogState, collectionID uint64, minRevision int64) error {
	for {
		writeErr := r.writer.WriteSettings(ctx, state, collectionID, minRevision)
		if !errors.Is(writeErr, bucket.ErrLaterSetting) {
			return writeErr
		}
		current, err := r.node.runtime.Catalog.Sync(ctx)
		if err != nil || current == state || current.Collections[collectionID] == nil {
			return cmp.Or(err, writeErr)
		}
		state = current
	}
}

// followSettings stores a collection's settings once, and again after each change, until ctx ends. It runs on the owner of shard 0.
func (r *checkpointRecorder) followSettings(ctx context.Context, schema *metapb.Collection) {
	catalog, id := r.node.runtime.Catalog, schema.Id
	for state, err := catalog.GetState(), error(nil); err == nil && state.Collections[id] != nil; {
		if r.node.retryOperation(ctx, "record_settings", schema.Name, func(ctx context.Context) error {
			return r.writeCurrentSettings(ctx, state, id, state.Revision)
		}) != nil {
			return
		}
		if follower, exists := r.followers.Load(id); exists {
			follower.(*checkpointFollower).updateNeeded.Notify()
		}
		stored := state
		state, err = catalog.WaitUntil(ctx, func(next *metastore.CatalogState) bool {
			// Below feature version 6, a removal leaves no revision.
			isRemoved := next.Schedules[id] == nil && stored.Schedules[id] != nil || next.TextIndexes[id] == nil && stored.TextIndexes[id] != nil
			return isRemoved || next.SettingsRevisions[id] > stored.Revision || next.FeatureVersion > stored.FeatureVersion
		})
	}
}

// checkpointFollower is the state of one call of followCheckpoints.
type checkpointFollower struct {
	tracker      *completeness.Tracker
	updateNeeded wait.Signal
}

func (f *checkpointFollower) raiseCheckpoint(shardIndex uint32, checkpoint uint64) {
	if f.tracker.RaiseCheckpoint(shardIndex, checkpoint) {
		f.updateNeeded.Notify()
	}
}

// watchManifests passes the commits to all followers through one watch, until ctx ends.
func (r *checkpointRecorder) watchManifests(ctx context.Context) {
	r.node.runtime.Meta.WatchManifests(ctx, func(id shard.ID, committed manifest.Manifest) {
		if follower, exists := r.followers.Load(id.Collection); exists {
			follower.(*checkpointFollower).raiseCheckpoint(id.Index, committed.Checkpoint)
		}
	})
}

// followCheckpoints records a collection's checkpoints once, and again whenever they rise or its settings change, until
// ctx ends. It runs on the owner of shard 0, and makes no request while the collection is idle.
func (r *checkpointRecorder) followCheckpoints(ctx context.Context, collection *ownedCollection) {
	select {
	case <-collection.schemaStored:
	case <-ctx.Done():
		return
	}
	runtime, schema := r.node.runtime, collection.schema
	tracker, updateNeeded := completeness.NewTracker(schema.ShardCount), wait.NewSignal()
	follower := &checkpointFollower{tracker, updateNeeded}
	r.followers.Store(schema.Id, follower)
	defer r.followers.CompareAndDelete(schema.Id, follower)
	collection.writers.Go(func() {
		// The only error is the end of ctx.
		_ = r.node.retryOperation(ctx, recordOperation, schema.Name, func(ctx context.Context) error {
			manifests, err := runtime.Meta.ListManifests(ctx, schema.Id)
			for shardIndex, committed := range manifests {
				follower.raiseCheckpoint(shardIndex, committed.Checkpoint)
			}
			return err
		})
	})
	var recordedCheckpoints []uint64
	var recordedMillis, recordedRevision int64
	for {
		if tracker.AdvanceTime(time.Now(), func() ([]uint64, error) { return r.sampleHeads(ctx, schema) }) != nil {
			updateNeeded.Notify()
		}
		checkpoints, millis := tracker.GetProgress()
		settingsRevision := completeness.GetRecordedRevision(runtime.Catalog.GetState(), schema.Id)
		if millis != recordedMillis || !slices.Equal(checkpoints, recordedCheckpoints) || settingsRevision > recordedRevision {
			recordedCheckpoints, recordedMillis, recordedRevision = checkpoints, millis, settingsRevision
			r.storeCheckpointRecord(ctx, schema, checkpoints, millis)
		}
		if wait.Sleep(ctx, recordInterval) != nil || updateNeeded.Wait(ctx) != nil {
			return
		}
	}
}

func (r *checkpointRecorder) storeCheckpointRecord(ctx context.Context, schema *metapb.Collection, checkpoints []uint64, completeUnixMillis int64) {
	// writeRecord reads this catalog or a later one.
	settingsRevision := completeness.GetRecordedRevision(r.node.runtime.Catalog.GetState(), schema.Id)
	err := r.node.retryOperation(ctx, recordOperation, schema.Name, func(ctx context.Context) error {
		return r.writeRecord(ctx, schema.Id, checkpoints, completeUnixMillis)
	})
	if err == nil {
		err = r.node.runtime.Meta.PutRecordedCheckpoints(ctx, schema.Id, &metapb.RecordedCheckpoints{Checkpoints: checkpoints, SettingsRevision: settingsRevision})
	}
	if err != nil {
		r.node.reportFailure(ctx, recordOperation, schema.Name, err)
	}
}

// sampleHeads is readHeads for the periodic records, which all collections repeat during an outage of the log.
func (r *checkpointRecorder) sampleHeads(ctx context.Context, schema *metapb.Collection) ([]uint64, error) {
	if err := r.samplePermits.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.samplePermits.Release(1)
	return r.readHeads(ctx, schema, recordInterval)
}

func (r *checkpointRecorder) readHeads(ctx context.Context, schema *metapb.Collection, timeout time.Duration) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	heads := make([]uint64, schema.ShardCount)
	request := logclient.HeadsRequest{OnHead: func(shardIndex uint32, head uint64) { heads[shardIndex] = head }}
	for index := range schema.ShardCount {
		request.Shards = append(request.Shards, index)
	}
	return heads, r.node.log.ReadHeads(ctx, schema, request)
}

// deleteSupersededRecords runs until ctx ends. As with segments, the grace period only avoids a retry by a slow reader.
func (r *checkpointRecorder) deleteSupersededRecords(ctx context.Context) {
	for r.cleanupNeeded.Wait(ctx) == nil {
		supersededKeys := r.supersedeRecords(ctx)
		if wait.Sleep(ctx, max(r.node.config.GarbageGracePeriod, recordInterval)) != nil {
			return
		}
		for collectionID, keys := range supersededKeys {
			for _, key := range keys {
				if !r.attemptCleanup(ctx, collectionID, func(ctx context.Context) error { return r.node.environment.Store.Delete(ctx, key) }) {
					break
				}
			}
		}
	}
}

// supersedeRecords returns the keys of the superseded records of writtenCollections, by collection ID.
func (r *checkpointRecorder) supersedeRecords(ctx context.Context) map[uint64][]string {
	state := r.node.runtime.Catalog.GetState()
	defer r.detectLateWrites(state)
	supersededKeys := map[uint64][]string{}
	for key := range r.writtenCollections.Range {
		r.writtenCollections.Delete(key)
		id := key.(uint64)
		r.attemptCleanup(ctx, id, func(ctx context.Context) (err error) {
			if id == catalogID {
				supersededKeys[id], err = r.writer.ListSupersededCatalogs(ctx)
			} else if schema := r.node.runtime.Catalog.GetState().Collections[id]; schema != nil {
				supersededKeys[id], err = r.writer.SupersedeRecords(ctx, schema)
			}
			return err
		})
	}
	return supersededKeys
}

// attemptCleanup reports whether operation succeeded. If not, the next cycle covers the collection again.
func (r *checkpointRecorder) attemptCleanup(ctx context.Context, collectionID uint64, operation func(context.Context) error) bool {
	err := runAttempt(ctx, 0, 0, operation)
	if err != nil {
		r.node.reportFailure(ctx, "delete_records", shard.FormatCollectionID(collectionID), err)
		r.scheduleCleanup(collectionID)
	}
	return err == nil
}

// unlistDroppedCollections must precede the deletion of the objects of a collection that state shows as dropped.
// A catalog that still listed the collection would make the bucket look incomplete.
func (r *checkpointRecorder) unlistDroppedCollections(ctx context.Context, state *metastore.CatalogState) error {
	if err := r.node.staggerSharedWrite(ctx, state); err != nil {
		return err
	}
	return r.writer.WriteCatalog(ctx, state)
}
