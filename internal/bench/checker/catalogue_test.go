package checker

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func listKinds(c *Checker) (kinds []Kind) {
	violations, _ := c.GetViolations()
	for _, violation := range violations {
		kinds = append(kinds, violation.Kind)
	}
	return kinds
}

func TestScanCountAndUpdateChecksDetectWrongAnswers(t *testing.T) {
	type history struct {
		*Read
		replaced, current, deleted Row
		// excluding is a filter that the current row fails.
		excluding Filter
	}
	// k0 has version 3, and had version 1.
	getCategory := func(h history) string { return h.checker.computeCategory(versionID{0, 3}) }
	newPage := func(h history, isLast bool, rows ...Row) OrderedPage {
		page := OrderedPage{IsLast: isLast}
		for _, row := range rows {
			page.Rows = append(page.Rows, OrderedRow{row, h.checker.computeRank(versionID{0, 3})})
		}
		return page
	}
	for name, test := range map[string]struct {
		expected Kind
		check    func(history)
	}{
		"correct answers": {"", func(h history) {
			h.CheckScan(Filter{}, []Row{h.current})
			h.CheckScan(h.excluding, nil)
			h.CheckFilteredCount(Filter{EndRank: RankCount}, 1)
			h.CheckFilteredCount(h.excluding, 0)
			h.CheckUpdate([]uint64{1, 0, 1}, []string{"k1", "k1"})
			h.CheckFacet(Filter{}, 1, []FacetValue{{getCategory(h), 1}})
			h.CheckFacet(h.excluding, 0, nil)
			first := newPage(h, false, h.current)
			h.CheckOrderedPage(first)
			h.CheckOrderedPage(OrderedPage{Start: &first.Rows[0], IsLast: true})
		}},
		"omitted facet value":   {WrongCount, func(h history) { h.CheckFacet(Filter{}, 0, nil) }},
		"facet ignores filter":  {WrongCount, func(h history) { h.CheckFacet(h.excluding, 1, []FacetValue{{getCategory(h), 1}}) }},
		"facet of another view": {WrongCount, func(h history) { h.CheckFacet(Filter{}, 2, []FacetValue{{getCategory(h), 1}}) }},
		"omitted ordered row":   {MissingRow, func(h history) { h.CheckOrderedPage(newPage(h, true)) }},
		"replaced ordered row":  {WrongVersion, func(h history) { h.CheckOrderedPage(newPage(h, true, h.replaced)) }},
		"row of an earlier page": {WrongOrder, func(h history) {
			page := newPage(h, true, h.current)
			page.Start = &page.Rows[0]
			h.CheckOrderedPage(page)
		}},
		"omitted row":           {MissingRow, func(h history) { h.CheckScan(Filter{}, nil) }},
		"repeated row":          {DuplicateKey, func(h history) { h.CheckScan(Filter{}, []Row{h.current, h.current}) }},
		"replaced row":          {WrongVersion, func(h history) { h.CheckScan(Filter{}, []Row{h.replaced}) }},
		"deleted row":           {WrongVersion, func(h history) { h.CheckScan(Filter{}, []Row{h.current, h.deleted}) }},
		"ignored filter":        {WrongVersion, func(h history) { h.CheckScan(h.excluding, []Row{h.current}) }},
		"unknown key":           {UnexpectedKey, func(h history) { h.CheckScan(Filter{}, []Row{h.current, {Key: "k9"}}) }},
		"high count":            {WrongCount, func(h history) { h.CheckFilteredCount(h.excluding, 1) }},
		"low count":             {WrongCount, func(h history) { h.CheckFilteredCount(Filter{EndRank: RankCount}, 0) }},
		"skipped live key":      {WrongOutcome, func(h history) { h.CheckUpdate([]uint64{0}, []string{"k0"}) }},
		"updated deleted key":   {WrongOutcome, func(h history) { h.CheckUpdate([]uint64{1}, nil) }},
		"skipped unrelated key": {UnexpectedKey, func(h history) { h.CheckUpdate([]uint64{0}, []string{"k1"}) }},
	} {
		f := newFixture()
		f.BeginWrite([]uint64{0, 1}, false).End(acknowledgeAt(2))
		f.insertKey(acknowledgeAt(3))
		f.BeginWrite([]uint64{1}, true).End(acknowledgeAt(4))
		rank := (f.computeRank(versionID{0, 3}) + 1) % RankCount
		test.check(history{
			f.BeginRead(ReadOptions{Latest: true}), Row{"k0", f.NewVector(0, 1)}, Row{"k0", f.NewVector(0, 3)}, Row{"k1", f.NewVector(1, 2)}, Filter{FirstRank: rank, EndRank: rank + 1},
		})
		if test.expected == "" {
			require.Empty(t, listKinds(f.Checker), name)
		} else {
			require.Equal(t, []Kind{test.expected}, listKinds(f.Checker), name)
		}
	}
}

func TestCatalogueDetectsWrongAnswers(t *testing.T) {
	a, b, absent := CatalogueRow{"a", 5, 1, 1}, CatalogueRow{"b", 5, 1, 1}, CatalogueRow{Key: "c", Revision: 9}
	older, newer, spared := CatalogueRow{"a", 4, 2, 2}, CatalogueRow{"a", 6, 2, 2}, CatalogueRow{"a", 5, 2, 1}
	for name, test := range map[string]struct {
		expected Kind
		check    func(*Catalogue)
	}{
		"correct answers": {"", func(m *Catalogue) {
			m.CheckWrite(UpdateToNewer, []CatalogueRow{older, newer, newer, absent}, []string{"a", "a", "c"})
			m.CheckRows([]CatalogueRow{b, {"a", 6, 1, 1}}, 1, 2)
			m.CheckTakedown(Takedown{Batch: 1, Moves: []CatalogueRow{spared, b}, DeletedCount: 1})
			m.CheckRows([]CatalogueRow{{"a", 6, 2, 1}}, 1, 0)
		}},
		"ignored condition":         {WrongOutcome, func(m *Catalogue) { m.CheckWrite(InsertNewer, []CatalogueRow{older}, nil) }},
		"skipped absent key":        {WrongOutcome, func(m *Catalogue) { m.CheckWrite(InsertNewer, []CatalogueRow{absent}, []string{"c"}) }},
		"ignored must_exist":        {WrongOutcome, func(m *Catalogue) { m.CheckWrite(ReplaceWithNewer, []CatalogueRow{absent}, nil) }},
		"repeated key out of order": {WrongOutcome, func(m *Catalogue) { m.CheckWrite(DeleteOlder, []CatalogueRow{newer, newer}, nil) }},
		"retry evaluated again":     {WrongOutcome, func(m *Catalogue) { m.CheckSkippedKeys("a retry", nil, []string{"a"}) }},
		"update replaced the vector": {WrongVersion, func(m *Catalogue) {
			m.CheckWrite(UpdateToNewer, []CatalogueRow{newer}, nil)
			m.CheckRows([]CatalogueRow{b, {"a", 6, 1, 2}}, 1, 2)
		}},
		"repeated row": {UnexpectedKey, func(m *Catalogue) { m.CheckRows([]CatalogueRow{a, b, a}, 1, 2) }},
		"wrong count":  {WrongCount, func(m *Catalogue) { m.CheckRows([]CatalogueRow{a, b}, 1, 1) }},
		"takedown deleted a moved row": {MissingRow, func(m *Catalogue) {
			m.CheckTakedown(Takedown{Batch: 1, Moves: []CatalogueRow{spared}, DeletedCount: 1})
			m.CheckRows(nil, 1, 0)
		}},
		"takedown spared a rewritten row": {UnexpectedKey, func(m *Catalogue) {
			m.CheckTakedown(Takedown{Batch: 1, Moves: []CatalogueRow{a}, DeletedCount: 1, IsRepeated: true})
			m.CheckRows([]CatalogueRow{a}, 1, 0)
		}},
		"low deleted_count":  {WrongCount, func(m *Catalogue) { m.CheckTakedown(Takedown{Batch: 1, DeletedCount: 1}) }},
		"high deleted_count": {WrongCount, func(m *Catalogue) { m.CheckTakedown(Takedown{Batch: 1, DeletedCount: 3, IsRepeated: true}) }},
	} {
		f := newFixture()
		model := f.NewCatalogue()
		model.CheckWrite(InsertNewer, []CatalogueRow{a, b}, nil)
		if test.check(model); test.expected == "" {
			require.Empty(t, listKinds(f.Checker), name)
		} else {
			require.Equal(t, []Kind{test.expected}, listKinds(f.Checker), name)
		}
	}
}
