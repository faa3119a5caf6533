package flushnode

import (
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/indexer"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

const sharedWriteStagger = 150 * time.Millisecond

// followPlacement runs one worker for each shard that is assigned to this node, until ctx ends.
func (n *flushNode) followPlacement(ctx context.Context) {
	waitForElections(ctx, n.runtime.Catalog.GetState(), n.log.GetLeadership)
	collections := map[uint64]*ownedCollection{}
	droppedCount := 0
	var retentions map[uint64]time.Duration
	for {
		state := n.runtime.Catalog.GetState()
		if !maps.Equal(retentions, state.ChangedTombstoneRetentions) {
			retentions = state.ChangedTombstoneRetentions
			for _, worker := range n.listWorkers() {
				worker.pollNeeded.Notify()
			}
		}
		if len(state.Dropped) != droppedCount {
			droppedCount = len(state.Dropped)
			n.dropCleanupNeeded.Notify()
		}
		n.reconcileCollections(ctx, state, collections)
		n.reconcileWorkers(ctx, state, collections)
		select {
		case <-state.Changed():
		case <-ctx.Done():
			for _, collection := range collections {
				collection.writers.Wait()
			}
			return
		}
	}
}

// ownedCollection is the state that the workers of one collection share.
type ownedCollection struct {
	schema *metapb.Collection
	index  *indexer.Collection
	// schemaStored is closed once the bucket holds the schema. No segment is written before.
	schemaStored chan struct{}
	cancel       context.CancelFunc
	// writers counts the goroutines that may create objects of the collection.
	writers sync.WaitGroup
}

func (n *flushNode) reconcileCollections(ctx context.Context, state *metastore.CatalogState, collections map[uint64]*ownedCollection) {
	for id, schema := range state.Collections {
		if collections[id] == nil {
			collections[id] = n.openCollection(ctx, schema, state)
		}
	}
	for id, collection := range collections {
		if state.Collections[id] == nil {
			collection.cancel()
			delete(collections, id)
			n.goroutines.Go(func() {
				collection.writers.Wait()
				n.dropCleanupNeeded.Notify()
			})
		}
	}
}

func (n *flushNode) openCollection(ctx context.Context, schema *metapb.Collection, state *metastore.CatalogState) *ownedCollection {
	ctx, cancel := context.WithCancel(ctx)
	collection := &ownedCollection{schema: schema, index: n.indexer.NewCollection(schema), schemaStored: make(chan struct{}), cancel: cancel}
	collection.writers.Go(func() {
		if n.staggerSharedWrite(ctx, state) != nil {
			return
		}
		err := n.retryOperation(ctx, string(writeSchemaKind), schema.Name, func(ctx context.Context) error {
			err := bucket.WriteSchema(ctx, n.environment.Store, schema, state.GetLastLiveRevision(schema.Id))
			n.shardHealth.recordResult(time.Now(), shard.ID{Collection: schema.Id}, writeSchemaKind, err)
			return err
		})
		if err == nil {
			close(collection.schemaStored)
			collection.index.Run(ctx)
		}
	})
	return collection
}

// staggerSharedWrite precedes the creation of an object that all flush nodes write, so that the first live one stores it
// before the others look for it. A store can take seconds to settle concurrent conditional writes of one key (journal/scale-out.md).
func (n *flushNode) staggerSharedWrite(ctx context.Context, state *metastore.CatalogState) error {
	var rank uint
	for name, registration := range state.Nodes {
		if registration.Role == metapb.RoleFlush && state.LiveNodes[name] && name < n.runtime.Name {
			rank++
		}
	}
	return wait.Sleep(ctx, time.Duration(bits.Len(rank))*sharedWriteStagger)
}

func (n *flushNode) reconcileWorkers(ctx context.Context, state *metastore.CatalogState, collections map[uint64]*ownedCollection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for id, worker := range n.workers {
		if !n.isAssigned(state, id) {
			// A successor need not wait for this worker to end, because it takes a new epoch.
			worker.cancel()
			delete(n.workers, id)
		}
	}
	for collectionID, collection := range collections {
		for index := range collection.schema.ShardCount {
			if id := (shard.ID{Collection: collectionID, Index: index}); n.isAssigned(state, id) && n.workers[id] == nil {
				n.workers[id] = n.startWorker(ctx, collection, id)
			}
		}
	}
	n.budget.setShardCount(len(n.workers))
}

// isAssigned is false while another process is registered under this node's name. The two would fence each other without end.
func (n *flushNode) isAssigned(state *metastore.CatalogState, id shard.ID) bool {
	shards := state.Placements[id.Collection].GetShards()
	return int(id.Index) < len(shards) && shards[id.Index].FlushNode == n.runtime.Name &&
		state.Nodes[n.runtime.Name].GetAddress() == n.runtime.AdvertiseAddress
}

func (n *flushNode) findWorker(id shard.ID) *shardWorker {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.workers[id]
}

func (n *flushNode) listWorkers() []*shardWorker {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Collect(maps.Values(n.workers))
}
