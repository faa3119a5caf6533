package termquery

import (
	"bytes"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// SortKey is the position of a row in an Order. Cursors hold it, so the encoding of terms must never change.
type SortKey struct {
	// Value is the row's term in the column of the order. It is empty if the row has no string, number or boolean there.
	Value []byte
	Key   []byte
}

// Order sorts rows by an attribute: booleans, then numbers, then strings that are no times by their bytes, then times by their
// instants. Within each of those types, that is the order of the filters' comparisons. IsDescending reverses all of it.
// In both directions, rows without a value come last, and rows with equal values ascend by key.
type Order struct {
	Column       Column
	IsDescending bool
	path         []string
}

// NewOrder returns the order by the attribute with name. With sortsTimesAsText, no string counts as a time.
func NewOrder(name string, isDescending, sortsTimesAsText bool) Order {
	path, kind := SplitAttributeName(name), KindInstants
	if sortsTimesAsText {
		kind = KindStrings
	}
	return Order{Column{GetColumnName(path), kind}, isDescending, path}
}

// AppendValue appends the SortKey.Value of a row.
func (o Order) AppendValue(buffer, encodedAttributes []byte) []byte {
	value, exists := attributes.Lookup(encodedAttributes, o.path...)
	if !exists {
		return buffer
	}
	if o.Column.Kind == KindStrings && value.Kind == attributes.KindString {
		return append(append(buffer, tagText), value.Bytes()...)
	} else if instant, isTime := value.ParseTime(); isTime {
		return appendInstantTerm(buffer, instant)
	}
	return AppendScalarTerm(buffer, value)
}

// Compare returns a negative number if left precedes right.
func (o Order) Compare(left, right SortKey) int {
	result := bytes.Compare(left.Value, right.Value)
	if o.IsDescending || len(left.Value) == 0 || len(right.Value) == 0 {
		result = -result
	}
	if result != 0 {
		return result
	}
	return bytes.Compare(left.Key, right.Key)
}

// ValueRange is the terms in [Start, End) of a single-valued column.
type ValueRange struct{ Start, End string }

// AllScalars includes every SortKey.Value that is not empty.
var AllScalars = ValueRange{string(Term(tagBool)), string(Term(tagInstant + 1))}

// NewSingleValueRange returns the range of only term.
func NewSingleValueRange(term string) ValueRange { return ValueRange{term, term + "\x00"} }

// SplitAt returns the parts of r that precede and follow term in a direction. Neither includes term.
func (r ValueRange) SplitAt(term string, isDescending bool) (earlier, later ValueRange) {
	below, above := ValueRange{r.Start, min(term, r.End)}, ValueRange{max(term+"\x00", r.Start), r.End}
	if isDescending {
		return above, below
	}
	return below, above
}

// Join returns the smallest range that includes r and other.
func (r ValueRange) Join(other ValueRange) ValueRange {
	return ValueRange{min(r.Start, other.Start), max(r.End, other.End)}
}

// SelectScalars returns the selector of the rows whose term in column is a scalar within r.
func (r ValueRange) SelectScalars(column Column) *Selector {
	scalars := append(getTagBounds(tagBool, tagTimeText), getTagBounds(tagInstant, tagInstant)...)
	return &Selector{Column: column, Bounds: combineBounds([]string{r.Start, max(r.Start, r.End)}, scalars, isInBoth)}
}

// SelectNonScalars returns the selector of the rows that have no string, number or boolean in a single-valued column.
func SelectNonScalars(column Column) *Selector {
	return &Selector{Column: column, Bounds: append(getTagBounds(tagAbsent, tagAbsent), getTagBounds(tagContainer, tagContainer)...)}
}

// SelectAllRows returns a lookup of every row in a single-valued column.
func SelectAllRows(column Column) *Selector {
	return &Selector{Column: column, Bounds: getTagBounds(tagAbsent, tagInstant)}
}

// ListStringRangesAfter returns the ranges of the strings that follow text in a column of KindValues: those that are no times, and
// those that are. The strings of each ascend by their bytes.
func ListStringRangesAfter(text string) []ValueRange {
	return []ValueRange{
		{string((Term(tagText) + Term(text)).getSuccessor()), string(Term(tagText + 1))},
		{string((Term(tagTimeText) + Term(text)).getSuccessor()), string(Term(tagTimeText + 1))},
	}
}
