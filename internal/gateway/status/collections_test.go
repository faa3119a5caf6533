package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
)

func TestSummaryRanksShardsByStateThenStalenessThenCheckpointAge(t *testing.T) {
	shards := []*veclogv1.ShardStatus{
		{Shard: 0, LiveRowCount: 5, StalenessSeconds: 0.9, CheckpointAgeSeconds: 1},
		{Shard: 1, LiveRowCount: 6, StalenessSeconds: 0.1, CheckpointAgeSeconds: 8},
		{Shard: 2, UnknownValues: []string{"head", "live_row_count"}},
	}
	verdicts := make([]health.ShardVerdict, len(shards))
	require.Equal(t, &veclogv1.CollectionSummary{
		State: "healthy", WorstShard: 1, LiveRowCount: 11, StalenessSeconds: 0.9, CheckpointAgeSeconds: 8, OldestCheckpointShard: 1,
		UnknownValues: []string{"live_row_count"},
	}, summarizeShards(shards, verdicts))

	shards[0].StalenessSeconds = 99
	require.EqualValues(t, 0, summarizeShards(shards, verdicts).WorstShard)

	verdicts[0], verdicts[2] = health.ShardVerdict{Severity: health.Warning}, health.ShardVerdict{Severity: health.Critical, FailsReads: true}
	summary := summarizeShards(shards, verdicts)
	require.Equal(t, "critical", summary.State)
	require.Equal(t, []uint32{2, 2, 0, 1}, []uint32{summary.WorstShard, summary.UnhealthyShardCount, summary.UnwritableShardCount, summary.UnreadableShardCount})
}
