package indexer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestCodebookDependsOnlyOnTheRows(t *testing.T) {
	const shardCount, shardRowCount = 8, 700
	f := newFixture(t, shardCount)
	f.fillShards(shardRowCount)
	var checksums []uint64
	for _, coreCount := range []int{2, 16} {
		node := f.startNode(func(config *Config) { config.CoreCount = coreCount })
		// The sample ends inside a shard.
		f.requestTraining(shardRowCount * 11 / 2)
		checksums = append(checksums, f.waitForPromotion().Checksum)
		node.stop()
		require.EqualValues(t, 1, node.Counters.Trainings.Load())
	}
	require.Equal(t, checksums[0], checksums[1])
}

func TestFurtherListsNeedMemoryForTheirSample(t *testing.T) {
	const liveRowCount = 360_000_000
	space, usualCount := vector.Space{Dimension: 64, Metric: vector.L2}, ivf.ChooseListCount(liveRowCount)
	listCount, sampleRowCount := chooseTrainingSize(space, liveRowCount, 10*usualCount, 4<<30)
	require.Equal(t, 2*usualCount, listCount)
	require.Equal(t, ivf.ChooseSampleCount(liveRowCount, listCount), sampleRowCount)

	listCount, sampleRowCount = chooseTrainingSize(space, liveRowCount, 2*usualCount, ivf.GetTrainingByteCount(space, listCount, sampleRowCount)*3/4)
	require.InEpsilon(t, 1.5*float64(usualCount), listCount, 0.1)
	require.Equal(t, ivf.ChooseSampleCount(liveRowCount, listCount), sampleRowCount)
}
