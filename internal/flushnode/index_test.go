package flushnode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func TestSealRequestsCoverEveryUnsealedShard(t *testing.T) {
	schema, manifests, heads := &metapb.Collection{Id: 1}, map[uint32]manifest.Manifest{0: {Checkpoint: 5}}, []uint64{5, 7}
	_, err := buildSealRequests(schema, nil, manifests, heads)
	require.ErrorContains(t, err, "placements of 0 shards")
	requests, err := buildSealRequests(schema, []*metapb.ShardPlacement{{FlushNode: "a"}, {FlushNode: "b"}}, manifests, heads)
	require.NoError(t, err)
	require.Equal(t, map[string]*flushpb.SealRequest{"b": {CollectionId: 1, Shards: []uint32{1}, Positions: []uint64{7}}}, requests)
}
