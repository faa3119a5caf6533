package liveindex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadaheadFollowsTheShareOfUncachedRows(t *testing.T) {
	const batchRowCount = 64
	var policy readaheadPolicy
	var pageCount int64
	runWindow := func(readPageCount int64) bool {
		pageCount += readPageCount
		for range readaheadWindowRowCount / batchRowCount {
			policy.recordBatch(batchRowCount, func() int64 { return pageCount })
		}
		return policy.isEnabled.Load()
	}
	require.False(t, runWindow(0))
	require.False(t, runWindow(32), "ext4 has read ahead in an inode table")
	require.True(t, runWindow(readaheadWindowRowCount/10))
	require.True(t, runWindow(readaheadWindowRowCount))
	require.False(t, runWindow(1))
}
