package querynode

import (
	"context"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// ShardIndex is the part of an index that follows one shard replica. An index is derived data that names rows by position,
// and a view decides which of those are live. Handoffs, spills and compactions keep positions, so an index is not told of them.
//
// Invariant: an index has every row of a view before a search can load that view, or else it knows that it does not cover
// the view. BeginRecord therefore precedes the replica's own application of a record. In the other order:
//
//  1. The replica applies the row at position 7, and publishes its view.
//  2. A search that requires position 7 loads that view, and reads the index, which lacks the row.
//  3. The response omits the row, although it reports position 7.
//
// No method returns an error, because a failure of an index must cost only time. Searches then get outcomeIndexMissing.
type ShardIndex interface {
	// BeginRecord adds the rows of committed, which the replica is about to apply. EndRecord follows once it has done so or has
	// failed. Between the two calls the replica lacks the record, so a background build must not start from its view. After a
	// failure or a late delivery, the same positions can arrive again.
	BeginRecord(firstPosition uint64, committed record.Record)
	EndRecord()
	// AddRebuiltRows adds the rows of view that the index lacks. view belongs to a replica that has been loaded from
	// segments, and that is attached to the shard after the call. The shard answers no read meanwhile.
	AddRebuiltRows(ctx context.Context, view *replica.View)
	// Reset discards the shard's entries, because its replica has been discarded. Close is Reset for a shard that leaves the node.
	Reset()
	Close()
}

// CollectionIndex is the part of an index that the node's shards of one collection share. An index spans those shards, so that
// a search reads one structure instead of one for each shard. Its memory is therefore counted here.
type CollectionIndex interface {
	// WaitUntilStarted returns once a shard that is loaded afterwards would be added to the index.
	WaitUntilStarted(ctx context.Context) error
	// GetMemoryUse returns the bytes that the index needs to serve, and the additional bytes that a rebuild would take.
	GetMemoryUse() (servingByteCount, rebuildByteCount int64)
	// IsBuilding reports whether the index's present use of cores and memory is temporary.
	IsBuilding() bool
	// Stop frees the index. All its shards have been closed.
	Stop()
}

// collectionIndexSet holds the indexes of a collection. This file is the only place that creates them. Their life cycle goes
// through the interfaces, and a typed field serves what is particular to one index, such as its searches.
type collectionIndexSet struct {
	all     []CollectionIndex
	vectors *liveindex.Collection
	terms   *termindex.Collection
	// fullPassSlot has an element while a read evaluates a filter that the indexes do not serve.
	fullPassSlot chan struct{}
	// textIndex is that of the catalog, or nil.
	textIndex atomic.Pointer[metapb.TextIndex]
}

// shardIndexSet is collectionIndexSet for one shard.
type shardIndexSet struct {
	all     []ShardIndex
	vectors *liveindex.Shard
}

func (n *queryNode) startIndexes(ctx context.Context, schema *metapb.Collection, space vector.Space, state *metastore.CatalogState) *collectionIndexSet {
	vectors := n.vectorIndexes.StartCollection(ctx, schema, space, state.Indexes[schema.Id])
	terms := n.termIndexes.StartCollection(ctx, schema, n.cache.GetTermDirectory(schema.Id), state.Indexes[schema.Id])
	vectors.SetTerms(terms)
	return &collectionIndexSet{all: []CollectionIndex{vectors, terms}, vectors: vectors, terms: terms, fullPassSlot: make(chan struct{}, 1)}
}

// addShard takes the function with which background builds read the shard's replica. It fails while the shard has none.
func (c *collectionIndexSet) addShard(shardIndex uint32, acquireView func() (replica.View, bool)) shardIndexSet {
	vectors := c.vectors.AddShard(shardIndex, acquireView)
	return shardIndexSet{all: []ShardIndex{vectors, c.terms.AddShard(shardIndex, acquireView)}, vectors: vectors}
}

// estimatePeakIndexByteCount returns the memory of all indexes during the largest rebuild.
func (a assignment) estimatePeakIndexByteCount() int64 {
	var totalByteCount, maxRebuildByteCount int64
	for _, collection := range a {
		for _, index := range collection.indexes.all {
			servingByteCount, rebuildByteCount := index.GetMemoryUse()
			totalByteCount, maxRebuildByteCount = totalByteCount+servingByteCount, max(maxRebuildByteCount, rebuildByteCount)
		}
	}
	return totalByteCount + maxRebuildByteCount
}
