package group

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// Catalog holds the collections that the metadata has placed, and their checkpoints. Calls of Apply must be serial.
// The other methods may be called from any goroutine.
type Catalog struct {
	host *Host
	view atomic.Pointer[catalogView]
	// unopened holds the stored replicas whose collection the catalog has not listed; absence deletes nothing.
	unopened    map[shard.GroupID]*logstore.Group
	random      *rand.Rand
	checkpoints checkpointTable
	// openingCount is the number of queued calls of Worker.startGroup.
	openingCount atomic.Int64
	openedCount  atomic.Uint64
	replicaCount atomic.Int64
}

func (t *Catalog) init(host *Host, random *rand.Rand) {
	t.host, t.random, t.unopened = host, random, map[shard.GroupID]*logstore.Group{}
	t.checkpoints.checkpoints = map[shard.ID]shardCheckpoint{}
	t.view.Store(&catalogView{collections: map[uint64]*Collection{}})
}

// catalogView is the immutable result of applying a catalog snapshot. Its parts change together, so a
// node that has reported a drop routes no later request or Raft message to the collection's replicas.
type catalogView struct {
	collections map[uint64]*Collection
	dropped     map[uint64]bool
}

// Collection locates this node's replicas of one collection. It is safe for concurrent use.
type Collection struct {
	schema    *metapb.Collection
	placement atomic.Pointer[metapb.Placement]
	// placementRevision is stored after placement, so a reader that loads it first gets a lower bound.
	placementRevision atomic.Int64
	// frozen is set by a recovery, and is never cleared.
	frozen atomic.Bool
	// groups is indexed by group. Only a group's worker stores its element, which is nil without a replica.
	groups []atomic.Pointer[Group]
	usage  ReplicaUsage
	// storedEntryCount is the sum of stateMachine.storedEntryCount.
	storedEntryCount atomic.Int64
	// headVersion increases after a change of a committedHead, and before another node can learn of the change.
	// It starts at a random positive value, so that no version of an earlier process is current.
	headVersion atomic.Uint64
	// branchID is random and not zero. writesBranches is set from feature version 6 on.
	branchID       uint32
	writesBranches atomic.Bool
	// keyIndexRefusal is the last insert refusal that a query node has reported, or nil.
	keyIndexRefusal atomic.Pointer[reportedRefusal]
	// outageTime is when a replica of this node last found that it refuses inserts or has no leader, or nil.
	outageTime atomic.Pointer[time.Time]
}

// GetSchema returns the collection's immutable settings.
func (c *Collection) GetSchema() *metapb.Collection { return c.schema }

// IsFrozen reports whether a recovery has frozen the collection.
func (c *Collection) IsFrozen() bool { return c.frozen.Load() }

// GetGroup returns nil if c is nil or the node holds no such replica.
func (c *Collection) GetGroup(index uint32) *Group {
	if c == nil || index >= c.schema.LogGroupCount {
		return nil
	}
	return c.groups[index].Load()
}

// GetGroupOfShard returns nil if c is nil or the node holds no replica of the shard.
func (c *Collection) GetGroupOfShard(shardIndex uint32) *Group {
	if c == nil || shardIndex >= c.schema.ShardCount {
		return nil
	}
	return c.GetGroup(shard.GetLogGroup(shardIndex, c.schema.LogGroupCount))
}

// GetCollection returns nil for a collection that is unknown, unplaced or dropped.
func (t *Catalog) GetCollection(id uint64) *Collection { return t.view.Load().collections[id] }

func (t *Catalog) explainMissingGroup(collectionID uint64) *failure {
	if t.view.Load().dropped[collectionID] {
		return failureDropped
	}
	return failureNotLeader
}

// ListGroups iterates over the open replicas. It may be called from any goroutine.
func (t *Catalog) ListGroups() iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		for _, c := range t.view.Load().collections {
			for index := range c.groups {
				if g := c.groups[index].Load(); g != nil && !yield(g) {
					return
				}
			}
		}
	}
}

// IsOpeningGroups reports whether ListGroups may still omit replicas of the applied catalog.
func (t *Catalog) IsOpeningGroups() bool { return t.openingCount.Load() > 0 }

// GetOpenedCount returns a number that increases after ListGroups has gained a replica.
func (t *Catalog) GetOpenedCount() uint64 { return t.openedCount.Load() }

// GetReplicaCount returns the number of open replicas.
func (t *Catalog) GetReplicaCount() int { return int(t.replicaCount.Load()) }

// ListCollectionIDs returns the placed collections and those with stored replicas. It must not run concurrently with Apply.
func (t *Catalog) ListCollectionIDs() []uint64 {
	ids := slices.Collect(maps.Keys(t.view.Load().collections))
	for id := range t.unopened {
		ids = append(ids, id.Collection)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// isMoveSource reports whether the group still counts on the node's replica, although the placement no longer assigns it.
func isMoveSource(placement *metapb.GroupPlacement, node string) bool {
	return slices.Contains(placement.Move.ListSources(), node) && !slices.Contains(placement.Nodes, node)
}

// ListMissingReplicas returns the placements that assign this node a replica, or move one away from it, that it does not hold.
func (t *Catalog) ListMissingReplicas() map[shard.GroupID]*metapb.GroupPlacement {
	missing, name := map[shard.GroupID]*metapb.GroupPlacement{}, t.host.config.Name
	for id, c := range t.view.Load().collections {
		for index, placement := range c.placement.Load().Groups {
			if c.groups[index].Load() == nil && (slices.Contains(placement.Nodes, name) || isMoveSource(placement, name)) {
				missing[shard.GroupID{Collection: id, Index: uint32(index)}] = placement
			}
		}
	}
	return missing
}

// Apply opens, creates and deletes replicas. A collection's start is queued on the workers before any
// message can be routed to it, and its deletion after messages no longer create replicas.
// It reports whether it has dropped a collection.
func (t *Catalog) Apply(state *metastore.CatalogState) (hasDropped bool) {
	collections := maps.Clone(t.view.Load().collections)
	for id, schema := range state.Collections {
		placement := state.Placements[id]
		if len(placement.GetGroups()) != int(schema.LogGroupCount) {
			continue
		}
		if collections[id] == nil {
			collections[id] = t.startCollection(schema, placement, state.Fenced[id])
		}
		if state.Fenced[id] {
			t.FreezeCollection(collections[id])
		}
		collections[id].writesBranches.Store(state.FeatureVersion >= feature.Version6)
		collections[id].placement.Store(placement)
		collections[id].placementRevision.Store(state.PlacementRevisions[id])
	}
	for id, storage := range t.unopened {
		if state.Dropped[id.Collection] {
			delete(t.unopened, id)
			t.host.store.DeleteGroup(storage)
		}
	}
	maps.DeleteFunc(collections, func(id uint64, _ *Collection) bool { return state.Dropped[id] })
	previous := t.view.Swap(&catalogView{collections: collections, dropped: state.Dropped})
	for id := range previous.collections {
		if state.Dropped[id] {
			t.checkpoints.removeCollection(id)
			hasDropped = true
			for _, w := range t.host.Workers {
				w.Post(func() { w.dropCollection(id) })
			}
		}
	}
	return hasDropped
}

func (t *Catalog) startCollection(schema *metapb.Collection, placement *metapb.Placement, isFrozen bool) *Collection {
	c := &Collection{schema: schema, groups: make([]atomic.Pointer[Group], schema.LogGroupCount)}
	c.placement.Store(placement)
	c.frozen.Store(isFrozen)
	c.headVersion.Store(1 + t.random.Uint64N(1<<63))
	c.branchID = 1 + uint32(c.headVersion.Load()%logentry.MaxBranchID)
	for index := range c.schema.LogGroupCount {
		id := shard.GroupID{Collection: c.schema.Id, Index: index}
		storage, w := t.unopened[id], t.host.GetWorker(id)
		delete(t.unopened, id)
		t.openingCount.Add(1)
		w.Post(func() {
			defer t.openingCount.Add(-1)
			if err := w.startGroup(c, id, storage); err != nil {
				t.host.environment.Abort(fmt.Errorf("open group %s: %w", id, err))
			}
		})
	}
	return c
}

// FreezeCollection stops the collection's replicas from changing. The catalog keeps them frozen across a restart.
func (t *Catalog) FreezeCollection(c *Collection) {
	c.frozen.Store(true)
	t.host.postToGroups(func(g *Group) {
		if g.collection == c {
			g.endLeadership()
		}
	})
}

// ObserveManifest lets the log of a shard be truncated through its checkpoint, unless current.IsLogUnverified is set.
func (t *Catalog) ObserveManifest(id shard.ID, current manifest.Manifest) {
	if t.checkpoints.advance(id, current) {
		if g := t.GetCollection(id.Collection).GetGroupOfShard(id.Index); g != nil {
			g.activate()
		}
	}
}

// shardCheckpoint is a flushed position. term is that of its entry or of an earlier checkpoint's, or 0.
// truncationLimit is the highest such position through which the segments are known to have the log's rows.
type shardCheckpoint struct{ position, term, truncationLimit uint64 }

// checkpointTable holds the highest checkpoint seen for each shard.
type checkpointTable struct {
	mutex       sync.Mutex
	checkpoints map[shard.ID]shardCheckpoint
}

func (t *checkpointTable) get(id shard.ID) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkpoints[id].position
}

func (t *checkpointTable) getTerm(id shard.ID) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkpoints[id].term
}

func (t *checkpointTable) getTruncationLimit(id shard.ID) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkpoints[id].truncationLimit
}

// advance reports whether the shard's position or truncation limit has increased.
func (t *checkpointTable) advance(id shard.ID, current manifest.Manifest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.checkpoints[id]
	next := previous
	if current.Checkpoint > previous.position {
		next.position, next.term = current.Checkpoint, max(current.CheckpointEntry.Term, previous.term)
	}
	if !current.IsLogUnverified {
		next.truncationLimit = max(previous.truncationLimit, current.Checkpoint)
	}
	if next == previous {
		return false
	}
	t.checkpoints[id] = next
	return true
}

func (t *checkpointTable) removeCollection(collectionID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.checkpoints, func(id shard.ID, _ shardCheckpoint) bool { return id.Collection == collectionID })
}
