package querynode

import (
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

var keyColumn = termquery.Column{Name: termquery.KeyColumnName, Kind: termquery.KindValues}

// keyRanges divides one of termquery.ListStringRangesAfter into ascending ranges of keys, each rangeGrowth times as long as the previous one.
type keyRanges struct {
	terms     *termindex.Collection
	remaining termquery.ValueRange
	// rowCount is about that of the next range.
	rowCount int
	hasMore  bool
}

func newKeyRanges(terms *termindex.Collection, keys termquery.ValueRange, firstRowCount int) keyRanges {
	return keyRanges{terms, keys, firstRowCount, true}
}

// selectNext requires hasMore.
func (r *keyRanges) selectNext() *termquery.Selector {
	var bound string
	keys := r.remaining
	if bound, r.hasMore = r.terms.FindBound(keyColumn, r.remaining, false, r.rowCount); r.hasMore {
		keys, r.remaining = r.remaining.SplitAt(bound, false)
		keys, r.rowCount = keys.Join(termquery.NewSingleValueRange(bound)), r.rowCount*rangeGrowth
	}
	return keys.SelectScalars(keyColumn)
}
