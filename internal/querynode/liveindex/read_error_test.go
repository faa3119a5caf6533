package liveindex

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
)

func TestEveryTaskOfTheIndexReportsAReadError(t *testing.T) {
	generator, base := trainBase(t)
	workers := parallel.Workers{Count: 2, Prepare: func() {}}
	sweepLists := func(f *listFixture, _ *replica.View) {
		views := f.acquireViews()
		defer views.release()
		require.True(t, f.getLists().StartSweep().RunStep(t.Context(), views.slots, 1<<20, workers))
		require.GreaterOrEqual(t, f.getLists().GetRowCount(), int64(fixtureKeyCount))
	}
	for _, task := range []struct {
		name string
		// hasDroppedRow makes the lookup of a position read the file.
		hasDroppedRow bool
		run           func(*listFixture, *replica.View)
	}{
		{"sweep", true, sweepLists},
		{"build", false, func(f *listFixture, view *replica.View) {
			rows := backlog{end: view.Applied(), fileEnd: view.Applied()}
			require.ErrorIs(t, f.shard.findPostings(f.codebookLists).encodeNextRows(t.Context(), view, &rows), replica.ErrCorrupt)
		}},
		{"drift check", false, func(f *listFixture, view *replica.View) {
			_, err := f.getLayers().findOutliers(t.Context(), logWindow{f.shard: {0, view.Applied()}}, 100, workers)
			require.NoError(t, err)
		}},
		{"relocation", false, func(f *listFixture, _ *replica.View) {
			rows := []postings.ListedRow{{Slot: f.shard.findPostings(f.codebookLists).slot, Position: 1}}
			_, postponed := newRelocation(f.getLayers(), f.getLayers(), 0).moveRows(rows)
			require.Equal(t, rows, postponed)
		}},
		{"search", false, func(f *listFixture, view *replica.View) {
			search := f.collection.BeginSearch(0, func(read func()) { read() })
			defer search.End()
			search.AddView(f.shard, view)
			require.True(t, search.FinishViews())
			require.ErrorIs(t, search.GuardReads(func() error {
				_, _, err := search.FindHits(t.Context(), postings.Query{Vector: make([]float32, f.log.Dimension), TopK: 1})
				return err
			}), replica.ErrCorrupt)
		}},
	} {
		f := startListFixture(t, base, 1<<30)
		f.stop()
		if f.overwriteRows(generator.FillRow); task.hasDroppedRow {
			f.applyRows([]record.Row{f.log.GetRow(2)})
		}
		compacted, segments, truncateFile := f.log.MapCompactedLog(t, base.Space())
		f.replica = replica.New(replica.Config{Space: base.Space(), Allocator: &replicatest.Allocator{}, HashKey: xxhash.Sum64, ReportCorruption: func(error) {}})
		f.replica.Rebuild(compacted, segments)
		view := f.replica.AcquireView()
		truncateFile()
		task.run(f, &view)
		require.ErrorIs(t, view.GetCorruption(), replica.ErrCorrupt, task.name)
	}
}
