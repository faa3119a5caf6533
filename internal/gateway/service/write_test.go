package service

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestPartitionKeepsRequestOrderWithinShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shardCount := rapid.Uint32Range(1, 20).Draw(t, "shardCount")
		var rows []record.Row
		expected := map[uint32][]record.Row{}
		for index, key := range rapid.SliceOfN(rapid.StringMatching("[a-m]"), 1, 100).Draw(t, "keys") {
			rows = append(rows, record.Row{Key: []byte(key), Attributes: []byte{byte(index)}})
			shardIndex := shard.RouteKey(key, shardCount)
			expected[shardIndex] = append(expected[shardIndex], rows[index])
		}
		writes := partitionRows(rows, shardCount, record.WriteHeader{})
		require.Len(t, writes, len(expected))
		for index, write := range writes {
			require.Equal(t, expected[write.Shard], write.Rows)
			require.True(t, index == 0 || writes[index-1].Shard < write.Shard)
		}
	})
}
