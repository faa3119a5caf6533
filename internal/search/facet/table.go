// Package facet counts the rows of each value of an attribute, and merges the counts of several query nodes exactly.
package facet

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/base/topk"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// valueOverheadSize is what a value takes in a Summary besides its term, and valueMemorySize what it takes in a Table.
	valueOverheadSize = 8
	valueMemorySize   = 96
)

// Value is the number of rows that have a term.
type Value struct {
	Term     termquery.Term
	RowCount uint64
}

// compareValues puts the most frequent first.
func compareValues(left, right Value) int {
	if left.RowCount != right.RowCount {
		return cmp.Compare(right.RowCount, left.RowCount)
	}
	return strings.Compare(string(left.Term), string(right.Term))
}

// Table counts rows by value. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	values  []Value
	indexes map[termquery.Term]uint32
	// lastLists[i] is the value of listCount when a list last had values[i]. It may be shorter than values.
	lastLists     []uint64
	listCount     uint64
	termByteCount int
	term          []byte
}

// findIndex returns the index of term in values, where it adds an absent one.
func (t *Table) findIndex(term []byte) uint32 {
	index, exists := t.indexes[termquery.Term(term)]
	if !exists {
		if index = uint32(len(t.values)); t.indexes == nil {
			t.indexes = map[termquery.Term]uint32{}
		}
		t.values, t.termByteCount = append(t.values, Value{Term: termquery.Term(term)}), t.termByteCount+len(term)
		t.indexes[t.values[index].Term] = index
	}
	return index
}

// AddTerm counts rowCount further rows with the scalar of term.
func (t *Table) AddTerm(term []byte, rowCount uint64) {
	index := t.findIndex(term)
	t.values[index].RowCount += rowCount
}

// AddRow counts a row with value once for that scalar, or for each distinct scalar of that list. An object has no values.
func (t *Table) AddRow(value attributes.Value) {
	if !value.IsContainer() {
		t.term = termquery.AppendScalarTerm(t.term[:0], value)
		t.AddTerm(t.term, 1)
		return
	} else if value.Kind == attributes.KindObject {
		return
	}
	t.listCount++
	for element := range value.Members() {
		if t.term = termquery.AppendScalarTerm(t.term[:0], element); !termquery.IsScalar(t.term) {
			continue
		}
		index := t.findIndex(t.term)
		for int(index) >= len(t.lastLists) {
			t.lastLists = append(t.lastLists, 0)
		}
		if t.lastLists[index] != t.listCount {
			t.lastLists[index] = t.listCount
			t.values[index].RowCount++
		}
	}
}

// AddTable adds the counts of other, whose rows t has not counted.
func (t *Table) AddTable(other *Table) {
	for _, value := range other.values {
		t.term = append(t.term[:0], value.Term...)
		t.AddTerm(t.term, value.RowCount)
	}
}

// GetMemorySize returns about the bytes that t holds.
func (t *Table) GetMemorySize() int { return t.termByteCount + valueMemorySize*len(t.values) }

// Summarize returns at least the minValueCount most frequent values, and further ones up to about maxSize bytes. The result may alias t.
func (t *Table) Summarize(minValueCount, maxSize int) Summary {
	summary := Summary{Values: t.values, CompleteSize: t.termByteCount + valueOverheadSize*len(t.values)}
	if summary.CompleteSize <= maxSize || len(t.values) <= minValueCount {
		return summary
	}
	// Omitting all values of one count needs no order among them, and keeps MaxOmittedRowCount below every reported count.
	if valueCount := len(t.values) * maxSize / summary.CompleteSize; valueCount > minValueCount {
		rowCounts := make([]uint64, len(t.values))
		for index, value := range t.values {
			rowCounts[index] = value.RowCount
		}
		slices.Sort(rowCounts)
		summary.Values, summary.MaxOmittedRowCount = nil, rowCounts[len(rowCounts)-1-valueCount]
		size := 0
		for _, value := range t.values {
			if value.RowCount > summary.MaxOmittedRowCount {
				summary.Values, size = append(summary.Values, value), size+len(value.Term)
			}
		}
		if len(summary.Values) >= minValueCount && size <= maxSize {
			return summary
		}
	}
	values := selectMostFrequent(t.values, minValueCount+1)
	summary.Values, summary.MaxOmittedRowCount = values[:minValueCount], values[minValueCount].RowCount
	return summary
}

func selectMostFrequent(values []Value, count int) []Value {
	selector := topk.Selector[Value]{Count: count, Compare: compareValues}
	for _, value := range values {
		if selector.Accepts(value) {
			selector.Add(value)
		}
	}
	return selector.GetSorted()
}
