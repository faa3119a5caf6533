package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneSearchRenewsTheStatisticsBeforeTheyExpire(t *testing.T) {
	const rowCount, positionSum = 1000 * rowsPerToleratedWrite, 50_000
	readTime := time.Unix(0, 0)
	for _, test := range []struct {
		writeCount uint64
		age        time.Duration
		isDue      bool
	}{{0, time.Hour, false}, {700, time.Second, false}, {800, time.Second, true}, {1, 3 * time.Second, true}} {
		statistics, now := &textStatistics{rowCount: rowCount, positionSum: positionSum, readTime: readTime}, readTime.Add(test.age)
		require.Equal(t, test.isDue, statistics.claimRenewal(positionSum+test.writeCount, now), test)
		require.False(t, statistics.claimRenewal(positionSum+test.writeCount, now), test)
		require.True(t, statistics.isUsable(positionSum+test.writeCount, now), test)
	}
}
