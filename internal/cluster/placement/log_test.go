package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A move ends only when all of its group's nodes vote, which one that died as a learner never does.
func TestDeadMemberIsReplacedDuringAnotherMove(t *testing.T) {
	m := newModel(t, 5, 1, 1)
	m.QueryNodes, m.FlushNodes = nil, nil
	m.runUntilStable()
	m.LogNodes[0].Draining = true
	m.runRound()
	m.LogNodes[2].Liveness = Dead
	m.runRound()
	expectedNodes := []string{"n001", "n003", "n004"}
	require.Equal(t, expectedNodes, slices.Sorted(slices.Values(m.Placements[1].Groups[0].Nodes)))
	for _, source := range []string{"n000", "n002"} {
		require.Equal(t, 1, CountAssignments(m.Placements)[source], "%s may still be a voter", source)
	}
	move := m.Placements[1].Groups[0].Move
	require.ElementsMatch(t, []string{"n003", "n004"}, append([]string{move.Target}, move.OtherTargets...))
	require.False(t, m.runRound())

	m.GroupReports = map[Replica]*metapb.GroupReport{{1, 0, "n001"}: {Voters: expectedNodes}}
	m.runRound()
	require.Equal(t, map[string]int{"n001": 1, "n003": 1, "n004": 1}, CountAssignments(m.Placements))
}
