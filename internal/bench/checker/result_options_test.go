package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupedSearchCheckDetectsWrongAnswers(t *testing.T) {
	// groupRows keeps groupSize rows of each group, without the row at omittedIndex.
	groupRows := func(f *indexedFixture, query Query, groupSize, omittedIndex int) (result Result) {
		hitCounts := map[string]int{}
		for index, hit := range f.rankRows(query.Vector, query.Filter) {
			if group := f.attributes[hit.Key][GroupAttribute].(string); index != omittedIndex && hitCounts[group] < groupSize && len(result.Hits) < query.TopK {
				hitCounts[group]++
				result.Hits, result.Groups = append(result.Hits, hit), append(result.Groups, group)
			}
		}
		return result
	}
	for name, test := range map[string]struct {
		groupSize, omittedIndex int
		isExact, altersGroup    bool
		expected                Kind
	}{
		"exact":               {2, -1, true, false, ""},
		"approximate":         {2, 1, false, false, ""},
		"omitted neighbor":    {2, 1, true, false, MissingRow},
		"omitted own vector":  {2, 0, false, false, MissingRow},
		"group that is large": {3, -1, true, false, WrongCount},
		"group that is small": {1, -1, true, false, MissingRow},
		"wrong attribute":     {2, -1, false, true, WrongVersion},
	} {
		f := newIndexedFixture("l2")
		query := Query{Vector: f.vectors["7"], TargetKey: 7, TopK: 20, GroupSize: 2, ChecksAllKeys: true}
		result := groupRows(f, query, test.groupSize, test.omittedIndex)
		if result.IsExact = test.isExact; test.altersGroup {
			result.Groups[3] = "other"
		}
		if f.checkSearch(query, result); test.expected == "" {
			require.Empty(t, listKinds(f.Checker), name)
		} else {
			require.Equal(t, []Kind{test.expected}, slices.Compact(listKinds(f.Checker)), name)
		}
	}
}

func TestPageCheckDetectsWrongAnswers(t *testing.T) {
	query := PageQuery{Offset: 1, TopK: 2, GroupSize: 1, IncludeVector: true, OutputAttributes: []string{"batch"}}
	for name, alter := range map[string]func([]PageHit) []PageHit{
		"":                func(hits []PageHit) []PageHit { return hits[2:] },
		"ignored offset":  func(hits []PageHit) []PageHit { return []PageHit{hits[0], hits[2]} },
		"ignored group":   func(hits []PageHit) []PageHit { return hits[1:3] },
		"short page":      func(hits []PageHit) []PageHit { return hits[2:3] },
		"missing vector":  func(hits []PageHit) []PageHit { hits[3].Vector = nil; return hits[2:] },
		"wrong distance":  func(hits []PageHit) []PageHit { hits[3].Distance++; return hits[2:] },
		"extra attribute": func(hits []PageHit) []PageHit { hits[3].Attributes["revision"] = 3.0; return hits[2:] },
	} {
		f := newFixture()
		model, rows, hits := f.NewCatalogue(), []CatalogueRow{{"a", 1, 5, 0}, {"b", 1, 5, 1}, {"c", 2, 5, 2}, {"d", 3, 5, 3}}, []PageHit(nil)
		model.CheckWrite(InsertNewer, rows, nil)
		for _, row := range rows {
			hits = append(hits, PageHit{row.Key, float32(row.Upload * row.Upload), map[string]any{"batch": 5.0}, []float32{float32(row.Upload)}})
		}
		model.CheckPage(query, alter(hits))
		require.Equal(t, name != "", slices.Contains(listKinds(f.Checker), WrongPage), name)
	}
}
