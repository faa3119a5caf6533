package filter

import "github.com/gunnarsen-visual/veclog/internal/search/termquery"

// NewAllRowsFilter returns a filter that every row passes, and whose selector lists the rows from a single-valued column.
// A read without a filter uses it to find its rows in the term index, instead of reading all of them.
func NewAllRowsFilter(column termquery.Column) *Filter {
	return &Filter{
		plan:            plan{evaluate: func(_, _ []byte) outcome { return outcomeTrue }, selector: termquery.SelectAllRows(column)},
		isSelectorExact: true, expression: "true",
	}
}
