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

func TestOneInsertTestsARefusedShard(t *testing.T) {
	const retryDelay = 200 * time.Millisecond
	var gate InsertGate
	now := time.Unix(0, 0)
	admitInsert := func(shard uint32, isAdmitted bool) Permit {
		permit, err := gate.Admit(now, 1, slices.Values([]uint32{shard}), nil)
		require.Equal(t, isAdmitted, err == nil)
		return permit
	}
	gate.RecordRefusal(now, 1, "lag", retryDelay)
	for _, isRefusedAgain := range []bool{true, false} {
		now = now.Add(retryDelay)
		trial := admitInsert(1, true)
		gate.Release(admitInsert(2, true), now, true)
		admitInsert(1, false)
		if isRefusedAgain {
			gate.RecordRefusal(now, 1, "lag", retryDelay)
		}
		gate.Release(trial, now, !isRefusedAgain)
		admitInsert(1, !isRefusedAgain)
	}
	admitInsert(1, true)
}
