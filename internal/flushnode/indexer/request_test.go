package indexer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func withTrainingRowCount(config *Config) { config.TrainingRowCount = 1000 }

func TestIndexFollowsTheSealedRowsWithoutQueryNodes(t *testing.T) {
	f := newFixture(t, 1)
	f.startNode(withTrainingRowCount)
	for _, rows := range [][2]int{{0, 1000}, {1000, 2000}} {
		f.sealRows(0, false, generateRows(rows[0], rows[1], 0))
		f.waitForIndex("the codebook is trained on all rows", func(index *metapb.Index) bool { return index.Codebook.GetRowCount() == uint64(rows[1]) })
		require.True(t, f.waitForPromotion().IgnoresNodeSize)
	}
}

func TestDeletedRowsCauseOnlyOneTrainingRequest(t *testing.T) {
	f := newFixture(t, 1)
	f.sealRows(0, false, generateRows(0, 500, 0))
	f.sealRows(0, false, generateDeletes(0, 500))
	// The node's own check never requests a training.
	config := f.startNode().Config
	withTrainingRowCount(&config)
	collection := New(config).NewCollection(f.schema)
	requestedRowCount, err := collection.requestTrainingIfNeeded(t.Context(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 1000, requestedRowCount)
	require.Nil(t, f.waitForPromotion())

	previous, err := f.Catalog.Sync(t.Context())
	require.NoError(t, err)
	_, err = collection.requestTrainingIfNeeded(t.Context(), requestedRowCount)
	require.NoError(t, err)
	current, err := f.Catalog.Sync(t.Context())
	require.NoError(t, err)
	require.Same(t, previous.Indexes[f.schema.Id], current.Indexes[f.schema.Id])
}

func TestLiveQueryReplicaOfTheFirstShardRequestsTheTrainings(t *testing.T) {
	collection := &Collection{schema: &metapb.Collection{Id: 1}}
	state := &metastore.CatalogState{
		Placements: map[uint64]*metapb.Placement{1: {Shards: []*metapb.ShardPlacement{{QueryNodes: []string{"a", "b"}}, {QueryNodes: []string{"c"}}}}},
		LiveNodes:  map[string]bool{"c": true},
	}
	require.False(t, collection.hasLiveQueryReplica(state))
	state.LiveNodes["b"] = true
	require.True(t, collection.hasLiveQueryReplica(state))
}
