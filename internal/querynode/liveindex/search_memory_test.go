package liveindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

func TestRunningSearchesStayWithinTheMemoryLimit(t *testing.T) {
	// The scheduler lets searchCount preempted searches of a collection keep their buffers.
	const searchCount, memoryLimit = 64, 4 << 20
	generator, base := trainBase(t)
	f := startListFixture(t, base, memoryLimit)
	f.stop()
	f.overwriteRows(generator.FillRow)
	view, _ := f.shard.acquireView()
	defer view.Release()
	byteCount := 0
	for range searchCount {
		search := f.collection.BeginSearch(0, func(read func()) { read() })
		defer search.End()
		search.AddView(f.shard, &view)
		require.True(t, search.FinishViews())
		_, _, err := search.FindHits(t.Context(), postings.Query{Vector: make([]float32, f.log.Dimension), TopK: fixtureKeyCount})
		require.NoError(t, err)
		byteCount += search.searcher.GetByteCount()
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, byteCount, memoryLimit) })
}
