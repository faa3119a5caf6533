package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Loads compete with searches, so each shard needs a live replica on a node that loads nothing.
func TestMovesLeaveEachShardAReplicaThatLoadsNothing(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount   int
		changeNodes func(*model)
	}{
		"repair":   {6, func(m *model) { m.QueryNodes[0].Liveness = Dead }},
		"drain":    {6, func(m *model) { m.QueryNodes[0].Draining = true }},
		"addition": {5, func(m *model) { m.addNode(Node{Zone: "0"}) }},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, test.nodeCount, 1, 48)
			m.createIndex()
			test.changeNodes(m)
			var violations []string
			for m.collectReports(); m.runRound(); m.collectReports() {
				loadCounts := m.countByShard((*metapb.ShardPlacement).GetLoadingQueryNodes)
				isIdle := func(name string) bool { return m.getNode(name).Liveness == Live && loadCounts[name] == 0 }
				for index, shard := range m.Placements[1].Shards {
					if !slices.ContainsFunc(shard.QueryNodes, isIdle) {
						violations = append(violations, fmt.Sprintf("shard %d is on %v, and the loads are %v", index, shard.QueryNodes, loadCounts))
						break
					}
				}
			}
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, violations) })
		})
	}
}
