package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffCoversOnlyBrieflyRefusedShards(t *testing.T) {
	var backoff shardBackoff
	now := time.Unix(0, 0)
	backoff.recordRefusal(now, 1, "lag", 200*time.Millisecond)
	backoff.recordRefusal(now, 2, "queue", 50*time.Millisecond)
	backoff.recordRefusal(now, 3, "backlog", time.Second)
	findMessage := func(elapsed time.Duration, shards ...uint32) string {
		refusal, _ := backoff.findRefusal(now.Add(elapsed), slices.Values(shards))
		return refusal.Message
	}
	require.Empty(t, findMessage(0, 0, 3))
	require.Equal(t, "queue", findMessage(0, 0, 2))
	require.Equal(t, "lag", findMessage(50*time.Millisecond, 2, 1))
	require.Empty(t, findMessage(200*time.Millisecond, 2, 1))
}
