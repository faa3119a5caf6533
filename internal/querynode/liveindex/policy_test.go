package liveindex

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

func TestTrainingReasons(t *testing.T) {
	codebook := &metapb.Codebook{Id: 1, RowCount: 1000}
	trained := &metapb.Index{Codebook: codebook}
	for name, test := range map[string]struct {
		inputs   trainingInputs
		expected string
	}{
		"small":      {trainingInputs{metadata: &metapb.Index{}, liveRowCount: 99}, ""},
		"first":      {trainingInputs{metadata: &metapb.Index{}, liveRowCount: 100}, "the collection has reached 100 rows"},
		"requested":  {trainingInputs{metadata: &metapb.Index{TrainingRequest: &metapb.TrainingRequest{}}, liveRowCount: 100}, ""},
		"steady":     {trainingInputs{metadata: trained, liveRowCount: 1999, driftedShare: 0.4}, ""},
		"growth":     {trainingInputs{metadata: trained, liveRowCount: 2000}, "the collection has grown from 1000 to 2000 rows"},
		"drift":      {trainingInputs{metadata: trained, liveRowCount: 1000, driftedShare: 0.6}, "60% of the rows have drifted"},
		"misfit":     {trainingInputs{metadata: trained, liveRowCount: 1000, isMisfit: true}, "the codebook no longer fits the live rows"},
		"outgrown":   {trainingInputs{metadata: &metapb.Index{Codebook: codebook, TrainingRequest: &metapb.TrainingRequest{LiveRowCount: 2000}}, liveRowCount: 4000}, "the collection has grown from 2000 to 4000 rows during the training"},
		"small node": {trainingInputs{metadata: trained, liveRowCount: 1000, lacksSecondEntryMemory: true}, ""},
		"memory": {trainingInputs{metadata: &metapb.Index{Codebook: &metapb.Codebook{RowCount: 1000, HasSecondEntries: true}}, liveRowCount: 1000, lacksSecondEntryMemory: true},
			"a query node lacks the memory for two entries of each row"},
		"lost": {trainingInputs{metadata: trained, liveRowCount: 5, isCodebookLost: true}, "the codebook is missing or corrupt"},
	} {
		test.inputs.trainingRowCount = 100
		require.Equal(t, test.expected, findTrainingReason(test.inputs), name)
	}
}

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
