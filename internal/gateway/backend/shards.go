package backend

import (
	"cmp"
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// ListIndexes returns 0 to count-1.
func ListIndexes(count int) []uint32 {
	indexes := make([]uint32, count)
	for index := range indexes {
		indexes[index] = uint32(index)
	}
	return indexes
}

// GetShardPlacement returns nil for a shard that the coordinator has not placed yet.
func GetShardPlacement(placement *metapb.Placement, shardIndex uint32) *metapb.ShardPlacement {
	if int(shardIndex) >= len(placement.GetShards()) {
		return nil
	}
	return placement.Shards[shardIndex]
}

// SelectPositions returns positions[s] for each s in shards.
func SelectPositions(positions []uint64, shards []uint32) []uint64 {
	selected := make([]uint64, len(shards))
	for index, shardIndex := range shards {
		selected[index] = positions[shardIndex]
	}
	return selected
}

// ReadHeads returns the confirmed heads of shards, indexed by shard. It fails if the logs show a retirement that the catalog lacks.
func (c *Cluster) ReadHeads(ctx context.Context, target *Collection, shards []uint32) ([]uint64, error) {
	heads, stored := make([]uint64, target.Schema.ShardCount), c.Catalog.GetState().WriteStates[target.Schema.Id]
	var lastFence record.Fence
	err := c.Log.ReadHeads(ctx, target.Schema, logclient.HeadsRequest{
		Shards: shards,
		OnHead: func(shardIndex uint32, head uint64) { heads[shardIndex] = head },
		OnFence: func(fence record.Fence) {
			if fence.Epoch > lastFence.Epoch {
				lastFence = fence
			}
		},
	})
	if err != nil {
		return nil, cmp.Or(c.Collections.CheckNotDropped(target), fmt.Errorf("read confirmed heads from the log leaders: %w", err))
	}
	if err := checkFenceIsKnown(target, stored, lastFence); err != nil {
		return nil, err
	}
	return heads, nil
}

// SyncName returns a catalog state that is current for name. For a cached collection it needs no meta nodes: a dropped one keeps
// its name until this gateway knows of the drop or its logs refuse it, so a confirmed head proves that it has no successor.
func (c *Cluster) SyncName(ctx context.Context, name string) (*metastore.CatalogState, error) {
	state, err := c.Collections.SyncCatalog(ctx)
	target := c.Collections.FindCached(name)
	if err == nil || target == nil {
		return state, err
	}
	ctx, cancel := context.WithTimeout(ctx, CatalogSyncTimeout)
	defer cancel()
	if _, headErr := c.ReadHeads(ctx, target, target.AllShards[:1]); headErr != nil {
		return nil, err
	}
	return c.Catalog.GetState(), nil
}
