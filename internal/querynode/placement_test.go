package querynode

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestLeaderCalibratesOnItsLargestMirrorSet(t *testing.T) {
	for replicas, expected := range map[string][]uint32{
		"ab ba ab":             {0, 1, 2},
		"ab bc ca ab bc ca":    {0, 3},
		"ad bc ab bc ba bc ca": {2, 4},
	} {
		var placements []*metapb.ShardPlacement
		for nodeNames := range strings.FieldsSeq(replicas) {
			placements = append(placements, &metapb.ShardPlacement{QueryNodes: strings.Split(nodeNames, "")})
		}
		require.Equal(t, expected, findLargestMirrorSet(placements, "a"), replicas)
	}
}
