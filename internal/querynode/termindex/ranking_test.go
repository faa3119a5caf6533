package termindex

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

var testTextIndex = &metapb.TextIndex{Id: 7, Attributes: []string{"caption", "tags"}, Language: "english"}

// setTextIndex returns the column once it is built.
func (f *fixture) setTextIndex(index *metapb.TextIndex) termquery.Column {
	f.collection.SetTextIndex(index, analyzer.OriginalVersion)
	f.waitUntilIdle()
	key, _ := f.collection.FindTextColumn(index.GetId(), analyzer.OriginalVersion)
	return key
}

func (m *model) drawCaption() string {
	words := make([]string, m.drawSkewed(40))
	for index := range words {
		words[index] = fmt.Sprint("w", m.drawSkewed(400))
	}
	if m.random.IntN(300) == 0 {
		words = append(words, slices.Repeat([]string{"w3"}, 300)...)
	}
	return strings.Join(words, " ")
}

func (m *model) drawTextQuery(key termquery.Column) *textquery.Query {
	weights := map[string]float32{}
	for range m.drawSkewed(10) + int(convertBool(m.random.IntN(30) > 0)) {
		rank := m.drawSkewed(500)
		weights[[]string{fmt.Sprint("w", rank), "common"}[m.random.IntN(10)/9]] = textquery.ComputeWeight(uint64(1000/(rank+1)), 1000)
	}
	var terms []textquery.Term
	for word, weight := range weights {
		terms = append(terms, textquery.Term{Word: word, Weight: weight})
	}
	return textquery.New(key, terms, m.random.IntN(4) == 0, float32(1+m.random.IntN(30)))
}

// scoreLiveRows returns the score of each live row outside uncovered, which is 0 without a match.
func (r *read) scoreLiveRows(query *textquery.Query, uncovered []Range) map[RowID]float32 {
	scores := map[RowID]float32{}
	for shardIndex, applied := range r.applied {
		if applied > 0 {
			for row := range r.views[shardIndex].IterateLiveRows(0, applied) {
				if id := NewRowID(uint32(shardIndex), row.GetPosition()); !(&statistics{uncovered: uncovered}).isUncovered(id) {
					scores[id] = query.ScoreAttributes(row.GetAttributes())
				}
			}
		}
	}
	return scores
}

// findBestRows returns the scores of the topK best rows of ranking that isLive accepts, and of their ties.
func findBestRows(t testing.TB, ranking *Ranking, topK int, isLive func(RowID) bool) map[RowID]float32 {
	scores := map[RowID]float32{}
	var minScore float32
	for hasMore := true; hasMore; {
		var rows []ScoredRow
		rows, hasMore = ranking.FindNextRows(minScore)
		for _, row := range rows {
			if isLive(row.ID) {
				require.True(t, scores[row.ID] == 0 || ranking.GetError() != nil, "row %x is returned twice", row.ID)
				scores[row.ID] = row.Score
			}
		}
		minScore = keepBestScores(scores, topK)
	}
	return scores
}

func keepBestScores(scores map[RowID]float32, topK int) (minScore float32) {
	if sorted := slices.Sorted(maps.Values(scores)); len(sorted) >= topK {
		minScore = sorted[len(sorted)-topK]
	}
	maps.DeleteFunc(scores, func(_ RowID, score float32) bool { return score < minScore || score == 0 })
	return minScore
}

// checkRanking compares every way to read a ranking with the scores of the rows' attributes.
func (f *fixture) checkRanking(r *read, query *textquery.Query, topK int) (isComplete bool, _ error) {
	ranking := f.collection.StartRanking(query, r.applied)
	defer ranking.Release()
	expected := r.scoreLiveRows(query, ranking.GetUncoveredRanges())
	isLive := func(id RowID) bool {
		_, isLive := r.views[id.GetShardIndex()].FindLiveRow(id.GetPosition())
		return isLive
	}
	scored := map[RowID]float32{}
	for _, row := range ranking.ScoreRows(slices.Sorted(maps.Keys(expected))) {
		scored[row.ID] = row.Score
	}
	best := findBestRows(f.t, ranking, topK, isLive)
	if err := ranking.GetError(); err != nil {
		return false, err
	}
	keepBestScores(expected, math.MaxInt)
	require.Equal(f.t, expected, scored, query.Terms)
	keepBestScores(expected, topK)
	require.Equal(f.t, expected, best, query.Terms)
	return len(ranking.GetUncoveredRanges()) == 0, nil
}

func (m *model) checkRandomRanking(r *read) {
	key, _ := m.collection.FindTextColumn(testTextIndex.Id, analyzer.OriginalVersion)
	query := m.drawTextQuery(key)
	isComplete, err := m.checkRanking(r, query, 1+m.drawSkewed(100))
	if m.completeCount += int(convertBool(isComplete)); err == nil {
		_, err = m.checkFilter(r, filter.RequireText(nil, query), m.random)
	}
	require.True(m.t, err == nil || m.mayBeCorrupt, err)
}

func TestRankingsEqualPlainScoring(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			m := &model{random: random, keyCount: []int{30, 500, 100_000}[seed%3], hasText: true}
			m.fixture = newFixture(t, 1+random.IntN(5), func(n *Node) {
				if useSmallFiles(n); seed%4 == 3 {
					n.MemoryLimit = 1 << 20
				} else if seed%4 == 2 {
					n.memtableRowCount = 300
				}
			})
			for step := range 400 {
				// The index is added to a collection with rows, and again after each restart.
				if step >= 20 {
					m.collection.SetTextIndex(testTextIndex, analyzer.OriginalVersion)
				}
				m.runStep(seed >= 3)
			}
			require.Positive(t, m.completeCount)
		})
	}
}

func (f *fixture) writeCaptions(firstKey, count int, getCaption func(index int) string) {
	for index := firstKey; index < firstKey+count; index++ {
		f.writeRows(f.shards[index%len(f.shards)], f.newRow(fmt.Sprint(index), map[string]any{"caption": getCaption(index)}))
	}
	f.waitUntilIdle()
}

func TestRankingSkipsPostingsThatCannotReachTheTopK(t *testing.T) {
	const rowCount = 40_000
	f := newFixture(t, 2, func(n *Node) { n.memtableRowCount = 1000 })
	key := f.setTextIndex(testTextIndex)
	f.writeCaptions(0, rowCount, func(index int) string {
		if index%2001 == 0 {
			return "photo rare"
		}
		return "photo of something else" + strings.Repeat(" again", index%7)
	})
	for _, terms := range [][]textquery.Term{{{Word: "photo", Weight: 0.1}}, {{Word: "photo", Weight: 0.1}, {Word: "rare", Weight: 9}}} {
		r, query := f.beginRead(nil), textquery.New(key, terms, false, 7)
		ranking := f.collection.StartRanking(query, r.applied)
		require.Len(t, findBestRows(t, ranking, 3, func(RowID) bool { return true }), 20)
		require.Less(t, ranking.GetDecodedCount(), rowCount/4, terms)
		ranking.Release()
		// With half of the shards, the long list is read by runs.
		isComplete, err := f.checkRanking(f.beginRead(func(shardIndex int) bool { return shardIndex == 1 }), query, 50)
		require.True(t, isComplete && err == nil, err)
	}
}

func TestStatisticsCountOnlyTheLiveRowsOfTheReadShards(t *testing.T) {
	f := newFixture(t, 2, useSmallFiles)
	key := f.setTextIndex(testTextIndex)
	f.writeCaptions(0, 100, func(int) string { return "old old old words" })
	f.writeCaptions(0, 90, func(int) string { return "new words" })
	f.writeRows(f.shards[0], record.Row{Key: []byte("0"), Deleted: true})
	r := f.beginRead(func(shardIndex int) bool { return shardIndex == 0 })
	statistics, _ := f.computeStatistics(r, key, testLengthCount, "absent", "new", "old", "word")
	require.Equal(t, TextStatistics{WordCount: 44*2 + 5*4, MatchCounts: []uint64{0, 44, 5, 49}}, statistics)
}

const testLengthCount = 1 << 15

// computeStatistics takes words that ascend. testedCount is the number of rows whose liveness has been tested.
func (f *fixture) computeStatistics(r *read, key termquery.Column, lengthCount int, words ...string) (_ TextStatistics, testedCount int) {
	var terms []textquery.Term
	for _, word := range words {
		terms = append(terms, textquery.Term{Word: word})
	}
	var liveRowCount int64
	for _, view := range r.views {
		if view != nil {
			liveRowCount += view.LiveRowCount()
		}
	}
	ranking := f.collection.StartRanking(textquery.New(key, terms, false, 1), r.applied)
	defer ranking.Release()
	statistics, err := ranking.ComputeStatistics(liveRowCount, lengthCount, func(rows []RowID) ([]RowID, error) {
		require.True(f.t, slices.IsSorted(rows))
		testedCount += len(rows)
		return slices.DeleteFunc(rows, func(id RowID) bool {
			_, isLive := r.views[id.GetShardIndex()].FindLiveRow(id.GetPosition())
			return !isLive
		}), nil
	})
	require.NoError(f.t, err)
	return statistics, testedCount
}

// disableMerges keeps the superseded rows in the files of a test.
func disableMerges(n *Node) { n.maxMergedRowCount = 0 }

func TestStatisticsOfARareWordAreExactAfterManyUpdates(t *testing.T) {
	f := newFixture(t, 2, disableMerges)
	key := f.setTextIndex(testTextIndex)
	f.writeCaptions(0, 60_000, func(index int) string { return []string{"cat photo", "dog photo"}[index/57_000] })
	for range 500 {
		f.writeCaptions(0, 40, func(int) string { return "eiffel photo" })
	}
	for range 3 {
		f.writeCaptions(57_000, 3000, func(int) string { return "dog photo" })
	}
	statistics, _ := f.computeStatistics(f.beginRead(nil), key, 0, "dog", "eiffel")
	require.Equal(t, []uint64{3000, 40}, statistics.MatchCounts)
	statistics, testedCount := f.computeStatistics(f.beginRead(nil), key, 0, "cat")
	require.InEpsilon(t, 57_000-40, statistics.MatchCounts[0], 0.01)
	require.Less(t, testedCount, 3*minLivePostingCount)
}

func TestWordCountOmitsTheLengthsOfSupersededRows(t *testing.T) {
	for _, rowCount := range []int{20_000, 4 * testLengthCount} {
		f := newFixture(t, 4, disableMerges)
		key := f.setTextIndex(testTextIndex)
		getCaption := func(index int) string { return strings.Repeat("a ", 1+index%7) }
		f.writeCaptions(0, rowCount/4, func(int) string { return strings.Repeat("keyword ", 50) })
		f.writeCaptions(0, rowCount, getCaption)
		expected := 0
		for index := range rowCount {
			expected += len(getCaption(index)) / 2
		}
		statistics, _ := f.computeStatistics(f.beginRead(nil), key, testLengthCount)
		if require.InEpsilon(t, expected, statistics.WordCount, 0.02); rowCount <= testLengthCount {
			require.EqualValues(t, expected, statistics.WordCount)
		}
	}
}

func TestStatisticsOfAFrequentWordOmitItsSupersededRows(t *testing.T) {
	const rowCount = 60_000
	f := newFixture(t, 2, func(n *Node) { n.memtableRowCount = 7000 })
	key := f.setTextIndex(testTextIndex)
	f.writeCaptions(0, rowCount, func(int) string { return "draft photo" })
	f.writeCaptions(6, rowCount/3-6, func(int) string { return "cat photo" })
	f.writeCaptions(rowCount/3, 2*rowCount/3, func(index int) string { return []string{"dog photo", "dog photo", "bird photo"}[index%3] })
	f.writeCaptions(rowCount/3, rowCount/3, func(int) string { return "cat photo" })
	for _, shardCount := range []int{2, 1} {
		r, liveRowCount := f.beginRead(func(shardIndex int) bool { return shardIndex < shardCount }), rowCount/2*shardCount
		statistics, _ := f.computeStatistics(r, key, 0, "cat", "dog", "draft", "photo")
		counts := statistics.MatchCounts
		require.InEpsilon(t, liveRowCount*2/3, counts[0], 0.15)
		require.InEpsilon(t, liveRowCount*2/9, counts[1], 0.15)
		require.Less(t, counts[2], uint64(liveRowCount/100))
		require.InEpsilon(t, liveRowCount, counts[3], 0.01)
	}
}

func TestTextColumnFollowsTheCatalog(t *testing.T) {
	f := newFixture(t, 1, useSmallFiles)
	f.writeCaptions(0, 100, func(int) string { return "red bicycle" })
	f.setTextIndex(nil)
	require.Empty(t, f.collection.getColumns())
	require.Zero(t, f.collection.GetBuiltTextIndexID(0, 100))

	key := f.setTextIndex(testTextIndex)
	require.Equal(t, testTextIndex.Id, f.collection.GetBuiltTextIndexID(0, 100))
	f.saveState()
	f.restartNode()
	restoredFile := f.collection.columns.Load().byKey[key].layout.segments[0].segment
	require.Equal(t, key, f.setTextIndex(testTextIndex))
	require.Same(t, restoredFile, f.collection.columns.Load().byKey[key].layout.segments[0].segment)
	f.collection.maintainColumns(time.Now().Add(2 * maxIdleTime))
	require.Equal(t, testTextIndex.Id, f.collection.GetBuiltTextIndexID(0, 100), "a text index without searches is kept")

	f.setTextIndex(nil)
	ranking := f.collection.StartRanking(textquery.New(key, []textquery.Term{{Word: "red", Weight: 1}}, false, 1), []uint64{100})
	require.Equal(t, []Range{{0, 0, 100}}, ranking.GetUncoveredRanges())
	ranking.Release()
	require.Empty(t, f.collection.getColumns())
	f.saveState()
	require.Eventually(t, func() bool {
		entries, _ := os.ReadDir(f.directory)
		return len(entries) == 1 && entries[0].Name() == stateFileName
	}, time.Minute, time.Millisecond)
}

func TestTextIndexOfAnEarlierAnalyzerServesDuringItsRebuild(t *testing.T) {
	f := newFixture(t, 1, useSmallFiles)
	f.writeCaptions(0, 100, func(int) string { return "plage\u202f!" })
	originalKey := f.setTextIndex(testTextIndex)
	_, err := f.collection.FindTextColumn(testTextIndex.Id, analyzer.LatestVersion)
	require.ErrorIs(t, err, ErrTextIndexUnknown)

	f.faults.SetRules(faults.Rule{Point: FaultWriteFile, Action: faults.Hang})
	f.collection.SetTextIndex(testTextIndex, analyzer.LatestVersion)
	require.Equal(t, testTextIndex.Id, f.collection.GetBuiltTextIndexID(0, 100))
	require.False(t, f.collection.HasLatestTextColumn(testTextIndex.Id, 0, 100))
	f.faults.SetRules()
	f.waitUntilIdle()
	require.True(t, f.collection.HasLatestTextColumn(testTextIndex.Id, 0, 100))
	latestKey, err := f.collection.FindTextColumn(testTextIndex.Id, analyzer.LatestVersion)
	require.NoError(t, err)
	for key, expected := range map[termquery.Column][]uint64{originalKey: {0, 100}, latestKey: {100, 0}} {
		statistics, _ := f.computeStatistics(f.beginRead(nil), key, 0, "plage", "plage ")
		require.Equal(t, expected, statistics.MatchCounts)
	}

	rebuilt := testTextIndex.CloneVT()
	rebuilt.AnalyzerVersion = uint32(analyzer.LatestVersion)
	f.collection.SetTextIndex(rebuilt, analyzer.LatestVersion)
	_, err = f.collection.FindTextColumn(testTextIndex.Id, analyzer.OriginalVersion)
	require.ErrorIs(t, err, ErrTextIndexRebuilt)
	require.Len(t, f.collection.getColumns(), 1)
	require.Equal(t, testTextIndex.Id, f.collection.GetBuiltTextIndexID(0, 100))
}
