package liveindex

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

func TestReplacementOfAnExtensionDoesNotWaitForeverForAnUnloadedShard(t *testing.T) {
	generator, base := trainBase(t)
	topic := generator.SelectTopic(synthetic.UnseenTopic)
	extended := trainExtension(t, base, topic)
	synctest.Test(t, func(t *testing.T) {
		f := startListFixture(t, base, 1<<30)
		f.overwriteRows(topic.FillRow)
		var isLoaded atomic.Bool
		other := f.collection.AddShard(1, func() (replica.View, bool) {
			if !isLoaded.Load() {
				return replica.View{}, false
			}
			return f.shard.acquireView()
		})
		for _, id := range []uint64{1, 2} {
			isLoaded.Store(id == 1)
			time.Sleep(3 * checkInterval)
			require.True(t, other.findPostings(f.codebookLists).isComplete())
			f.requestExtensions(&extensionRequest{loadedCodebook{extensionIDs: []uint64{id}, codebook: extended}, []uint64{fixtureKeyCount}})
			time.Sleep(time.Minute)
			require.Equal(t, []uint64{id}, f.getLayers().extensionIDs)
		}
		isLoaded.Store(true)
		time.Sleep(3 * checkInterval)
		require.True(t, other.findPostings(f.codebookLists).isComplete())
		// The discarded entries that are outside the extension are too few for a sweep.
		require.InEpsilon(t, 2*fixtureKeyCount, f.getLists().GetRowCount(), idleGarbageRatio)
	})
}

func TestRecentlyMovedRowsCountAsListMemoryUntilTheListsAreSettled(t *testing.T) {
	generator, base := trainBase(t)
	topic := generator.SelectTopic(synthetic.UnseenTopic)
	f := startListFixture(t, base, 1<<30)
	f.overwriteRows(topic.FillRow)
	// The test runs the steps of maintainLists itself.
	f.stop()
	f.ctx = t.Context()
	getMapByteCount := func() int64 {
		return f.getByteCount() - f.getLists().GetByteCount() - f.getLayers().codebook.GetByteCount()
	}
	f.changeExtensions(&extensionRequest{loadedCodebook{extensionIDs: []uint64{1}, codebook: trainExtension(t, base, topic)}, []uint64{fixtureKeyCount}})
	require.Greater(t, getMapByteCount(), int64(50*fixtureKeyCount))
	for f.settling != nil {
		f.finishRelocation(t.Context())
	}
	require.Zero(t, getMapByteCount())
}
