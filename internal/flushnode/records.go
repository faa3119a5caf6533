package flushnode

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/completeness"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

const (
	// recordInterval is the least time between two periodic checkpoint records of a collection.
	recordInterval  = time.Second
	recordOperation = "record_checkpoints"
	// catalogID stands for the catalogs among the collections to clean up. No collection has this ID.
	catalogID = metastore.AnyCollectionID
)

// recordKeeper schedules the node's work on the bucket's completeness records.
type recordKeeper struct {
	node   *flushNode
	writer *completeness.Writer
	// writtenCollections holds the ID of each collection that got a record from this node since the last cleanup.
	writtenCollections sync.Map
	cleanupNeeded      wait.Signal
}

func newRecordKeeper(n *flushNode) *recordKeeper {
	k := &recordKeeper{node: n, cleanupNeeded: wait.NewSignal()}
	k.writer = completeness.NewWriter(n.environment.Store, n.runtime.Meta, func() { k.scheduleCleanup(catalogID) })
	return k
}

// RecordCheckpoints implements flushpb.FlushServer.
func (s *flushService) RecordCheckpoints(ctx context.Context, request *flushpb.RecordCheckpointsRequest) (*flushpb.RecordCheckpointsResponse, error) {
	if err := s.node.records.writeRecord(ctx, request.CollectionId, request.Checkpoints, request.CompleteUnixMs); err != nil {
		s.node.reportFailure(ctx, recordOperation, shard.FormatCollectionID(request.CollectionId), err)
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &flushpb.RecordCheckpointsResponse{}, nil
}

func (k *recordKeeper) writeRecord(ctx context.Context, collectionID uint64, checkpoints []uint64, completeUnixMillis int64) error {
	snapshot := k.node.runtime.Catalog.Snapshot()
	if schema := snapshot.Collections[collectionID]; schema == nil || int(schema.ShardCount) != len(checkpoints) || snapshot.FeatureVersion < feature.Version2 {
		return fmt.Errorf("the node's catalog, at feature version %d, has no collection %s with %d shards",
			snapshot.FeatureVersion, shard.FormatCollectionID(collectionID), len(checkpoints))
	}
	defer k.scheduleCleanup(collectionID)
	defer k.detectLateWrites(snapshot)
	return k.writer.WriteRecord(ctx, snapshot, collectionID, checkpoints, completeUnixMillis)
}

func (k *recordKeeper) scheduleCleanup(collectionID uint64) {
	k.writtenCollections.Store(collectionID, nil)
	k.cleanupNeeded.Notify()
}

// detectLateWrites follows writes that were based on basis, which may have stored objects of a collection after its deletion.
func (k *recordKeeper) detectLateWrites(basis *metastore.Snapshot) {
	if k.node.runtime.Catalog.Snapshot().CollectionsRevision != basis.CollectionsRevision {
		k.node.dropCleanupNeeded.Notify()
	}
}

// followAliases records each change of the aliases, until ctx ends.
func (k *recordKeeper) followAliases(ctx context.Context) {
	catalog := k.node.runtime.Catalog
	for {
		snapshot, err := catalog.WaitUntil(ctx, k.writer.NeedsAliases)
		if err != nil || k.node.staggerSharedWrite(ctx, snapshot) != nil {
			return
		}
		if k.node.retryOperation(ctx, "record_aliases", "", func(ctx context.Context) error { return k.writer.WriteAliases(ctx, catalog.Snapshot()) }) != nil {
			return
		}
	}
}

// followCheckpoints records a collection's checkpoints once, and again whenever they rise, until ctx ends. It runs on the
// owner of shard 0, and makes no request while the collection is idle.
func (k *recordKeeper) followCheckpoints(ctx context.Context, collection *ownedCollection) {
	select {
	case <-collection.schemaStored:
	case <-ctx.Done():
		return
	}
	runtime, schema := k.node.runtime, collection.schema
	if _, err := runtime.Catalog.WaitUntil(ctx, func(snapshot *metastore.Snapshot) bool { return snapshot.FeatureVersion >= feature.Version2 }); err != nil {
		return
	}
	tracker, updateNeeded := completeness.NewTracker(schema.ShardCount), wait.NewSignal()
	collection.writers.Go(func() {
		runtime.Meta.WatchCollectionManifests(ctx, schema.Id, func(id shard.ID, committed manifest.Manifest) {
			if tracker.RaiseCheckpoint(id.Index, committed.Checkpoint) {
				updateNeeded.Notify()
			}
		})
	})
	var recordedCheckpoints []uint64
	var recordedMillis int64
	for {
		if tracker.AdvanceTime(time.Now(), func() ([]uint64, error) { return k.readHeads(ctx, schema) }) != nil {
			updateNeeded.Notify()
		}
		if checkpoints, millis := tracker.GetProgress(); millis != recordedMillis || !slices.Equal(checkpoints, recordedCheckpoints) {
			recordedCheckpoints, recordedMillis = checkpoints, millis
			k.storeCheckpointRecord(ctx, schema, checkpoints, millis)
		}
		if wait.Sleep(ctx, recordInterval) != nil || updateNeeded.Wait(ctx) != nil {
			return
		}
	}
}

func (k *recordKeeper) storeCheckpointRecord(ctx context.Context, schema *metapb.Collection, checkpoints []uint64, completeUnixMillis int64) {
	err := k.node.retryOperation(ctx, recordOperation, schema.Name, func(ctx context.Context) error {
		return k.writeRecord(ctx, schema.Id, checkpoints, completeUnixMillis)
	})
	if err == nil {
		err = k.node.runtime.Meta.PutRecordedCheckpoints(ctx, schema.Id, checkpoints)
	}
	if err != nil {
		k.node.reportFailure(ctx, recordOperation, schema.Name, err)
	}
}

func (k *recordKeeper) readHeads(ctx context.Context, schema *metapb.Collection) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, recordInterval)
	defer cancel()
	heads := make([]uint64, schema.ShardCount)
	request := logclient.HeadsRequest{OnHead: func(shardIndex uint32, head uint64) { heads[shardIndex] = head }}
	for index := range schema.ShardCount {
		request.Shards = append(request.Shards, index)
	}
	return heads, k.node.log.ReadHeads(ctx, schema, request)
}

// deleteSupersededRecords runs until ctx ends. As with segments, the grace period only avoids a retry by a slow reader.
func (k *recordKeeper) deleteSupersededRecords(ctx context.Context) {
	for k.cleanupNeeded.Wait(ctx) == nil {
		supersededKeys := k.supersedeRecords(ctx)
		if wait.Sleep(ctx, max(k.node.config.GarbageGracePeriod, recordInterval)) != nil {
			return
		}
		for collectionID, keys := range supersededKeys {
			for _, key := range keys {
				if !k.attemptCleanup(ctx, collectionID, func(ctx context.Context) error { return k.node.environment.Store.Delete(ctx, key) }) {
					break
				}
			}
		}
	}
}

// supersedeRecords returns the keys of the superseded records of writtenCollections, by collection ID.
func (k *recordKeeper) supersedeRecords(ctx context.Context) map[uint64][]string {
	snapshot := k.node.runtime.Catalog.Snapshot()
	defer k.detectLateWrites(snapshot)
	supersededKeys := map[uint64][]string{}
	for key := range k.writtenCollections.Range {
		k.writtenCollections.Delete(key)
		id := key.(uint64)
		k.attemptCleanup(ctx, id, func(ctx context.Context) (err error) {
			if id == catalogID {
				supersededKeys[id], err = k.writer.ListSupersededCatalogs(ctx)
			} else if schema := k.node.runtime.Catalog.Snapshot().Collections[id]; schema != nil {
				supersededKeys[id], err = k.writer.SupersedeRecords(ctx, schema)
			}
			return err
		})
	}
	return supersededKeys
}

// attemptCleanup reports whether operation succeeded. If not, the next cycle covers the collection again.
func (k *recordKeeper) attemptCleanup(ctx context.Context, collectionID uint64, operation func(context.Context) error) bool {
	err := runAttempt(ctx, 0, 0, operation)
	if err != nil {
		k.node.reportFailure(ctx, "delete_records", shard.FormatCollectionID(collectionID), err)
		k.scheduleCleanup(collectionID)
	}
	return err == nil
}

// unlistDroppedCollections must precede the deletion of the objects of a collection that snapshot shows as dropped.
// A catalog that still listed the collection would make the bucket look incomplete.
func (k *recordKeeper) unlistDroppedCollections(ctx context.Context, snapshot *metastore.Snapshot) error {
	if snapshot.FeatureVersion < feature.Version2 {
		return nil
	}
	if err := k.node.staggerSharedWrite(ctx, snapshot); err != nil {
		return err
	}
	return k.writer.WriteCatalog(ctx, snapshot)
}
