package liveindex

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementOfAnExtensionIsHighPriorityOnlyIfItIsSmall(t *testing.T) {
	node, hasBacklog := &Node{}, false
	node.HasReadBacklog = func() bool { return hasBacklog }
	for _, hasBacklog = range []bool{false, true} {
		require.True(t, node.isExtensionHighPriority(minExcessCount, false))
		require.True(t, node.isExtensionHighPriority(minExcessCount, true))
		require.False(t, node.isExtensionHighPriority(maxHighPriorityRowCount+1, true))
	}
}

func TestFirstExtensionStaysHighPriorityBehindSecondsOfWrites(t *testing.T) {
	node := &Node{Config: Config{HasReadBacklog: func() bool { return true }}}
	require.True(t, node.isExtensionHighPriority(4*40_000, false))
	require.False(t, node.isExtensionHighPriority(100_000_000, false))
}
