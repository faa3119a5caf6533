package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestEmptyCoverageNamesItsCause(t *testing.T) {
	f := newFixture(t).startNode()
	f.requireCurrentRows()
	for expected, selection := range map[string]*querypb.Selection{
		"shard 99 is not assigned to the node":                {CollectionId: f.schema.Id, Shards: []uint32{99}, MinimumPositions: []uint64{0}},
		"shard 0 is not assigned to the node":                 {CollectionId: f.schema.Id + 1, Shards: []uint32{0}, MinimumPositions: []uint64{0}},
		"shard 1 has applied position 0, expected at least 7": {CollectionId: f.schema.Id, Shards: []uint32{1}, MinimumPositions: []uint64{7}},
	} {
		response, err := f.node.Count(t.Context(), &querypb.CountRequest{Selection: selection})
		require.NoError(t, err)
		require.Equal(t, expected, response.Coverage.OmissionCause)
	}
}

func TestStaleViewQualifiesOnlyWithTheFreshPosition(t *testing.T) {
	f := newFixture(t).startNode()
	f.insertRow(makeKey(0, 0), 1)
	f.requireCurrentRows()
	f.log.updateShard(0, func(s *fakeShardLog) { s.isLeaderAbsent = true })
	selection := &querypb.Selection{CollectionId: f.schema.Id, Shards: []uint32{0}, MinimumPositions: []uint64{0}, NoWait: true}
	f.waitUntil("the shard is stale", func() bool { return len(f.getCoveredShards(selection)) == 0 })

	selection.FreshPositions = []uint64{1}
	require.Equal(t, []uint32{0}, f.getCoveredShards(selection))
	selection.MinimumPositions[0] = 2
	require.Empty(t, f.getCoveredShards(selection))
	selection.MinimumPositions[0], selection.FreshPositions[0] = 0, 2
	require.Empty(t, f.getCoveredShards(selection))

	selection.FreshPositions = []uint64{1, 1}
	_, err := f.node.Count(t.Context(), &querypb.CountRequest{Selection: selection})
	require.ErrorContains(t, err, "2 fresh_positions")
}
