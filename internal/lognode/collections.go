package lognode

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/logstore"
	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/metastore"
	"github.com/gunnarsen-visual/veclog/internal/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/shard"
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
	// groups is indexed by group. Only a group's worker stores its element, which is nil without a replica.
	groups []atomic.Pointer[group]
	usage  byteUsage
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

// followCatalog opens, founds and deletes replicas as collections are created and dropped.
func (n *logNode) followCatalog() {
	// A stored replica stays closed until the catalog lists its collection; absence deletes nothing.
	unopened := map[logstore.GroupID]*logstore.Group{}
	for _, storage := range n.store.ListGroups() {
		unopened[storage.ID()] = storage
	}
	for {
		snapshot := n.runtime.Catalog.Snapshot()
		n.applyCatalog(snapshot, unopened)
		select {
		case <-snapshot.Changed():
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *logNode) applyCatalog(snapshot *metastore.Snapshot, unopened map[logstore.GroupID]*logstore.Group) {
	collections := maps.Clone(n.catalog.Load().collections)
	var added []*collection
	for id, schema := range snapshot.Collections {
		placement := snapshot.Placements[id]
		if len(placement.GetGroups()) != int(schema.LogGroupCount) {
			continue
		}
		if collections[id] == nil {
			collections[id] = &collection{schema: schema, groups: make([]atomic.Pointer[group], schema.LogGroupCount)}
			added = append(added, collections[id])
		}
		collections[id].placement.Store(placement)
	}
	for id := range collections {
		if snapshot.Dropped[id] {
			delete(collections, id)
			n.dropCollection(id)
		}
	}
	for id, storage := range unopened {
		if snapshot.Dropped[id.Collection] {
			delete(unopened, id)
			n.store.DeleteGroup(storage)
		}
	}
	n.catalog.Store(&catalogView{collections: collections, dropped: snapshot.Dropped})
	for _, c := range added {
		n.startCollection(c, unopened)
	}
}

func (n *logNode) startCollection(c *collection, unopened map[logstore.GroupID]*logstore.Group) {
	for index := range c.schema.LogGroupCount {
		id := logstore.GroupID{Collection: c.schema.Id, Index: index}
		storage, w := unopened[id], n.getWorker(id)
		delete(unopened, id)
		w.post(func() {
			if err := w.startGroup(c, id, storage); err != nil {
				n.abort(fmt.Errorf("open group %s: %w", formatGroupID(id), err))
			}
		})
	}
}

// startGroup opens a stored replica or, if storage is nil and this node is a founder, creates one.
func (w *worker) startGroup(c *collection, id logstore.GroupID, storage *logstore.Group) error {
	if storage == nil {
		initialNodes := c.placement.Load().Groups[id.Index].InitialNodes
		founderIndex := slices.Index(initialNodes, w.node.name)
		if founderIndex < 0 {
			return nil
		}
		snapshot, err := buildFoundingSnapshot(initialNodes)
		if err != nil {
			return err
		}
		if storage, err = w.node.store.CreateGroup(id, uint64(founderIndex+1), snapshot); err != nil {
			return err
		}
	}
	_, err := w.openGroup(c, storage)
	return err
}

func (n *logNode) dropCollection(id uint64) {
	n.checkpoints.removeCollection(id)
	n.postToGroups(func(g *group) {
		if g.id.Collection == id {
			g.close(logpb.Code_CODE_DROPPED)
			n.store.DeleteGroup(g.storage)
		}
	})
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

func (t *checkpointTable) observeManifest(id shard.ID, current manifest.Manifest) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checkpoints[id] = max(t.checkpoints[id], current.Checkpoint)
}

func (t *checkpointTable) removeCollection(collectionID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.checkpoints, func(id shard.ID, _ uint64) bool { return id.Collection == collectionID })
}
