package liveindex

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

func TestSignatureColumnGivesWayOnlyWhenIdle(t *testing.T) {
	getKeys := func(index int) []attributeindex.SignatureKey {
		compiled, err := filter.Compile(fmt.Sprintf("attributes.a%d == 1", index))
		require.NoError(t, err)
		return compiled.GetSelector().NewSignatureFilter().Keys()
	}
	var set signatureSet
	start := time.Now()
	updateKeys := func(maxCount int, age time.Duration) []attributeindex.SignatureKey {
		set.updateKeys(maxCount, start.Add(age))
		keys, version := set.listKeys()
		require.Equal(t, set.version, version)
		return keys
	}
	require.EqualValues(t, 1, set.recordUse(getKeys(0), start))
	require.EqualValues(t, 1, set.recordUse(getKeys(0), start))
	require.Equal(t, getKeys(0), updateKeys(1, 0))

	require.EqualValues(t, 2, set.recordUse(getKeys(1), start.Add(signatureIdleTime/2)))
	require.Equal(t, getKeys(0), updateKeys(1, signatureIdleTime/2))
	require.Equal(t, getKeys(1), updateKeys(1, signatureIdleTime+time.Second))
	require.Empty(t, updateKeys(0, signatureIdleTime+time.Second))

	for index := range 1000 {
		set.recordUse(getKeys(index), start)
	}
	require.Len(t, set.uses, 2*maxSignatureKeyCount)
}

func TestReplacementOfAnExtensionIsHighPriorityOnlyWhileReadsQueue(t *testing.T) {
	node, hasBacklog := &Node{}, false
	node.HasReadBacklog = func() bool { return hasBacklog }
	require.True(t, node.isExtensionHighPriority(minExcessCount, false))
	require.False(t, node.isExtensionHighPriority(minExcessCount, true))
	hasBacklog = true
	require.True(t, node.isExtensionHighPriority(minExcessCount, true))
	require.False(t, node.isExtensionHighPriority(maxHighPriorityRowCount+1, false))
}
