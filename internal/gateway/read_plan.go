package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

const (
	consistencyBounded = "bounded"
	consistencyStrong  = "strong"
	// maxStaleness is the age of the newest write that a bounded read must include.
	maxStaleness = time.Second
)

// readRequest holds the fields that search, get and count share.
type readRequest interface {
	GetCollection() string
	GetPositions() []string
	GetConsistency() string
}

// readPlan is the validated freshness requirement of one read. It is immutable.
type readPlan struct {
	*collection
	// tokenPositions is indexed by shard. It has not been checked against the confirmed heads.
	tokenPositions []uint64
	isStrong       bool
	// usesIndex is true for a search that query nodes are expected to answer from their inverted lists.
	usesIndex bool
}

func (s *service) planRead(ctx context.Context, request readRequest) (*readPlan, error) {
	target, err := s.collections.resolveName(ctx, request.GetCollection())
	if err != nil {
		return nil, err
	}
	consistency := cmp.Or(request.GetConsistency(), consistencyBounded)
	if consistency != consistencyBounded && consistency != consistencyStrong {
		return nil, newInvalidError("consistency: value is %.64q, expected %q or %q", consistency, consistencyBounded, consistencyStrong)
	}
	schema := target.schema
	plan := &readPlan{
		collection: target, tokenPositions: make([]uint64, schema.ShardCount),
		isStrong: consistency == consistencyStrong || time.Now().Before(s.strongReadDeadline),
	}
	for index, text := range request.GetPositions() {
		decoded, err := token.Decode(text)
		if err != nil {
			return nil, newInvalidError("positions[%d]: value %.64q: %v", index, text, err)
		}
		if decoded.CollectionID != schema.Id {
			if s.isReplaced(ctx, target, decoded.CollectionID) {
				return s.planRead(ctx, request)
			}
			return nil, newInvalidError("positions[%d]: token %.64q belongs to another collection: its ID is %s, and the ID of %q is %s",
				index, text, shard.FormatCollectionID(decoded.CollectionID), schema.Name, shard.FormatCollectionID(schema.Id))
		}
		for _, entry := range decoded.Entries {
			if entry.Shard >= schema.ShardCount {
				return nil, newInvalidError("positions[%d]: token names shard %d, expected a shard below %d", index, entry.Shard, schema.ShardCount)
			}
			plan.tokenPositions[entry.Shard] = max(plan.tokenPositions[entry.Shard], entry.Position)
		}
	}
	return plan, nil
}

// isReplaced reports whether target has lost its name. A token with a collection ID that the catalog does not know
// may be newer than the catalog, so it forces a sync.
func (s *service) isReplaced(ctx context.Context, target *collection, tokenCollectionID uint64) bool {
	snapshot := s.catalog.Snapshot()
	if snapshot.Collections[tokenCollectionID] == nil && !snapshot.Dropped[tokenCollectionID] {
		snapshot = s.collections.getLatestSnapshot(ctx)
	}
	return snapshot.CollectionsByName[target.schema.Name].GetId() != target.schema.Id
}

// requiresOnlyServedPositions reports whether some query node is known to have applied each required position.
func (p *readPlan) requiresOnlyServedPositions() bool {
	for shardIndex, position := range p.tokenPositions {
		if position > 0 && position > p.servedPositions[shardIndex].Load() {
			return false
		}
	}
	return !p.isStrong
}

// getMinimumPositions returns, indexed by shard, the position that a view of each of shards must have applied.
func (s *service) getMinimumPositions(ctx context.Context, plan *readPlan, shards []uint32) ([]uint64, error) {
	if plan.isStrong {
		// A confirmed head is at or past every served position and every valid token.
		return s.validateTokens(ctx, plan, shards)
	}
	positions := make([]uint64, plan.schema.ShardCount)
	for _, shardIndex := range shards {
		positions[shardIndex] = max(plan.tokenPositions[shardIndex], plan.servedPositions[shardIndex].Load())
	}
	return positions, nil
}

// validateTokens returns the confirmed heads of shards, or an InvalidArgument error if a token is past one of them.
func (s *service) validateTokens(ctx context.Context, plan *readPlan, shards []uint32) ([]uint64, error) {
	heads, err := s.readHeads(ctx, plan.collection, shards)
	if err != nil {
		return nil, err
	}
	for _, shardIndex := range shards {
		if position := plan.tokenPositions[shardIndex]; position > heads[shardIndex] {
			return nil, newInvalidError("positions: position %d of shard %d is past the confirmed head %d", position, shardIndex, heads[shardIndex])
		}
	}
	return heads, nil
}

// readHeads returns the confirmed heads of shards, indexed by shard.
func (s *service) readHeads(ctx context.Context, target *collection, shards []uint32) ([]uint64, error) {
	heads := make([]uint64, target.schema.ShardCount)
	err := s.log.ReadHeads(ctx, target.schema, logclient.HeadsRequest{
		Shards: shards,
		OnHead: func(shardIndex uint32, head uint64) { heads[shardIndex] = head },
	})
	if err != nil {
		return nil, cmp.Or(s.collections.checkNotDropped(target), fmt.Errorf("read confirmed heads from the log leaders: %w", err))
	}
	return heads, nil
}
