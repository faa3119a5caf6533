package postings_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// computeCode derives a code from the attributes of a row.
func computeCode(encodedAttributes []byte) uint8 {
	decoded, err := attributes.DecodeMap(encodedAttributes)
	if err != nil {
		panic(err)
	}
	var group int
	_, _ = fmt.Sscan(fmt.Sprint(decoded["group"]), &group) // A row without the attribute is in group 0.
	return uint8(1 + 2*group)
}

func (m *model) computeCodes(encodedAttributes []byte) (codes postings.RowCodes) {
	if m.codeColumn != nil {
		codes[m.codeColumn.GetIndex()] = computeCode(encodedAttributes)
	}
	return codes
}

// replaceCodeColumn opens a column, and fills it with the codes of the stored rows.
func (m *model) replaceCodeColumn() {
	previous := m.codeColumn
	if m.codeColumn = m.lists.OpenCodeColumn(); previous != nil {
		postings.CloseCodeColumn(previous, m.lists)
	}
	filler := postings.CodeFiller{ReadCodes: func(rows []termindex.RowID, codes []uint8) {
		for index, row := range rows {
			codes[index] = computeCode(m.shards[row.GetShardIndex()].log.GetRow(row.GetPosition()).Attributes)
		}
	}}
	for shardIndex := range m.shards {
		for len(filler.ShardIndexes) <= int(m.shards[shardIndex].slot) {
			filler.ShardIndexes = append(filler.ShardIndexes, -1)
		}
		filler.ShardIndexes[m.shards[shardIndex].slot] = shardIndex
	}
	for list := range uint32(m.codebook.ListCount()) {
		m.lists.FillCodes(m.codeColumn, list, &filler)
	}
}

// checkCodes requires that the entries of a few codes have all their rows, and are fewer than all entries.
func (m *model) checkCodes(slots postings.Views) {
	searcher := m.lists.NewSearcher(m.space.ComputeDistances)
	for range 4 {
		first := uint8(1 + 2*m.random.IntN(97))
		codes := [][]uint8{{first}, {first, first + 1, first + 2}, {first, first + 6}}[m.random.IntN(3)]
		query := postings.Query{Vector: m.drawVector(), TopK: modelShardCount * modelKeyCount, TargetRecall: 0.5, MaxCandidateCount: math.MaxInt32}
		query.Accept = func(row replica.StoredRow) bool {
			code := computeCode(row.GetAttributes())
			return code == first || code == codes[len(codes)-1]
		}
		expectedCount := 0
		for _, positions := range selectRows(slots, query) {
			expectedCount += len(positions)
		}
		query.Selection = searcher.SelectCodes(m.codeColumn, codes)
		result, err := searcher.Search(m.Context(), slots, &query)
		require.NoError(m, err)
		require.Len(m, result.Hits, expectedCount, "codes %v", codes)
		require.Less(m, int64(result.RefinedRowCount), m.lists.GetEntryCount()/4, "codes %v", codes)
	}
}

func TestBothEntriesOfAGroupHaveExactlyTheCodesOfItsMembers(t *testing.T) {
	const memberCount, groupCount = 100, 20
	for _, isFilled := range []bool{false, true} {
		m := newModel(t, projectedSeed)
		if !isFilled {
			m.replaceCodeColumn()
		}
		// Each group has the codes of the even values of the attribute.
		s := &m.shards[0]
		for index := range groupCount * memberCount {
			m.applyRow(s, fmt.Sprint(index), m.drawNearDuplicate(uint64(index/memberCount), 0, m.random), map[string]any{"group": 2 * (index % 50)})
		}
		if isFilled {
			m.replaceCodeColumn()
		}
		// The sweep replaces each group's representative, and with it the second entry.
		for range 2 {
			views, slots := m.acquireViews()
			searcher := m.lists.NewSearcher(m.space.ComputeDistances)
			for code := uint8(1); code <= postings.CodeCount; code++ {
				query := postings.Query{Vector: m.drawVector(), TopK: 2 * groupCount * memberCount, TargetRecall: 0.5, MaxCandidateCount: math.MaxInt32}
				query.Selection, query.TestRows = searcher.SelectCodes(m.codeColumn, []uint8{code}), func([]termindex.RowID) uint64 { return 0 }
				result, err := searcher.Search(t.Context(), slots, &query)
				require.NoError(t, err)
				if code%4 == 1 && code < 200 {
					require.EqualValues(t, m.lists.GetEntryCount(), result.RefinedRowCount, "code %d", code)
				} else {
					require.Zero(t, result.ScannedRowCount, "code %d", code)
				}
			}
			replica.ReleaseAll(views)
			deleted := map[int][]float32{}
			for group := range groupCount {
				deleted[group*memberCount] = nil
			}
			m.applyRows(deleted)
			m.sweepLists()
		}
		require.Greater(t, m.lists.GetEntryCount(), int64(groupCount))
	}
}

func (m *model) applyRow(s *modelShard, key string, values []float32, fields map[string]any) {
	row := record.Row{Key: []byte(key), Vector: vector.AsBytes(values), Attributes: encodeAttributes(fields)}
	m.addEntry(m.lists, s.slot, s.log.Head()+1, row)
	s.log.Append(row)
	require.NoError(m, s.replica.Apply(s.replica.Applied()+1, s.log.GetRecordAfter(s.replica.Applied())))
}
