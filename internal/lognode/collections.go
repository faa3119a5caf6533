package lognode

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// catalogView is the immutable result of applying a catalog snapshot. Its two parts change together, so a
// node that has reported a drop routes no later request or Raft message to the collection's replicas.
type catalogView struct {
	collections map[uint64]*collection
	dropped     map[uint64]bool
}

// collection locates this node's replicas of one collection. It is safe for concurrent use.
type collection struct {
	schema    *metapb.Collection
	placement atomic.Pointer[metapb.Placement]
	// frozen is set by a recovery, and is never cleared.
	frozen atomic.Bool
	// groups is indexed by group. Only a group's worker stores its element, which is nil without a replica.
	groups []atomic.Pointer[group]
	usage  replicaUsage
	// headVersion increases after a change of a committedHead, and before another node can learn of the change.
	// It starts at a random positive value, so that no version of an earlier process is current.
	headVersion atomic.Uint64
	// indexRefusal is the last insert refusal that a query node has reported, or nil.
	indexRefusal atomic.Pointer[reportedRefusal]
}

// getCollection returns nil for a collection that is unknown, unplaced or dropped.
func (n *logNode) getCollection(id uint64) *collection { return n.catalog.Load().collections[id] }

// getGroup returns nil if c is nil or the node holds no such replica.
func (c *collection) getGroup(index uint32) *group {
	if c == nil || index >= c.schema.LogGroupCount {
		return nil
	}
	return c.groups[index].Load()
}

// getGroupOfShard returns nil if c is nil or the node holds no replica of the shard.
func (c *collection) getGroupOfShard(shardIndex uint32) *group {
	if c == nil || shardIndex >= c.schema.ShardCount {
		return nil
	}
	return c.getGroup(shard.GetLogGroup(shardIndex, c.schema.LogGroupCount))
}

func (g *group) getPlacement() *metapb.GroupPlacement {
	return g.collection.placement.Load().Groups[g.id.Index]
}

func (n *logNode) explainMissingGroup(collectionID uint64) *failure {
	if n.catalog.Load().dropped[collectionID] {
		return failureDropped
	}
	return failureNotLeader
}

// listGroups iterates over the open replicas. It may be called from any goroutine.
func (n *logNode) listGroups() iter.Seq[*group] {
	return func(yield func(*group) bool) {
		for _, c := range n.catalog.Load().collections {
			for index := range c.groups {
				if g := c.groups[index].Load(); g != nil && !yield(g) {
					return
				}
			}
		}
	}
}

// followCatalog applies every catalog snapshot after the given one.
func (n *logNode) followCatalog(snapshot *metastore.Snapshot) {
	for {
		select {
		case <-snapshot.Changed():
		case <-n.ctx.Done():
			return
		}
		snapshot = n.runtime.Catalog.Snapshot()
		n.applyCatalog(snapshot)
	}
}

// applyCatalog opens, founds and deletes replicas. A collection's start is queued on the workers before any
// message can be routed to it, and its deletion after messages have ceased to create replicas.
func (n *logNode) applyCatalog(snapshot *metastore.Snapshot) {
	collections := maps.Clone(n.catalog.Load().collections)
	for id, schema := range snapshot.Collections {
		placement := snapshot.Placements[id]
		if len(placement.GetGroups()) != int(schema.LogGroupCount) {
			continue
		}
		if collections[id] == nil {
			collections[id] = n.startCollection(schema, placement, snapshot.Frozen[id])
		}
		if snapshot.Frozen[id] {
			n.freezeCollection(collections[id])
		}
		collections[id].placement.Store(placement)
	}
	for id, storage := range n.unopened {
		if snapshot.Dropped[id.Collection] {
			delete(n.unopened, id)
			n.store.DeleteGroup(storage)
		}
	}
	maps.DeleteFunc(collections, func(id uint64, _ *collection) bool { return snapshot.Dropped[id] })
	previous := n.catalog.Swap(&catalogView{collections: collections, dropped: snapshot.Dropped})
	for id := range previous.collections {
		if snapshot.Dropped[id] {
			n.checkpoints.removeCollection(id)
			n.quarantines.replicas.Store(nil)
			for _, w := range n.workers {
				w.post(func() { w.dropCollection(id) })
			}
		}
	}
}

func (n *logNode) startCollection(schema *metapb.Collection, placement *metapb.Placement, isFrozen bool) *collection {
	c := &collection{schema: schema, groups: make([]atomic.Pointer[group], schema.LogGroupCount)}
	c.placement.Store(placement)
	c.frozen.Store(isFrozen)
	c.headVersion.Store(1 + rand.Uint64N(1<<63))
	for index := range c.schema.LogGroupCount {
		id := logstore.GroupID{Collection: c.schema.Id, Index: index}
		storage, w := n.unopened[id], n.getWorker(id)
		delete(n.unopened, id)
		w.post(func() {
			if err := w.startGroup(c, id, storage); err != nil {
				n.abort(fmt.Errorf("open group %s: %w", formatGroupID(id), err))
			}
		})
	}
	return c
}

// checkpointTable holds the highest checkpoint seen for each shard.
type checkpointTable struct {
	mutex       sync.Mutex
	checkpoints map[shard.ID]uint64
}

func (t *checkpointTable) get(id shard.ID) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkpoints[id]
}

// advance reports whether checkpoint is new.
func (t *checkpointTable) advance(id shard.ID, checkpoint uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isNew := checkpoint > t.checkpoints[id]
	if isNew {
		t.checkpoints[id] = checkpoint
	}
	return isNew
}

func (n *logNode) observeManifest(id shard.ID, current manifest.Manifest) {
	if n.checkpoints.advance(id, current.Checkpoint) {
		if g := n.getCollection(id.Collection).getGroupOfShard(id.Index); g != nil {
			g.activate()
		}
	}
}

func (t *checkpointTable) removeCollection(collectionID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.checkpoints, func(id shard.ID, _ uint64) bool { return id.Collection == collectionID })
}
