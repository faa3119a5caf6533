package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestTextIndexIsRebuiltOnceEveryLiveReplicaHasIt(t *testing.T) {
	const indexID = 7
	shard := &metapb.ShardPlacement{QueryNodes: []string{"a", "b"}}
	state := &metastore.CatalogState{
		Placements:  map[uint64]*metapb.Placement{1: {Shards: []*metapb.ShardPlacement{shard}}},
		TextIndexes: map[uint64]*metapb.TextIndex{1: {Id: indexID}},
		LiveNodes:   map[string]bool{"a": true, "b": true},
	}
	rebuiltIDs := map[placement.Replica]uint64{{Collection: 1, Node: "a"}: indexID, {Collection: 1, Node: "b"}: indexID - 1}
	require.False(t, isTextIndexRebuilt(state, 1, rebuiltIDs), "a live replica has another index")
	state.LiveNodes["b"] = false
	require.True(t, isTextIndexRebuilt(state, 1, rebuiltIDs))
	shard.QueryMove = &metapb.Move{Source: "a", Target: "c"}
	require.False(t, isTextIndexRebuilt(state, 1, rebuiltIDs), "the rebuilt replica is moving")
	shard.QueryMove, state.LiveNodes["a"] = nil, false
	require.False(t, isTextIndexRebuilt(state, 1, rebuiltIDs), "no replica is live")
}
