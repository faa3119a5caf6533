package postings_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

func TestEntryCodesSelectEveryRowOfTheirTermsThroughSweeps(t *testing.T) {
	const termCount = 100
	for _, seed := range []uint64{1, projectedSeed + 2} {
		m := newModel(t, seed)
		for step := range 30 {
			m.writeRows(step % modelShardCount)
		}
		views, slots := m.acquireViews()
		searcher, codes := m.lists.NewSearcher(m.space.ComputeDistances), m.lists.NewEntryCodes()
		var queries [termCount]postings.Query
		var termLists [termCount][]atomic.Uint64
		for term := range queries {
			queries[term] = postings.Query{Vector: m.drawVector(), TopK: modelShardCount * modelKeyCount, TargetRecall: 0.5}
			attachFilter(t, &queries[term], fmt.Sprint("attributes.group == ", term))
			termLists[term] = make([]atomic.Uint64, (m.codebook.ListCount()+63)/64)
			for slot, positions := range selectRows(slots, queries[term]) {
				for _, position := range positions {
					codes.AddRows(m.lists, []postings.Slot{slot}, []termindex.RowID{termindex.NewRowID(0, position)}, func(int) *postings.CodedTerm {
						return &postings.CodedTerm{Code: uint8(postings.FirstCode + 2*term), Lists: termLists[term]}
					})
				}
			}
		}
		checkTerms := func() (scannedCount, allScannedCount int) {
			for term, query := range queries {
				result, err := searcher.Search(t.Context(), slots, &query)
				require.NoError(t, err)
				expected := copyHits(result.Hits)
				allScannedCount += result.ScannedRowCount

				var accepted postings.CodeSet
				accepted.Add(uint8(postings.FirstCode + 2*term))
				query.Selection = searcher.StartSelection()
				query.Selection.AddCodes(codes, accepted, cast.Slice[uint64](termLists[term]))
				result, err = searcher.Search(t.Context(), slots, &query)
				require.NoError(t, err)
				require.Equal(t, expected, copyHits(result.Hits), "term %d", term)
				scannedCount += result.ScannedRowCount
			}
			return scannedCount, allScannedCount
		}
		scannedCount, allScannedCount := checkTerms()
		require.Less(t, scannedCount, allScannedCount/4)
		require.Zero(t, codes.EstimateRewrittenShare(m.lists))

		// After the second sweep, the locations of a list have the parity that they had at first.
		for range 2 {
			replica.ReleaseAll(views)
			m.deleteSomeRows()
			views, slots = m.acquireViews()
			for sweep := m.lists.StartSweep(); !sweep.RunStep(t.Context(), slots, 1000, parallel.Workers{}); {
			}
			checkTerms()
		}
		replica.ReleaseAll(views)
		require.Positive(t, codes.EstimateRewrittenShare(m.lists))
		require.True(t, codes.IsValid(m.lists))
		m.reloadShard(&m.shards[0])
		require.False(t, codes.IsValid(m.lists))
	}
}

func TestEntryCodesSelectAGroupOnlyForTheTermsOfItsMembers(t *testing.T) {
	const memberCount, groupCount = 100, 20
	m, vectors := newModel(t, projectedSeed), map[int][]float32{}
	for key := range groupCount * memberCount {
		vectors[10_000+key] = m.drawNearDuplicate(uint64(key/memberCount), 0.01, m.random)
	}
	m.applyRows(vectors)
	views, slots := m.acquireViews()
	defer replica.ReleaseAll(views)
	searcher, codes := m.lists.NewSearcher(m.space.ComputeDistances), m.lists.NewEntryCodes()
	lists := make([]atomic.Uint64, (m.codebook.ListCount()+63)/64)
	// Each group has every third code, from the first to the last.
	getCode := func(index int) uint8 { return uint8(postings.FirstCode + 3*(index%(postings.CodeCount/3))) }
	var rows []termindex.RowID
	for position := range uint64(len(vectors)) {
		rows = append(rows, termindex.NewRowID(0, position+1))
	}
	codes.AddRows(m.lists, []postings.Slot{m.shards[0].slot}, rows, func(index int) *postings.CodedTerm { return &postings.CodedTerm{Code: getCode(index), Lists: lists} })
	for offset := range postings.CodeCount {
		var accepted postings.CodeSet
		accepted.Add(uint8(postings.FirstCode + offset))
		query := postings.Query{Vector: m.drawVector(), TopK: len(vectors), TargetRecall: 0.5, MaxCandidateCount: 1 << 30, Selection: searcher.StartSelection()}
		query.Selection.AddCodes(codes, accepted, cast.Slice[uint64](lists))
		result, err := searcher.Search(t.Context(), slots, &query)
		require.NoError(t, err)
		matchCount := 0
		for _, hit := range result.Hits {
			if int(getCode(int(hit.GetPosition()-1))) == postings.FirstCode+offset {
				matchCount++
			}
		}
		if offset%3 == 0 {
			require.Equal(t, len(vectors)/(postings.CodeCount/3), matchCount, "code offset %d", offset)
		} else {
			require.Zero(t, result.ScannedRowCount, "code offset %d", offset)
		}
	}
}

func (m *model) deleteSomeRows() {
	for shardIndex := range m.shards {
		s := &m.shards[shardIndex]
		for range modelKeyCount / 4 {
			s.log.Append(record.Row{Key: fmt.Appendf(nil, "%d-%d", shardIndex, m.random.IntN(modelKeyCount)), Deleted: true})
			require.NoError(m, s.replica.Apply(s.replica.Applied()+1, s.log.GetRecordAfter(s.replica.Applied())))
		}
	}
}
