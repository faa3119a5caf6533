package logclient

import (
	"context"
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Branches describes the history of one shard's log.
type Branches struct {
	// Head is the confirmed head.
	Head uint64
	// BranchIDs is parallel to the requested positions. Two logs with one ID at a position are equal through that position.
	// An ID is 0 if it is unknown, as below feature version 6, and for a position past Head.
	BranchIDs []uint32
}

// HeadReader has the contract of Client.ReadHeads.
type HeadReader interface {
	ReadHeads(ctx context.Context, collection *metapb.Collection, request HeadsRequest) error
}

// ReadBranches is ReadHeads, and also finds the branches of at least one position of each shard. Both maps are indexed by shard.
func ReadBranches(ctx context.Context, log HeadReader, collection *metapb.Collection, positions map[uint32][]uint64) (map[uint32]Branches, error) {
	results := make(map[uint32]Branches, len(positions))
	err := log.ReadHeads(ctx, collection, HeadsRequest{
		Shards: slices.Collect(maps.Keys(positions)), branchPositions: positions,
		OnHead: func(shard uint32, head uint64) {
			results[shard] = Branches{Head: head, BranchIDs: make([]uint32, len(positions[shard]))}
		},
		onBranches: func(shard uint32, ids []uint32) { copy(results[shard].BranchIDs, ids) },
	})
	return results, err
}

func (r HeadsRequest) selectBranchQueries(shards []uint32) map[uint32]*logpb.BranchQuery {
	if r.branchPositions == nil {
		return nil
	}
	queries := make(map[uint32]*logpb.BranchQuery, len(shards))
	for _, shard := range shards {
		queries[shard] = &logpb.BranchQuery{Positions: r.branchPositions[shard]}
	}
	return queries
}
