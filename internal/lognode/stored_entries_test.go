package lognode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestHotShardLeavesStoredEntriesForOtherCollections(t *testing.T) {
	const limit = 160
	c := startTestCluster(t, 1, func(config *Config) { config.MaxStoredEntries = limit })
	hot, other := c.createCollection(1, 1), c.createCollection(1, 1)
	appendUntilRefused := func(isDelete bool) (count int) {
		for ; ; count++ {
			write := newWrite(0, "a")
			if isDelete {
				write.Rows = []record.Row{{Key: []byte("a"), Deleted: true}}
			}
			if err := c.tryAppend(hot, write).Err; err != nil {
				require.Contains(t, err.Message, "max-stored-entries")
				return count
			}
		}
	}
	require.InDelta(t, limit*4/5, appendUntilRefused(false), 4)
	require.Positive(t, appendUntilRefused(true), "deletes have an allowance")
	require.Nil(t, c.tryAppend(other, newWrite(0, "b")).Err)
}
