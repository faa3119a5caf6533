package indexer

import (
	"testing"

	"github.com/stretchr/testify/require"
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
