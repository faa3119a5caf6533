package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestPositionSetSnapshotsMatchMap(t *testing.T) {
	// Positions cluster at the boundaries of words, leaves and branches of every level.
	positions := rapid.Custom(func(t *rapid.T) uint64 {
		boundary := rapid.Uint64Range(1, 17).Draw(t, "multiple") << rapid.SampledFrom([]int{6, 10, 14, 18, 34, 50}).Draw(t, "shift")
		return boundary + rapid.Uint64Range(0, 4).Draw(t, "offset") - 2
	})
	rapid.Check(t, func(t *rapid.T) {
		var set positionSet
		var snapshots []positionSet
		var expectedSnapshots []map[uint64]bool
		var addedPositions []uint64
		expected := make(map[uint64]bool)
		takeSnapshot := func(*rapid.T) {
			snapshots, expectedSnapshots = append(snapshots, set.snapshot()), append(expectedSnapshots, maps.Clone(expected))
		}
		t.Repeat(map[string]func(*rapid.T){
			"snapshot": takeSnapshot,
			"add": func(t *rapid.T) {
				for _, position := range rapid.SliceOf(positions).Draw(t, "positions") {
					if !expected[position] {
						set.add(position)
						expected[position], addedPositions = true, append(addedPositions, position)
					}
				}
			},
			"prune": func(t *rapid.T) {
				dropped := pruneRange{first: positions.Draw(t, "first"), last: positions.Draw(t, "last")}
				for _, position := range slices.Sorted(maps.Keys(expected)) {
					if rapid.Bool().Draw(t, "isRetained") {
						dropped.retained = append(dropped.retained, position)
					} else if position >= dropped.first && position <= dropped.last {
						delete(expected, position)
					}
				}
				set.prune(dropped)
			},
		})
		takeSnapshot(t)
		set.prune(pruneRange{first: 1, last: 1 << 60})
		require.Nil(t, set.root, "an empty set holds no nodes")
		for index, snapshot := range snapshots {
			require.EqualValues(t, len(expectedSnapshots[index]), snapshot.positionCount)
			for _, position := range addedPositions {
				require.Equal(t, expectedSnapshots[index][position], snapshot.contains(position), "position %d", position)
			}
		}
	})
}
