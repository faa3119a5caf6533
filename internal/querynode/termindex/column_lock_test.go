package termindex

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

func TestDeferredRowsOutlastASlowHolderAndNeedNoLookup(t *testing.T) {
	f := newFixture(t, 3, func(n *Node) { n.MemoryLimit = 1 << 30 })
	f.writeColors(0, 100, "blue")
	f.requireIndexed(colorFilter)
	f.waitUntilIdle()
	held := f.getColumn("color", termquery.KindValues)
	held.lock()
	// This would deadlock at the lowest limit.
	f.writeColors(0, 2*minDeferredByteLimit/deferredRowOverhead, strings.Repeat("red", 10))
	held.unlock()
	require.Eventually(t, func() bool { return held.lastDeferred.Load() == nil }, time.Minute, time.Millisecond)
	isComplete, err := f.checkCurrentLookup(colorFilter)
	require.NoError(t, err)
	require.True(t, isComplete)
}
