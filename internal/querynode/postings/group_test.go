package postings_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestGroupsSaveEntriesAndVectorsForEveryMetricAndScale(t *testing.T) {
	const dimension, distinctCount, groupCount, groupSize = 256, 6000, 40, 300
	generator := synthetic.New(1, dimension)
	for metric, scale := range map[vector.Metric]float32{vector.L2: 1e-9, vector.Cosine: 1, vector.Dot: 1e9} {
		t.Run(fmt.Sprint("metric=", metric), func(t *testing.T) {
			t.Parallel()
			fillRow := func(output []float32, index uint64) {
				if generator.FillRow(output, index); index >= distinctCount {
					generator.FillRow(output, index%groupCount)
					addNoise(output, 1, index, 0.003)
				}
				for component := range output {
					output[component] *= scale
				}
			}
			set := functionSet{fillRow, func(output []float32, index uint64) { fillRow(output, 1<<30+index) }}
			const rowCount = distinctCount + groupCount*groupSize
			c := newCorpusWithEntries(t, set, vector.Space{Dimension: dimension, Metric: metric}, distinctCount, rowCount, false)
			require.Less(t, c.lists.GetEntryCount(), int64(distinctCount+groupCount*groupSize/20))
			totals := c.requireRecall(t, c.newWorkload(t, recallQueryCount, 10, ""), defaultTarget, 1, "queries in groups")
			require.Less(t, totals.rescoredCount/recallQueryCount, groupSize*2/3)
			c.requireRecall(t, c.newWorkload(t, recallQueryCount, 10, "attributes.random < 0.1"), defaultTarget, 1, "a tenth of each group")
		})
	}
}

// applyRows writes rows to the first shard. A nil vector deletes its key.
func (m *model) applyRows(vectors map[int][]float32) {
	s := &m.shards[0]
	var rows []record.Row
	for key, values := range vectors {
		rows = append(rows, record.Row{Key: fmt.Append(nil, key), Deleted: values == nil, Vector: vector.AsBytes(values)})
	}
	slices.SortFunc(rows, func(left, right record.Row) int { return slices.Compare(left.Key, right.Key) })
	for index, row := range rows {
		if !row.Deleted {
			m.addEntry(m.lists, s.slot, s.log.Head()+uint64(index)+1, row)
		}
	}
	s.log.Append(rows...)
	m.replicaMutex.Lock()
	defer m.replicaMutex.Unlock()
	require.NoError(m, s.replica.Apply(s.replica.Applied()+1, s.log.GetRecordAfter(s.replica.Applied())))
}

func (m *model) sweepLists() {
	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	for sweep := m.lists.StartSweep(); !sweep.RunStep(context.Background(), slots, 1000, parallel.Workers{}); {
	}
}

// drawNearDuplicate returns a vector near the row of the generator at index.
func (m *model) drawNearDuplicate(index uint64, spread float64, random *rand.Rand) []float32 {
	values := make([]float32, m.space.Dimension)
	m.generator.FillRow(values, index)
	addNoise(values, 1, random.Uint64(), spread/math.Sqrt(float64(len(values))))
	return values
}

func TestEveryMemberIsFoundByItsVectorWhileRepresentativesLeave(t *testing.T) {
	for _, seed := range []uint64{projectedSeed, 2*projectedSeed + 1} {
		m, vectors := newModel(t, seed), map[int][]float32{}
		for key := 1000; key < 4000; key++ {
			vectors[key] = m.drawNearDuplicate(100, []float64{0, 1e-5, 0.01, 0.1, 0.25}[key%5], m.random)
		}
		m.applyRows(vectors)
		require.Less(t, m.lists.GetEntryCount(), int64(len(vectors)/5))
		require.Less(t, m.lists.GetDistinctShare(), 0.1)
		for firstKey := 1000; firstKey < 4000; firstKey += 750 {
			views, slots := m.acquireViews()
			searcher := m.lists.NewSearcher(m.space.ComputeDistances)
			for key := firstKey + 1; key < 4000; key += 1 + min(key%5/4, 1) {
				// This extent excludes every estimate.
				query := postings.Query{Vector: vectors[key], TopK: 1, TargetRecall: 0.5, Extent: &postings.Extent{ProbeCount: 1, MaxEstimate: -math.MaxFloat32}, MaxCandidateCount: 1 << 30}
				query.Accept = func(row replica.StoredRow) bool { return string(row.GetKey()) == fmt.Sprint(key) }
				query.TestRows = testEachRow(func(row termindex.RowID) bool { return row.GetPosition() == uint64(key-999) })
				result, err := searcher.Search(t.Context(), slots, &query)
				require.NoError(t, err)
				require.Len(t, result.Hits, 1, "key %d", key)
			}
			replica.ReleaseAll(views)
			deleted := map[int][]float32{}
			for key := firstKey; key < firstKey+750; key++ {
				deleted[key] = nil
			}
			m.encodeGroups()
			m.applyRows(deleted)
			m.sweepLists()
		}
		require.Zero(t, m.lists.GetEntryCount())
	}
}

func TestSweepErasesTheCodeOfADeletedRepresentative(t *testing.T) {
	m, vectors := newModel(t, projectedSeed), map[int][]float32{}
	for key := 100; key < 200; key++ {
		vectors[key] = m.drawNearDuplicate(100, 0.05, m.random)
	}
	m.applyRows(vectors)
	entry := make([]byte, m.codebook.EntrySize())
	m.codebook.NewEncoder().EncodeRow(vectors[100], entry)
	require.Equal(t, 2, m.lists.CountEntriesWithSketch(m.codebook.GetSketch(entry)), "a group has two entries")
	m.applyRows(map[int][]float32{100: nil})
	entryCount := m.lists.GetEntryCount()
	m.sweepLists()
	require.Zero(t, m.lists.CountEntriesWithSketch(m.codebook.GetSketch(entry)))
	require.Equal(t, entryCount, m.lists.GetEntryCount())
	require.False(t, m.lists.HasOrphans())
}

func TestRowsThatAreWrittenAgainLeaveNoGroups(t *testing.T) {
	for _, seed := range []uint64{projectedSeed, 2*projectedSeed + 1} {
		m, vectors := newModel(t, seed), map[int][]float32{}
		for key := range 500 {
			vectors[key] = m.drawNearDuplicate(uint64(100+key), 0, m.random)
		}
		m.applyRows(vectors)
		entryCount := m.lists.GetEntryCount()
		for range 3 {
			m.applyRows(vectors)
			m.sweepLists()
			require.InEpsilon(t, entryCount, m.lists.GetEntryCount(), 0.02)
			require.InEpsilon(t, 1, m.lists.GetDistinctShare(), 0.02)
		}
	}
}

func TestSearchesHoldWhileGroupsChangeConcurrently(t *testing.T) {
	const keyCount, topK = 1500, 40
	for _, seed := range []uint64{projectedSeed, 2*projectedSeed + 1} {
		m := newModel(t, seed)
		writeKeys := func(count int, getKey func(index int) int) {
			vectors := map[int][]float32{}
			for index := range count {
				// Groups of every size form, because the low indexes are the most frequent.
				vectors[getKey(index)] = m.drawNearDuplicate(m.random.Uint64N(1+m.random.Uint64N(1+m.random.Uint64N(400))), 0.05, m.random)
			}
			m.applyRows(vectors)
		}
		writeKeys(keyCount, func(index int) int { return index })
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		repeatWithViews := func(task func(postings.Views)) {
			tasks.Go(func() {
				for ctx.Err() == nil && !t.Failed() {
					epoch := m.lists.BeginSearch()
					views, slots := m.acquireViews()
					task(slots)
					replica.ReleaseAll(views)
					epoch.EndRead()
				}
			})
		}
		repeatWithViews(func(slots postings.Views) {
			m.groupEncoder.StartPass()
			m.groupEncoder.RunStep(slots, 100, math.MaxInt64)
		})
		for stream := range uint64(2) {
			searcher, random := m.lists.NewSearcher(m.space.ComputeDistances), rand.New(rand.NewPCG(stream, 0))
			repeatWithViews(func(slots postings.Views) {
				rows := slices.Collect(slots[0].View.IterateLiveRows(0, math.MaxUint64))
				own := rows[random.IntN(len(rows))]
				query := postings.Query{Vector: own.GetVector(), TopK: topK, TargetRecall: 0.9, MaxCandidateCount: 1 << 30}
				if stream == 0 {
					// Exactly topK rows pass, so the selection must lose none.
					random.Shuffle(len(rows), func(left, right int) { rows[left], rows[right] = rows[right], rows[left] })
					rows = append(slices.DeleteFunc(rows, func(row replica.StoredRow) bool { return row == own })[:topK-1], own)
					query.Accept = func(row replica.StoredRow) bool { return slices.Contains(rows, row) }
					query.Selection = searcher.StartSelection()
					for _, row := range rows {
						query.Selection.AddPositions(0, []uint64{row.GetPosition()})
					}
				}
				result, err := searcher.Search(context.Background(), slots, &query)
				if assert.NoError(t, err) && assert.Len(t, result.Hits, topK) {
					assert.Equal(t, own.GetKey(), result.Hits[0].GetKey())
				}
			})
		}
		tasks.Go(func() {
			for ctx.Err() == nil {
				m.sweepLists()
			}
		})
		for range 300 {
			writeKeys(30, func(int) int { return m.random.IntN(keyCount) })
		}
		cancel()
		tasks.Wait()
		m.sweepLists()
		require.EqualValues(t, keyCount, m.lists.GetRowCount())
	}
}
