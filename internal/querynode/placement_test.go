package querynode

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestLeaderCalibratesOnItsLargestMirrorSet(t *testing.T) {
	for _, test := range []struct {
		replicas           string
		expectedShardCount int
	}{
		{"ab ba ab", 3},
		{"ab bc ca ab bc ca", 2},
		{"ad bc ab bc ba bc ca bc", 2},
		// The pair of five nodes has twice the shards of each other set.
		{"ab ab ab ab cd cd de de ec ec", 2},
	} {
		var placements []*metapb.ShardPlacement
		for nodeNames := range strings.FieldsSeq(test.replicas) {
			placements = append(placements, &metapb.ShardPlacement{QueryNodes: strings.Split(nodeNames, "")})
		}
		require.Equal(t, test.expectedShardCount, countSetShards(placements, "a"), test.replicas)

		placements[1].QueryMove = &metapb.Move{Source: "b", Target: "f"}
		require.Zero(t, countSetShards(placements, "a"), test.replicas)
	}
}
