package querynode

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestLeaderCalibratesOnItsLargestMirrorSet(t *testing.T) {
	for _, test := range []struct {
		replicas         string
		expectedShards   []uint32
		expectedSetCount uint32
	}{
		{"ab ba ab", []uint32{0, 1, 2}, 1},
		{"ab bc ca ab bc ca", []uint32{0, 3}, 3},
		{"ad bc ab bc ba bc ca bc", []uint32{2, 4}, 4},
		// The pair of five nodes has twice the shards of each other set.
		{"ab ab ab ab cd cd de de ec ec", []uint32{0, 1}, 4},
	} {
		var placements []*metapb.ShardPlacement
		for nodeNames := range strings.FieldsSeq(test.replicas) {
			placements = append(placements, &metapb.ShardPlacement{QueryNodes: strings.Split(nodeNames, "")})
		}
		shardIndexes, setCount := selectCalibratedShards(placements, "a")
		require.Equal(t, test.expectedShards, shardIndexes, test.replicas)
		require.Equal(t, test.expectedSetCount, setCount, test.replicas)

		placements[1].QueryMove = &metapb.Move{Source: "b", Target: "f"}
		shardIndexes, setCount = selectCalibratedShards(placements, "a")
		require.Subset(t, shardIndexes, test.expectedShards, test.replicas)
		require.Zero(t, setCount, test.replicas)
	}
}
