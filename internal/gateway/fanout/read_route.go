package fanout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/goroutinepool"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

const (
	consistencyBounded = "bounded"
	ConsistencyStrong  = "strong"
	// MaxStaleness is the age of the newest write that a bounded read must include.
	MaxStaleness = time.Second
)

// Reader sends the reads of one gateway to query nodes.
type Reader struct {
	*backend.Cluster
	health *replicaHealth
	loads  nodeLoads
	// goroutines may be nil.
	goroutines *goroutinepool.Pool
	// Until strongReadDeadline all reads are strong: the positions that this gateway served before a restart are
	// lost, and a fresh view may not include them yet.
	strongReadDeadline time.Time
	// longPollsEnded is closed by EndLongPolls.
	longPollsEnded chan struct{}
}

// NewReader returns a reader whose reads are all strong until strongReadDeadline. goroutines may be nil.
func NewReader(cluster *backend.Cluster, goroutines *goroutinepool.Pool, strongReadDeadline time.Time) *Reader {
	return &Reader{
		Cluster: cluster, health: newReplicaHealth(cluster.Connect), goroutines: goroutines, strongReadDeadline: strongReadDeadline,
		longPollsEnded: make(chan struct{}),
	}
}

// Request holds the fields that search, get and count share.
type Request interface {
	GetCollection() string
	GetPositions() []string
	GetConsistency() string
}

// ReadRoute is the collection that one read has resolved, with its validated freshness requirement. It is immutable.
type ReadRoute struct {
	*backend.Collection
	// tokenPositions is indexed by shard. It has not been checked against the confirmed heads.
	tokenPositions []uint64
	isStrong       bool
}

// NewReadRoute returns the route of a bounded read that includes positions, which are committed and indexed by shard.
func NewReadRoute(target *backend.Collection, positions []uint64) *ReadRoute {
	return &ReadRoute{Collection: target, tokenPositions: positions}
}

// ValidateConsistency accepts the empty string as bounded.
func ValidateConsistency(consistency string) error {
	if consistency != "" && consistency != consistencyBounded && consistency != ConsistencyStrong {
		return apierror.NewInvalid("consistency: value is %.64q, expected %q or %q", consistency, consistencyBounded, ConsistencyStrong)
	}
	return nil
}

// RouteRead resolves the collection of request, and validates its consistency and positions.
func (r *Reader) RouteRead(ctx context.Context, request Request) (*ReadRoute, error) {
	name, expectedID := request.GetCollection(), ""
	if pinned, hasExpectedID := request.(interface{ GetExpectedId() string }); hasExpectedID {
		expectedID = pinned.GetExpectedId()
	}
	target, err := r.Collections.ResolveExpectedID(ctx, name, expectedID)
	if err != nil {
		return nil, err
	}
	mayMissRetirement := r.Collections.MayMissRetirement(target)
	if err := cmp.Or(r.Collections.CheckNotRetired(name, target, expectedID != ""), ValidateConsistency(request.GetConsistency())); err != nil {
		return nil, err
	}
	schema := target.Schema
	route := &ReadRoute{
		Collection: target, tokenPositions: make([]uint64, schema.ShardCount),
		isStrong: request.GetConsistency() == ConsistencyStrong || mayMissRetirement || time.Now().Before(r.strongReadDeadline),
	}
	for index, text := range request.GetPositions() {
		collectionID, err := route.addToken(text)
		if err != nil {
			return nil, apierror.NewInvalid("positions[%d]: %v", index, err)
		}
		if collectionID != schema.Id {
			state, err := r.GetCatalogStateForID(ctx, name, collectionID)
			if err != nil {
				return nil, err
			}
			if expectedID == "" && state.ResolveName(name).GetId() != schema.Id {
				return r.RouteRead(ctx, request)
			} else if state.IsAliasTarget(name, collectionID) || slices.Contains(state.WriteStates[schema.Id].GetPredecessorIds(), collectionID) {
				continue
			}
			return nil, apierror.NewInvalid("positions[%d]: token %.64q belongs to another collection: its ID is %s, and the ID of %q is %s",
				index, text, shard.FormatCollectionID(collectionID), schema.Name, shard.FormatCollectionID(schema.Id))
		}
	}
	return route, nil
}

// addToken returns the collection of the token with text. It adds the token's positions only if that is the route's.
func (r *ReadRoute) addToken(text string) (collectionID uint64, _ error) {
	decoded, err := token.Borrow(text)
	defer decoded.Release()
	if err != nil {
		return 0, fmt.Errorf("value %.64q: %w", text, err)
	}
	if decoded.CollectionID != r.Schema.Id {
		return decoded.CollectionID, nil
	}
	for _, entry := range decoded.Entries {
		if entry.Shard >= r.Schema.ShardCount {
			return 0, fmt.Errorf("token names shard %d, expected a shard below %d", entry.Shard, r.Schema.ShardCount)
		}
		r.tokenPositions[entry.Shard] = max(r.tokenPositions[entry.Shard], entry.Position)
	}
	return decoded.CollectionID, nil
}

// ResolveHeads returns a route for many reads that meets the requirement of route, and needs no further call to the log.
func (r *Reader) ResolveHeads(ctx context.Context, route *ReadRoute) (*ReadRoute, error) {
	if !route.isStrong {
		return route, nil
	}
	heads, err := r.validateTokens(ctx, route, route.AllShards)
	return NewReadRoute(route.Collection, heads), err
}

// GetCatalogStateForID syncs the catalog if name can refer to the collectionID of a token or a cursor only in a newer state.
func (r *Reader) GetCatalogStateForID(ctx context.Context, name string, collectionID uint64) (*metastore.CatalogState, error) {
	state := r.Catalog.GetState()
	if state.ResolveName(name).GetId() == collectionID || state.IsAliasTarget(name, collectionID) || state.IsDropped(collectionID) {
		return state, nil
	}
	return r.SyncName(ctx, name)
}

// SumKnownPositions returns a lower bound of the sum of the applied positions with which a read on the route would be answered.
func (r *ReadRoute) SumKnownPositions() (sum uint64) {
	for shardIndex, position := range r.tokenPositions {
		sum += max(position, r.ServedPositions[shardIndex].Load())
	}
	return sum
}

// requiresOnlyServedPositions reports whether some query node is known to have applied each required position.
func (r *ReadRoute) requiresOnlyServedPositions() bool {
	for shardIndex, position := range r.tokenPositions {
		if position > 0 && position > r.ServedPositions[shardIndex].Load() {
			return false
		}
	}
	return !r.isStrong
}

// setMinimumPositions sets positions[s] to the position that a view must have applied, for each s in shards.
func (r *Reader) setMinimumPositions(ctx context.Context, route *ReadRoute, shards []uint32, positions []uint64) error {
	if route.isStrong {
		// A confirmed head is at or past every served position and every valid token.
		heads, err := r.validateTokens(ctx, route, shards)
		copy(positions, heads)
		return err
	}
	for _, shardIndex := range shards {
		positions[shardIndex] = max(route.tokenPositions[shardIndex], route.ServedPositions[shardIndex].Load())
	}
	return nil
}

// validateTokens returns the confirmed heads of shards, or an InvalidArgument error if a token is past one of them.
func (r *Reader) validateTokens(ctx context.Context, route *ReadRoute, shards []uint32) ([]uint64, error) {
	heads, err := r.ReadHeads(ctx, route.Collection, shards)
	if err != nil {
		return nil, err
	}
	for _, shardIndex := range shards {
		if position := route.tokenPositions[shardIndex]; position > heads[shardIndex] {
			return nil, apierror.NewInvalid("positions: position %d of shard %d is past the confirmed head %d", position, shardIndex, heads[shardIndex])
		}
	}
	return heads, nil
}
