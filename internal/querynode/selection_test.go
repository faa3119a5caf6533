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
