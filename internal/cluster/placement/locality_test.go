package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubscriberAndLogGroupPairsGrowLinearlyWithTheNodeCount(t *testing.T) {
	for _, nodeCount := range []int{10, 30, 40, 100} {
		// A multiple of the node count would align round-robin assignment by coincidence.
		groupCount := 4*nodeCount + 1
		m := newModel(t, nodeCount, 3, 4096)
		m.Collections[1].LogGroupCount = uint32(groupCount)
		m.runUntilStable()
		type subscription struct {
			nodeName   string
			groupIndex int
		}
		queryPairs, flushPairs := map[subscription]bool{}, map[subscription]bool{}
		for shardIndex, shard := range m.Placements[1].Shards {
			groupIndex := shardIndex % groupCount
			flushPairs[subscription{shard.FlushNode, groupIndex}] = true
			for _, name := range shard.QueryNodes {
				queryPairs[subscription{name, groupIndex}] = true
			}
		}
		require.LessOrEqual(t, len(flushPairs), groupCount+nodeCount, "%d nodes", nodeCount)
		require.LessOrEqual(t, len(queryPairs), m.policy.QueryReplicaCount*(groupCount+2*nodeCount), "%d nodes", nodeCount)
	}
}
