package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/shedding"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// catalogSyncTimeout covers an election among the meta nodes.
const catalogSyncTimeout = 3 * time.Second

// collection is a gateway's state for one collection ID.
type collection struct {
	schema      *metapb.Collection
	formattedID string
	space       vector.Space
	// allShards holds 0 to ShardCount-1 and is never modified.
	allShards []uint32
	// servedPositions[s] is the highest applied position of shard s in any read of this gateway. It never decreases.
	servedPositions []atomic.Uint64
	// rowEstimate is described in responseReservation.
	rowEstimate   atomic.Int64
	routes        atomic.Pointer[routeTable]
	insertLimiter shedding.Limiter
	shardBackoff  shedding.ShardBackoff
}

func newCollection(schema *metapb.Collection) *collection {
	return &collection{
		schema:          schema,
		formattedID:     shard.FormatCollectionID(schema.Id),
		space:           vector.Space{Dimension: int(schema.Dimension), Metric: vector.Metric(schema.Metric)},
		allShards:       listIndexes(int(schema.ShardCount)),
		servedPositions: make([]atomic.Uint64, schema.ShardCount),
	}
}

// matchesID reports whether a request with expectedID, which may be empty, can use the collection.
func (c *collection) matchesID(expectedID string) bool {
	return expectedID == "" || expectedID == c.formattedID
}

func (c *collection) advanceServedPosition(shardIndex uint32, position uint64) {
	served := &c.servedPositions[shardIndex]
	for current := served.Load(); current < position && !served.CompareAndSwap(current, position); {
		current = served.Load()
	}
}

// collectionCache resolves collection names. It contacts the meta nodes only for a name that it does not know.
type collectionCache struct {
	catalog catalog
	byID    sync.Map // uint64 to *collection
}

// findCached returns nil if the local catalog does not have name.
func (c *collectionCache) findCached(name string) *collection {
	if schema := c.catalog.Snapshot().CollectionsByName[name]; schema != nil {
		return c.getState(schema)
	}
	return nil
}

func (c *collectionCache) resolveName(ctx context.Context, name string) (*collection, error) {
	if cached := c.findCached(name); cached != nil {
		return cached, nil
	}
	if !collectionNamePattern.MatchString(name) {
		return nil, newCollectionNotFoundError(name)
	}
	snapshot, err := c.syncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if schema := snapshot.CollectionsByName[name]; schema != nil {
		return c.getState(schema), nil
	}
	return nil, newCollectionNotFoundError(name)
}

// resolveExpectedID is resolveName, but fails unless the collection has expectedID or that is empty.
func (c *collectionCache) resolveExpectedID(ctx context.Context, name, expectedID string) (*collection, error) {
	id, err := parseExpectedID(expectedID)
	if err != nil {
		return nil, err
	}
	if id == metastore.AnyCollectionID {
		return c.resolveName(ctx, name)
	}
	snapshot := c.catalog.Snapshot()
	// An unknown ID may be newer than the cached catalog.
	if snapshot.Collections[id] == nil && !snapshot.Dropped[id] {
		if snapshot, err = c.syncCatalog(ctx); err != nil {
			return nil, err
		}
	}
	if schema := snapshot.CollectionsByName[name]; schema.GetId() == id {
		return c.getState(schema), nil
	}
	return nil, newCollectionIDNotFoundError(name, id)
}

func newCollectionIDNotFoundError(name string, id uint64) *apiError {
	return newError(codes.NotFound, "collection %.80q with ID %s does not exist", name, shard.FormatCollectionID(id))
}

func newCollectionReplacedError(name string) *apiError {
	return newError(codes.Unavailable, "collection %q was replaced by a recovery", name)
}

func (c *collectionCache) syncCatalog(ctx context.Context) (*metastore.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogSyncTimeout)
	defer cancel()
	snapshot, err := c.catalog.Sync(ctx)
	if err != nil {
		return nil, newError(codes.Unavailable, "the meta nodes are unavailable: %v", err)
	}
	return snapshot, nil
}

// getLatestSnapshot returns a linearizable snapshot, or the cached one while the meta nodes are unavailable.
func (c *collectionCache) getLatestSnapshot(ctx context.Context) *metastore.Snapshot {
	if snapshot, err := c.syncCatalog(ctx); err == nil {
		return snapshot
	}
	return c.catalog.Snapshot()
}

func (c *collectionCache) getState(schema *metapb.Collection) *collection {
	state, exists := c.byID.Load(schema.Id)
	if !exists {
		c.evictDropped()
		state, _ = c.byID.LoadOrStore(schema.Id, newCollection(schema))
	}
	return state.(*collection)
}

func (c *collectionCache) evictDropped() {
	dropped := c.catalog.Snapshot().Dropped
	for collectionID := range c.byID.Range {
		if dropped[collectionID.(uint64)] {
			c.byID.Delete(collectionID)
		}
	}
}

// checkNotFrozen returns an error once a recovery has begun to copy target, or has replaced it.
func (c *collectionCache) checkNotFrozen(target *collection) error {
	snapshot := c.catalog.Snapshot()
	if snapshot.Frozen[target.schema.Id] || snapshot.Dropped[target.schema.Id] && !c.isNameDropped(target) {
		return newError(codes.Unavailable, "collection %q is frozen by veclog recover", target.schema.Name)
	}
	return nil
}

// checkNotDropped returns an error once the catalog holds the tombstone of target.
func (c *collectionCache) checkNotDropped(target *collection) error {
	switch {
	case !c.catalog.Snapshot().Dropped[target.schema.Id]:
		return nil
	case c.isNameDropped(target):
		return newCollectionNotFoundError(target.schema.Name)
	default:
		return newCollectionReplacedError(target.schema.Name)
	}
}

// isNameDropped reports whether the catalog shows a drop of target. A recovery also writes a tombstone,
// but it moves the name to a new ID atomically, so the name never stops existing.
func (c *collectionCache) isNameDropped(target *collection) bool {
	snapshot := c.catalog.Snapshot()
	return snapshot.Dropped[target.schema.Id] && len(snapshot.CollectionsByName[target.schema.Name].GetInitialPositions()) == 0
}
