package postings_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	modelShardCount = 3
	// The codebook of projectedSeed has a projection, and so its entries have sketches.
	projectedSeed = 9
	modelKeyCount = 900
)

var modelFilters = []string{"", "", "attributes.group < 50.0", "attributes.group == 7.0", "attributes.group > 1000.0", `"b" in attributes.tags`, `key.endsWith("7")`}

// modelShard is a log and one replica of it.
type modelShard struct {
	log      replicatest.Log
	replica  *replica.Replica
	segments replicatest.SegmentSet
	slot     postings.Slot
}

// model drives lists as a query node does, on one goroutine.
type model struct {
	*testing.T
	random       *rand.Rand
	space        vector.Space
	generator    *synthetic.Generator
	codebook     *ivf.Codebook
	lists        *postings.Lists
	allocator    replicatest.Allocator
	shards       [modelShardCount]modelShard
	sweep        *postings.Sweep
	groupEncoder *postings.GroupEncoder
	// codeColumn is nil until replaceCodeColumn.
	codeColumn *postings.CodeColumn
	// replicaMutex is held by acquireViews and applyRows, which may be concurrent.
	replicaMutex sync.Mutex
	// isUnsettled is set while a result may depend on the history of the lists.
	isUnsettled bool
}

// newModel repeats the spaces above projectedSeed, with second entries.
func newModel(t *testing.T, seed uint64) *model {
	m, hasSecondEntries := &model{T: t, random: rand.New(rand.NewPCG(seed, 0))}, seed > projectedSeed
	seed %= projectedSeed + 1
	m.space = vector.Space{Dimension: []int{3, 16, 70}[seed%3], Metric: []vector.Metric{vector.L2, vector.Cosine, vector.Dot}[seed/3%3]}
	if seed == projectedSeed {
		m.space.Dimension = 384
	}
	m.generator = synthetic.New(seed, m.space.Dimension)
	trainer := ivf.NewTrainer(m.space, 150, seed)
	for range 2700 {
		trainer.AddRow(m.drawVector())
	}
	var err error
	m.codebook, err = trainer.Train(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, seed == projectedSeed, m.codebook.SketchSize() > 0)
	if hasSecondEntries {
		m.codebook = m.codebook.WithSecondEntries()
	}
	m.lists = postings.New(m.codebook)
	m.groupEncoder = m.lists.NewGroupEncoder()
	t.Cleanup(m.lists.Close)
	for index := range m.shards {
		s := &m.shards[index]
		s.log = replicatest.Log{Dimension: m.space.Dimension, FeatureVersion: feature.Latest}
		s.segments = replicatest.SegmentSet{Allocator: &m.allocator, Space: m.space}
		s.replica = replica.New(replica.Config{Space: m.space, Allocator: &m.allocator, HashKey: xxhash.Sum64, MinChunkSize: 4096, MaxChunkSize: 32768})
		s.slot = m.allocateSlot(m.lists)
	}
	return m
}

func (m *model) allocateSlot(lists *postings.Lists) postings.Slot {
	slot, err := lists.AllocateSlot()
	require.NoError(m, err)
	return slot
}

// drawVector returns a duplicate or near-duplicate of one of two vectors a third of the time.
func (m *model) drawVector() []float32 {
	values := make([]float32, m.space.Dimension)
	if m.random.IntN(3) > 0 {
		m.generator.FillRow(values, m.random.Uint64())
	} else if m.generator.FillRow(values, m.random.Uint64N(2)); m.random.IntN(2) == 0 {
		values[0] += 1e-4 * m.random.Float32()
	}
	return values
}

func (m *model) addEntry(lists *postings.Lists, slot postings.Slot, position uint64, row record.Row) {
	entry := make([]byte, m.codebook.EntrySize())
	list := m.codebook.NewEncoder().EncodeRow(vector.AsFloats(row.Vector), entry)
	lists.Add(slot, &postings.Row{Position: position, List: list, Entry: entry, Codes: m.computeCodes(row.Attributes)})
}

func (m *model) addLiveRows(lists *postings.Lists, slot postings.Slot, s *modelShard) {
	// The order of a map differs from that of the log.
	for _, position := range s.log.Replay(s.log.Head()) {
		m.addEntry(lists, slot, position, s.log.GetRow(position))
	}
}

func (m *model) writeRows(shardIndex int) {
	s, rows := &m.shards[shardIndex], make([]record.Row, 1+m.random.IntN(300))
	for index := range rows {
		rows[index] = record.Row{Key: fmt.Appendf(nil, "%d-%d", shardIndex, m.random.IntN(modelKeyCount)), Deleted: m.random.IntN(8) == 0}
		if row := &rows[index]; !row.Deleted {
			row.Vector = vector.AsBytes(m.drawVector())
			row.Attributes = encodeAttributes(map[string]any{"group": m.random.IntN(100), "tags": []string{"a", "b"}[:1+m.random.IntN(9)/8]})
			m.addEntry(m.lists, s.slot, s.log.Head()+uint64(index)+1, *row)
		}
	}
	s.log.Append(rows...)
	require.NoError(m, s.replica.Apply(s.replica.Applied()+1, s.log.GetRecordAfter(s.replica.Applied())))
}

// compactShard hands off to one segment that holds only the live rows, which empties the superseded set.
func (m *model) compactShard(s *modelShard) {
	if s.log.Head() == 0 {
		return
	}
	version, live := s.replica.Manifest().Version+1, s.log.Replay(s.log.Head())
	entry, data, err := s.log.EncodeSegment(manifest.SegmentID{End: s.log.Head(), Epoch: 1, Sequence: version},
		func(position uint64) bool { return live[string(s.log.GetRow(position).Key)] == position })
	require.NoError(m, err)
	next := manifest.Manifest{Version: version, Checkpoint: s.log.Head(), Segments: []manifest.Segment{entry}}
	segments, err := s.segments.LoadManifest(next, func(manifest.SegmentID) ([]byte, error) { return data, nil })
	require.NoError(m, err)
	require.NoError(m, s.replica.Install(next, segments))
}

func (m *model) reloadShard(s *modelShard) {
	m.lists.RetireSlot(s.slot)
	s.slot = m.allocateSlot(m.lists)
	m.addLiveRows(m.lists, s.slot, s)
}

func (m *model) acquireViews() (views []replica.View, slots postings.Views) {
	m.replicaMutex.Lock()
	defer m.replicaMutex.Unlock()
	views = make([]replica.View, modelShardCount)
	for index := range m.shards {
		views[index] = m.shards[index].replica.AcquireView()
		slots.SetView(m.shards[index].slot, uint32(index), &views[index])
	}
	return views, slots
}

// acquireBackgroundViews omits one view half of the time, as for a shard that is being rebuilt.
func (m *model) acquireBackgroundViews() (views []replica.View, slots postings.Views) {
	if views, slots = m.acquireViews(); m.random.IntN(2) == 0 {
		slots[m.shards[0].slot] = postings.ShardView{}
	}
	return views, slots
}

func (m *model) runSweepStep() {
	if m.sweep == nil {
		m.sweep = m.lists.StartSweep()
	}
	views, slots := m.acquireBackgroundViews()
	defer replica.ReleaseAll(views)
	if m.sweep.RunStep(m.Context(), slots, 2000, parallel.Workers{}) {
		m.sweep = nil
	}
}

func (m *model) encodeGroups() {
	views, slots := m.acquireBackgroundViews()
	defer replica.ReleaseAll(views)
	m.groupEncoder.StartPass()
	m.groupEncoder.RunStep(slots, 1000, math.MaxInt64)
}

type keyedHit struct {
	key      string
	distance float32
}

func copyHits(hits []replica.Hit) (copied []keyedHit) {
	for _, hit := range hits {
		copied = append(copied, keyedHit{string(hit.GetKey()), hit.Distance})
	}
	return copied
}

// selectRows returns the positions of the live rows that pass the query's filter, by slot.
func selectRows(slots postings.Views, query postings.Query) map[postings.Slot][]uint64 {
	positions := map[postings.Slot][]uint64{}
	for slot, shard := range slots {
		if shard.View == nil {
			continue
		}
		for row := range shard.View.IterateLiveRows(0, shard.MaxPosition) {
			if query.Accept(row) {
				positions[postings.Slot(slot)] = append(positions[postings.Slot(slot)], row.GetPosition())
			}
		}
	}
	return positions
}

// testEachRow returns a postings.Query.TestRows.
func testEachRow(mayMatch func(termindex.RowID) bool) func([]termindex.RowID) uint64 {
	return func(rows []termindex.RowID) (selected uint64) {
		for index, row := range rows {
			if mayMatch(row) {
				selected |= 1 << index
			}
		}
		return selected
	}
}

// searchLists derives its choices from the vector, so that a query is always searched in the same way.
func (m *model) searchLists(slots postings.Views, query postings.Query, dropsBlocks bool) (hits []keyedHit, isExact bool) {
	searcher := m.lists.NewSearcher(m.space.ComputeDistances)
	searcher.SetLongScanRowCount(1 << (math.Float32bits(query.Vector[0]) / 2 % 14))
	if dropsBlocks {
		searcher.SetMaxBlockCount(1 << (math.Float32bits(query.Vector[1]) % 11))
	}
	if query.Accept != nil && math.Float32bits(query.Vector[2])%4 > 0 {
		query.Selection = searcher.StartSelection()
		var rows []termindex.RowID
		shardSlots := make([]postings.Slot, modelShardCount)
		for slot, positions := range selectRows(slots, query) {
			shardSlots[slots[slot].ShardIndex] = slot
			for _, position := range positions {
				rows = append(rows, termindex.NewRowID(slots[slot].ShardIndex, position))
			}
		}
		slices.Sort(rows)
		query.Selection.AddRows(shardSlots, rows)
	}
	if query.Accept != nil && math.Float32bits(query.Vector[2])%3 > 0 {
		isSelected := map[termindex.RowID]bool{}
		for slot, positions := range selectRows(slots, query) {
			for _, position := range positions {
				isSelected[termindex.NewRowID(slots[slot].ShardIndex, position)] = true
			}
		}
		query.TestRows = testEachRow(func(row termindex.RowID) bool { return isSelected[row] })
	}
	// Half of the searches reach their TopK in a second stage.
	first := query
	if math.Float32bits(query.Vector[0])%2 == 0 {
		first.TopK = (query.TopK + 2) / 3
	}
	result, err := searcher.Search(context.Background(), slots, &first)
	if err == nil && first.TopK < query.TopK {
		result, err = searcher.Deepen(context.Background(), &query)
	}
	require.NoError(m, err)
	return copyHits(result.Hits), result.IsExact
}

// checkSearches compares searches with exact ones, and with those that drop no blocks.
func (m *model) checkSearches() (approximateCount int) {
	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	var sources replica.SourceList
	if sources.Reset(views); m.codeColumn != nil {
		m.checkCodes(slots)
	}
	for range 20 {
		query := postings.Query{Vector: m.drawVector(), TopK: []int{1, 10, 200}[m.random.IntN(3)], TargetRecall: []float64{0.01, 0.9}[m.random.IntN(2)]}
		query.HitShare = []float64{0, 0.1}[m.random.IntN(2)]
		var ownKey string
		if row, isLive := views[m.random.IntN(modelShardCount)].ChooseRow(m.random.Uint64()); isLive && m.random.IntN(2) == 0 {
			query.Vector, ownKey = row.GetVector(), string(row.GetKey())
		}
		attachFilter(m, &query, modelFilters[m.random.IntN(len(modelFilters))])
		all := copyHits(searchExactly(m, m.space, &sources, postings.Query{Vector: query.Vector, TopK: modelShardCount * modelKeyCount, Accept: query.Accept})[0])
		if len(all) > 0 && m.random.IntN(4) == 0 {
			query.MaxDistance = &all[m.random.IntN(min(len(all), 50))].distance
		} else if len(all) > 0 && ownKey == "" && m.random.IntN(4) == 0 {
			query.MaxDistance = new(math.Nextafter32(all[0].distance, float32(math.Inf(-1))))
		}
		hits, isExact := m.searchLists(slots, query, true)
		checkHits(m, query, hits, isExact, all, ownKey)
		if undroppedHits, _ := m.searchLists(slots, query, false); !m.isUnsettled {
			require.Equal(m, undroppedHits, hits, "the result depends on the dropped blocks")
		}
		if !isExact {
			approximateCount++
		}
	}
	return approximateCount
}

// checkHits takes every live row that passes the filter, in exact order.
func checkHits(t require.TestingT, query postings.Query, hits []keyedHit, isExact bool, all []keyedHit, ownKey string) {
	if len(all) < 128 {
		require.True(t, isExact, "only %d rows pass the filter", len(all))
	}
	all = slices.DeleteFunc(slices.Clone(all), func(hit keyedHit) bool { return query.MaxDistance != nil && hit.distance > *query.MaxDistance })
	remaining, expected := all, all[:min(len(all), query.TopK)]
	for _, hit := range hits {
		index := slices.Index(remaining, hit)
		require.GreaterOrEqual(t, index, 0, "hit %v is dead, repeated, out of order, filtered out or has a wrong distance", hit)
		remaining = remaining[index+1:]
	}
	if query.MaxDistance == nil || isExact {
		require.Len(t, hits, len(expected))
	}
	if isExact && len(expected) > 0 {
		require.Equal(t, expected, hits)
	}
	if index := slices.IndexFunc(expected, func(hit keyedHit) bool { return hit.key == ownKey }); index >= 0 {
		require.Contains(t, hits, expected[index], "a row's own vector does not find it")
	}
}

func TestSearchesMatchTheModel(t *testing.T) {
	for seed := range uint64(2 * (projectedSeed + 1)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m, approximateCount := newModel(t, seed), 0
			for step := range 120 {
				shardIndex := m.random.IntN(modelShardCount)
				switch s, choice := &m.shards[shardIndex], m.random.IntN(13); {
				case choice < 6:
					m.writeRows(shardIndex)
				case choice < 8:
					m.compactShard(s)
				case choice < 9:
					m.reloadShard(s)
				case choice < 10:
					s.replica.FreezeActiveChunk()
					m.allocator.SpillChunks(s.replica, s.replica.RetainFrozenChunks(1<<20))
				case choice < 11:
					m.encodeGroups()
				default:
					m.runSweepStep()
				}
				if step%50 == 20 {
					m.replaceCodeColumn()
				} else if step%15 == 14 {
					approximateCount += m.checkSearches()
				}
			}
			require.Positive(t, approximateCount)
		})
	}
}

func TestSweepLeavesOnlyLiveEntriesAndReusesTheirMemory(t *testing.T) {
	m := newModel(t, 1)
	var byteCounts []int64
	for range 6 {
		for step := range 30 {
			m.writeRows(step % modelShardCount)
		}
		m.reloadShard(&m.shards[0])
		views, slots := m.acquireViews()
		for sweep := m.lists.StartSweep(); !sweep.RunStep(t.Context(), slots, 1000, parallel.Workers{}); {
		}
		require.Equal(t, views[0].LiveRowCount()+views[1].LiveRowCount()+views[2].LiveRowCount(), m.lists.GetRowCount())
		replica.ReleaseAll(views)
		byteCounts = append(byteCounts, m.lists.GetByteCount())
	}
	require.Less(t, byteCounts[5], byteCounts[1]*5/4)
}

func TestDeadDuplicatesOfTheQueryChangeNoResult(t *testing.T) {
	m := newModel(t, 1)
	query, s := postings.Query{Vector: m.drawVector(), TopK: 1, TargetRecall: 0.9, MaxCandidateCount: 100}, &m.shards[0]
	row := record.Row{Key: []byte("overwritten"), Vector: vector.AsBytes(query.Vector)}
	for range 2 * query.MaxCandidateCount {
		m.addEntry(m.lists, s.slot, s.log.Head()+1, row)
		s.log.Append(row)
		require.NoError(t, s.replica.Apply(s.replica.Applied()+1, s.log.GetRecordAfter(s.replica.Applied())))
	}
	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	hits, _ := m.searchLists(slots, query, true)
	require.Equal(t, []keyedHit{{"overwritten", 0}}, hits)
}

func TestSweepWaitsForSearchesWithOlderViews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newModel(t, 1)
		m.writeRows(0)
		searchEpoch := m.lists.BeginSearch()
		require.NotNil(t, searchEpoch)
		oldViews, oldSlots := m.acquireViews()
		defer replica.ReleaseAll(oldViews)
		query := postings.Query{Vector: m.drawVector(), TopK: modelKeyCount, TargetRecall: 0.5, MaxCandidateCount: 1 << 30}
		expected, _ := m.searchLists(oldSlots, query, true)
		for range 20 {
			m.writeRows(0)
		}
		views, slots := m.acquireViews()
		defer replica.ReleaseAll(views)
		go m.lists.StartSweep().RunStep(t.Context(), slots, 1<<30, parallel.Workers{})
		synctest.Wait()
		actual, _ := m.searchLists(oldSlots, query, true)
		require.Equal(t, expected, actual)

		searchEpoch.EndRead()
		synctest.Wait()
		require.Equal(t, views[0].LiveRowCount(), m.lists.GetRowCount())
	})
}

func TestExcludedEntriesAreNotScanned(t *testing.T) {
	m := newModel(t, 1)
	for step := range 30 {
		m.writeRows(step % modelShardCount)
	}
	query := postings.Query{Vector: m.drawVector(), TopK: 10, TargetRecall: 0.5, MaxCandidateCount: 1 << 30}
	attachFilter(t, &query, "attributes.group > 1000.0")
	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	searcher := m.lists.NewSearcher(m.space.ComputeDistances)
	countScannedRows := func() int {
		result, err := searcher.Search(t.Context(), slots, &query)
		require.NoError(t, err)
		return result.ScannedRowCount
	}
	query.Selection = searcher.StartSelection()
	require.Zero(t, countScannedRows())
	row, _ := views[0].ChooseRow(1)
	query.Selection.AddPositions(m.shards[0].slot, []uint64{row.GetPosition()})
	require.Contains(t, []int{ivf.BlockRowCount, 2 * ivf.BlockRowCount}, countScannedRows())
	query.Selection = nil
	require.GreaterOrEqual(t, int64(countScannedRows()), m.lists.GetEntryCount())
}
