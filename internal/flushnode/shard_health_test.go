package flushnode

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

func TestShardHealthFollowsRealOperations(t *testing.T) {
	failure, start := errors.New("request too large"), time.Unix(0, 0)
	late := start.Add(minFailureDuration)
	first, second := shard.ID{Collection: 1}, shard.ID{Collection: 1, Index: 1}
	var health *shardHealth
	var exists, isAssigned bool
	isFailing := func(now time.Time) bool {
		return health.hasFailingShards(now, func(operationKey) (bool, bool) { return exists, isAssigned })
	}
	recordFailures := func(kind shardowner.Kind, count int, err error) {
		health, exists, isAssigned = &shardHealth{series: map[operationKey]failureSeries{}}, true, true
		for range count {
			health.recordResult(start, first, kind, err)
		}
	}

	recordFailures(shardowner.Upload, 1, failure)
	require.False(t, isFailing(start))
	health.recordResult(start, second, shardowner.Upload, nil)
	require.True(t, isFailing(late), "the small seal of another shard has succeeded")
	health.recordResult(late, first, shardowner.Upload, nil)
	require.False(t, isFailing(late))

	recordFailures(shardowner.Compact, minBackgroundFailureCount-1, failure)
	require.False(t, isFailing(late))
	recordFailures(shardowner.Compact, minBackgroundFailureCount, &compaction.CorruptSegmentError{})
	require.False(t, isFailing(late))
	recordFailures(shardowner.Compact, minBackgroundFailureCount, failure)
	isAssigned = false
	require.True(t, isFailing(late), "the shard has moved")
	require.True(t, isFailing(late.Add(failureRetention-1)))
	require.False(t, isFailing(late.Add(failureRetention)))

	recordFailures(shardowner.Upload, 1, failure)
	exists, isAssigned = false, false
	require.False(t, isFailing(late), "the collection was dropped")
}
