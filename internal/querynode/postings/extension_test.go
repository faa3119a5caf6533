package postings_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// trainExtension returns a layer with more lists than earlier has for the same rows, so that many of them move.
func (m *model) trainExtension(earlier *ivf.Codebook) *ivf.Codebook {
	trainer := earlier.NewExtensionTrainer(200, m.random.Uint64())
	for range 3200 {
		trainer.AddRow(m.drawVector())
	}
	trained, err := trainer.Train(m.Context(), 1)
	require.NoError(m, err)
	fitter := trained.NewGateFitter()
	for range 2000 {
		fitter.AddRow(m.drawVector())
	}
	return fitter.FitGate()
}

// moveRows adds each live one of rows whose list changes, or all if isReplaced, and returns those.
func (m *model) moveRows(rows []postings.ListedRow, isReplaced bool) (moved []postings.ListedRow) {
	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	encoder, entry := m.codebook.NewEncoder(), make([]byte, m.codebook.EntrySize())
	for _, listed := range rows {
		row, isLive := slots[listed.Slot].View.FindLiveRow(listed.Position)
		if !isLive {
			continue
		}
		if list := encoder.EncodeRow(vector.AsFloats(row.GetStoredVector()), entry); isReplaced || list != listed.List {
			m.lists.AddDuplicate(listed.Slot, &postings.Row{Position: listed.Position, List: list, Entry: entry, Codes: m.computeCodes(row.GetAttributes())})
			moved = append(moved, listed)
		}
	}
	return moved
}

func (m *model) changeExtensions(sharedLayerCount int, addsLayer bool) {
	previous, shared := m.lists, m.codebook.ListLayers()[sharedLayerCount-1]
	var replacedRows []postings.ListedRow
	for list := shared.ListCount(); list < m.codebook.ListCount(); list++ {
		replacedRows = previous.AppendRows(replacedRows, uint32(list))
	}
	if m.codebook = shared; addsLayer {
		m.codebook = m.trainExtension(shared)
	}
	m.lists, m.isUnsettled, m.sweep = previous.ChangeExtensions(m.codebook, sharedLayerCount), true, nil
	m.moveRows(replacedRows, true)
	require.False(m, m.lists.NewSearcher(nil).StartSelection().IsAll(), "unsettled lists cannot locate rows")
	previous.StopLocating()
	previous.FreeLists(shared.ListCount())
}

func (m *model) listUnsettledRows() (rows []postings.ListedRow) {
	for list := range uint32(m.codebook.ListCount()) {
		rows = m.lists.AppendUnsettledRows(rows, list)
	}
	return rows
}

func TestSettlingLocatesNoRowInAListThatIsAboutToBeFreed(t *testing.T) {
	m := newModel(t, 1)
	for step := range 12 {
		m.writeRows(step % modelShardCount)
	}
	moveUnsettledRows := func() {
		require.NoError(t, m.lists.RemoveRows(t.Context(), m.moveRows(m.listUnsettledRows(), false), parallel.Workers{}))
	}
	m.changeExtensions(1, true)
	moveUnsettledRows()

	// The last reader of the replaced lists is preempted before it frees them.
	searchEpoch, preempted, resumed := m.lists.BeginSearch(), make(chan struct{}), make(chan struct{})
	m.lists.Defer(func() {
		close(preempted)
		<-resumed
	})
	m.changeExtensions(1, true)
	var reader sync.WaitGroup
	reader.Go(searchEpoch.EndRead)
	<-preempted
	moveUnsettledRows()
	require.NoError(t, m.lists.FinishSettling(t.Context(), parallel.Workers{}))
	close(resumed)
	reader.Wait()
	for range 5 {
		m.checkSearches()
	}
}

func TestSelectionOfUnsettledListsSkipsTheRowsThatArrivedLater(t *testing.T) {
	const arrivedCount = 20_000
	for _, seed := range []uint64{1, 2} {
		m, vectors := newModel(t, seed), map[int][]float32{}
		addRows := func(firstKey, count int) {
			clear(vectors)
			for key := firstKey; key < firstKey+count; key++ {
				vectors[key] = make([]float32, m.space.Dimension)
				m.generator.FillRow(vectors[key], uint64(key))
			}
			m.applyRows(vectors)
		}
		addRows(0, 1000)
		m.changeExtensions(1, true)
		moved := m.moveRows(m.listUnsettledRows(), false)
		require.NotEmpty(t, moved)
		require.NoError(t, m.lists.RemoveRows(t.Context(), moved, parallel.Workers{}))
		addRows(1000, arrivedCount)
		// This sweep moves the marked entries.
		m.applyRows(map[int][]float32{0: nil, 10: nil, 100: nil, 200: nil, 300: nil, 400: nil, 500: nil})
		m.sweepLists()

		views, slots := m.acquireViews()
		searcher := m.lists.NewSearcher(m.space.ComputeDistances)
		query := postings.Query{Vector: m.drawVector(), TopK: 1000, TargetRecall: 0.9, MaxCandidateCount: 1 << 30, Selection: searcher.StartSelection()}
		query.TestRows = testEachRow(func(row termindex.RowID) bool { return row.GetPosition() <= 1000 })
		for position := range uint64(1000) {
			query.Selection.AddPositions(m.shards[0].slot, []uint64{position + 1})
		}
		result, err := searcher.Search(t.Context(), slots, &query)
		require.NoError(t, err)
		require.Equal(t, 1000-7, len(result.Hits))
		require.Less(t, result.RefinedRowCount, 2500, "seed %d", seed)
		replica.ReleaseAll(views)
	}
}

func TestGroupThatFormsDuringASearchIsNotHiddenByAStaleEntryWithItsID(t *testing.T) {
	const vectorCount = 400
	m := newModel(t, 2)
	s := &m.shards[0]
	var rows, singleRows []record.Row
	for index := range 2 * vectorCount {
		values := make([]float32, m.space.Dimension)
		m.generator.FillRow(values, uint64(index))
		for range 1 + 2*(index%2) {
			rows = append(rows, record.Row{Key: fmt.Append(nil, len(rows)), Vector: vector.AsBytes(values)})
			m.addEntry(m.lists, s.slot, uint64(len(rows)), rows[len(rows)-1])
		}
		if index%2 == 0 {
			singleRows = append(singleRows, rows[len(rows)-1])
		}
	}
	s.log.Append(rows...)
	require.NoError(t, s.replica.Apply(1, s.log.GetRecordAfter(0)))
	// The groups that move leave their second entries behind, and their IDs become free.
	m.changeExtensions(1, true)
	require.NoError(t, m.lists.RemoveRows(t.Context(), m.moveRows(m.listUnsettledRows(), false), parallel.Workers{}))

	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	defer m.lists.BeginSearch().EndRead()
	query, position := postings.Query{Vector: m.drawVector(), TopK: len(rows), TargetRecall: 0.9, MaxCandidateCount: 1 << 30}, uint64(len(rows))
	query.Accept = func(replica.StoredRow) bool {
		if len(singleRows) > 0 && m.random.IntN(2) == 0 {
			position++
			m.addEntry(m.lists, s.slot, position, singleRows[0])
			singleRows = singleRows[1:]
		}
		return true
	}
	result, err := m.lists.NewSearcher(m.space.ComputeDistances).Search(t.Context(), slots, &query)
	require.NoError(t, err)
	require.Equal(t, len(rows), len(result.Hits))
}

func TestSearchesMatchTheModelWhileExtensionsChange(t *testing.T) {
	for _, seed := range []uint64{1, 5, projectedSeed, projectedSeed + 2, 2*projectedSeed + 1} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m, movedCount := newModel(t, seed), 0
			for _, change := range []struct {
				sharedLayerCount   int
				addsLayer, settles bool
			}{{1, true, false}, {2, true, true}, {2, true, false}, {1, true, false}, {1, false, true}} {
				for step := range 6 {
					m.writeRows(step % modelShardCount)
				}
				m.changeExtensions(change.sharedLayerCount, change.addsLayer)
				m.checkSearches()
				// A third of the moving rows then has one pair of entries more, and another third has moved.
				rows := m.listUnsettledRows()
				m.random.Shuffle(len(rows), func(left, right int) { rows[left], rows[right] = rows[right], rows[left] })
				moved := m.moveRows(rows[:2*len(rows)/3], false)
				require.NoError(t, m.lists.RemoveRows(t.Context(), moved[:len(moved)/2], parallel.Workers{}))
				if m.writeRows(0); m.codeColumn == nil {
					m.replaceCodeColumn()
				}
				m.runSweepStep()
				m.encodeGroups()
				m.checkSearches()
				if movedCount += len(moved); change.settles {
					require.NoError(t, m.lists.RemoveRows(t.Context(), m.moveRows(m.listUnsettledRows(), false), parallel.Workers{}))
					require.NoError(t, m.lists.FinishSettling(t.Context(), parallel.Workers{}))
					m.isUnsettled = false
					m.checkSearches()
				}
			}
			require.Greater(t, movedCount, 100)

			views, slots := m.acquireViews()
			defer replica.ReleaseAll(views)
			m.lists.StartSweep().RunStep(t.Context(), slots, 1<<30, parallel.Workers{})
			var liveRowCount int64
			for view := range slices.Values(views) {
				liveRowCount += view.LiveRowCount()
			}
			require.Equal(t, liveRowCount, m.lists.GetRowCount())
		})
	}
}

func TestRunningSearchIgnoresTheRowsThatReturnFromAnExtension(t *testing.T) {
	m := newModel(t, 1)
	m.changeExtensions(1, true)
	require.NoError(t, m.lists.FinishSettling(t.Context(), parallel.Workers{}))
	for step := range 6 {
		m.writeRows(step % modelShardCount)
	}
	require.Positive(t, m.lists.CountRowsFrom(m.codebook.ListLayers()[0].ListCount()))
	searchEpoch := m.lists.BeginSearch()
	defer searchEpoch.EndRead()
	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	query := postings.Query{Vector: m.drawVector(), TopK: modelShardCount * modelKeyCount, TargetRecall: 0.5, MaxCandidateCount: 1 << 30}
	expected, _ := m.searchLists(slots, query, true)
	query.Yield = sync.OnceFunc(func() { m.changeExtensions(1, false) })
	actual, _ := m.searchLists(slots, query, true)
	require.Equal(t, expected, actual)
}
