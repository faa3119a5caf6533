package querynode

import (
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// unloadDelay is how long a shard that has moved away still serves gateways with an older placement.
const unloadDelay = 2 * time.Second

// assignment is the immutable set of shards that the node holds, by collection ID.
type assignment map[uint64]*assignedCollection

type assignedCollection struct {
	schema *metapb.Collection
	// space, with its center tracker, indexes and readers last for as long as the node holds any shard of the collection.
	space   vector.Space
	indexes *collectionIndexSet
	readers *epoch.Readers
	// shardIndexes lists the shards that the node holds, in ascending order.
	shardIndexes []uint32
	// loaders is indexed by shard, and nil for a shard of other nodes.
	loaders []*shardLoader
	// isServing is indexed by shard, and true while the node is in query_nodes.
	isServing []bool
}

// getLoader returns nil unless the node holds the shard. The receiver may be nil.
func (c *assignedCollection) getLoader(shardIndex uint32) *shardLoader {
	if c == nil || shardIndex >= uint32(len(c.loaders)) {
		return nil
	}
	return c.loaders[shardIndex]
}

func (a assignment) getLoader(id shard.ID) *shardLoader { return a[id.Collection].getLoader(id.Index) }

func (a assignment) iterateLoaders() iter.Seq[*shardLoader] {
	return func(yield func(*shardLoader) bool) {
		for _, collection := range a {
			for _, shardIndex := range collection.shardIndexes {
				if !yield(collection.loaders[shardIndex]) {
					return
				}
			}
		}
	}
}

func (n *queryNode) getAssignment() assignment { return *n.assignment.Load() }

// followPlacement applies each catalog state until ctx ends, and then unloads every shard.
func (n *queryNode) followPlacement(ctx context.Context, catalog *metastore.Catalog) {
	defer n.applyAssignment(ctx, assignment{})
	for ctx.Err() == nil {
		state := catalog.GetState()
		n.placementChangeStart.Store(new(time.Now()))
		n.applyAssignment(ctx, n.buildAssignment(ctx, state, time.Now()))
		n.removeUnassignedCacheFiles()
		n.placementChangeStart.Store(nil)
		select {
		case <-state.Changed():
		case <-n.getAssignment().startUnloadTimer():
		case <-ctx.Done():
		}
	}
}

// startUnloadTimer returns nil unless a shard is waiting to be unloaded.
func (a assignment) startUnloadTimer() <-chan time.Time {
	for loader := range a.iterateLoaders() {
		if !loader.unloadTime.IsZero() {
			return time.After(time.Until(loader.unloadTime))
		}
	}
	return nil
}

func (n *queryNode) buildAssignment(ctx context.Context, state *metastore.CatalogState, now time.Time) assignment {
	next := assignment{}
	n.termIndexes.ObserveNodes(state.Nodes)
	for collectionID, schema := range state.Collections {
		if collection := n.assignShards(ctx, schema, state, now); len(collection.shardIndexes) > 0 {
			role := liveindex.Role{IsLeader: n.isIndexLeader(state, collectionID), LiveMirrors: n.listLiveMirrors(state, collection)}
			if role.IsLeader {
				role.SetShardCount = countSetShards(state.Placements[collectionID].GetShards(), n.name)
				role.HasOlderNodes = state.FeatureVersion < feature.Version5
			}
			collection.indexes.vectors.SetMetadata(state.Indexes[collectionID], role)
			collection.indexes.terms.SetMetadata(state.Indexes[collectionID])
			collection.indexes.terms.SetTextIndex(state.TextIndexes[collectionID], state.GetAnalyzerVersion())
			collection.indexes.textIndex.Store(state.TextIndexes[collectionID])
			next[collectionID] = collection
		}
	}
	return next
}

// isIndexLeader is true on the first live replica of the collection's first shard.
func (n *queryNode) isIndexLeader(state *metastore.CatalogState, collectionID uint64) bool {
	replicas := state.Placements[collectionID].GetShards()[0].QueryNodes
	index := slices.IndexFunc(replicas, func(name string) bool { return state.LiveNodes[name] || name == n.name })
	return index >= 0 && replicas[index] == n.name
}

// countSetShards returns the most shards that have the same replicas, among those that nodeName serves. It returns no more than the
// mean size of such a set, so that the result hardly depends on nodeName. It is 0 while shards move, which fragments the sets.
func countSetShards(placements []*metapb.ShardPlacement, nodeName string) (shardCount int) {
	countsByReplicas := map[string]int{}
	for _, placement := range placements {
		if placement.QueryMove != nil {
			return 0
		}
		key := strings.Join(slices.Sorted(slices.Values(placement.QueryNodes)), "\x00")
		if countsByReplicas[key]++; slices.Contains(placement.QueryNodes, nodeName) {
			shardCount = max(shardCount, countsByReplicas[key])
		}
	}
	return min(shardCount, len(placements)/len(countsByReplicas))
}

func (n *queryNode) listLiveMirrors(state *metastore.CatalogState, collection *assignedCollection) (names []string) {
	placements := state.Placements[collection.schema.Id].GetShards()
	for _, shardIndex := range collection.shardIndexes {
		for _, name := range placements[shardIndex].QueryNodes {
			if name != n.name && !slices.Contains(names, name) && state.LiveNodes[name] {
				names = append(names, name)
			}
		}
	}
	return names
}

func (n *queryNode) selectLoadKind(state *metastore.CatalogState, placement *metapb.ShardPlacement) diskcache.LoadKind {
	switch {
	case slices.Contains(placement.QueryNodes, n.name):
		return diskcache.OwnLoad
	case slices.ContainsFunc(placement.QueryNodes, func(name string) bool { return state.LiveNodes[name] }):
		return diskcache.MoveLoad
	default:
		return diskcache.EmergencyLoad
	}
}

// assignShards reuses the loaders of shards that the node already holds.
func (n *queryNode) assignShards(ctx context.Context, schema *metapb.Collection, state *metastore.CatalogState, now time.Time) *assignedCollection {
	current, placements := n.getAssignment()[schema.Id], state.Placements[schema.Id].GetShards()
	next := &assignedCollection{schema: schema, loaders: make([]*shardLoader, len(placements)), isServing: make([]bool, len(placements))}
	if current != nil {
		next.space, next.indexes, next.readers = current.space, current.indexes, current.readers
	} else {
		next.space, next.readers = newSpace(schema), &epoch.Readers{}
	}
	for index, placement := range placements {
		shardIndex := uint32(index)
		loader := current.getLoader(shardIndex)
		next.isServing[shardIndex] = slices.Contains(placement.QueryNodes, n.name)
		switch isPlaced := next.isServing[shardIndex] || slices.Contains(placement.LoadingQueryNodes, n.name); {
		case isPlaced && loader == nil:
			if next.indexes == nil {
				next.indexes = n.startIndexes(ctx, schema, next.space, state)
			}
			loader = newShardLoader(n.dependencies, next, shardIndex)
		case isPlaced:
			loader.unloadTime = time.Time{}
		case loader != nil && loader.unloadTime.IsZero():
			loader.unloadTime = now.Add(unloadDelay)
		case loader == nil || !now.Before(loader.unloadTime):
			continue
		}
		loader.loadKind.Store(int32(n.selectLoadKind(state, placement)))
		loader.observeIndex(state.Indexes[schema.Id])
		next.loaders[shardIndex] = loader
		next.shardIndexes = append(next.shardIndexes, shardIndex)
	}
	return next
}

// applyAssignment publishes next before it starts new loaders. A loader therefore learns of every
// manifest, either from its first read or from the watch.
func (n *queryNode) applyAssignment(ctx context.Context, next assignment) {
	previous := *n.assignment.Swap(&next)
	var shardCount int64
	for _, collection := range next {
		shardCount += int64(len(collection.shardIndexes))
	}
	n.memory.shardCount.Store(shardCount)
	for loader := range next.iterateLoaders() {
		if previous.getLoader(loader.shard.id) == nil {
			loader.start(ctx)
		}
	}
	for loader := range previous.iterateLoaders() {
		if next.getLoader(loader.shard.id) == nil {
			loader.cancel()
			<-loader.done
		}
	}
	for collectionID, collection := range previous {
		if next[collectionID] == nil {
			for _, index := range collection.indexes.all {
				index.Stop()
			}
		}
	}
}

func (n *queryNode) removeUnassignedCacheFiles() {
	var shardIDs []shard.ID
	for loader := range n.getAssignment().iterateLoaders() {
		shardIDs = append(shardIDs, loader.shard.id)
	}
	if err := n.cache.RetainShards(shardIDs); err != nil {
		n.logger.Warn("cache cleanup failed", "error", err)
	}
}
