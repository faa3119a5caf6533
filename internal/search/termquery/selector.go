// Package termquery encodes attribute values as ordered terms, and describes sets of rows by their terms.
package termquery

import (
	"cmp"
	"slices"
	"sort"
)

const (
	// maxColumnCount bounds the columns of a selector that is worth an index.
	maxColumnCount = 32
	// Lookups with more than maxMergedBoundCount bounds stay separate, which keeps the time to combine many operands linear.
	maxMergedBoundCount = 1024
)

// Operation is the kind of a Selector.
type Operation uint8

const (
	// OperationLookup selects the rows that have a term of Column within Bounds.
	OperationLookup Operation = iota
	// OperationAnd and OperationOr have at least two operands, none of which has the same operation.
	OperationAnd
	OperationOr
	// OperationDifference selects the rows of its first operand that the second does not select. Both are lookups.
	OperationDifference
)

// Selector is an immutable boolean combination of term lookups. A nil Selector selects every row.
type Selector struct {
	Operation Operation
	Operands  []*Selector
	Column    Column
	// Bounds ascend, and are the start and the exclusive end of each range of terms. A range of one term ends at the term plus a zero byte.
	Bounds []string
}

// SelectTerms returns the selector of the rows whose attribute with the column name has a term in set.
func SelectTerms(name string, set TermSet) *Selector {
	bounds := make([]string, 0, len(set.bounds)+2*len(set.terms))
	for _, bound := range set.bounds {
		bounds = append(bounds, string(bound))
	}
	for _, term := range set.terms {
		successor := string(term.getSuccessor())
		bounds = append(bounds, successor[:len(term)], successor)
	}
	slices.Sort(bounds)
	return selectBounds(name, combineBounds(bounds, nil, isInEither))
}

// Intersect returns the selector of the rows that both left and right select.
func Intersect(left, right *Selector) *Selector {
	if left == nil || right == nil {
		return cmp.Or(left, right)
	}
	return combineSelectors(OperationAnd, left, right)
}

// Union returns the selector of the rows that left or right selects.
func Union(left, right *Selector) *Selector {
	if left == nil || right == nil {
		return nil
	}
	return combineSelectors(OperationOr, left, right)
}

func isInEither(isInLeft, isInRight bool) bool { return isInLeft || isInRight }
func isInBoth(isInLeft, isInRight bool) bool   { return isInLeft && isInRight }
func isInOne(isInLeft, isInRight bool) bool    { return isInLeft != isInRight }

// combineBounds returns the bounds of the terms for which isSelected holds. Two equal bounds of an operand cancel.
func combineBounds(left, right []string, isSelected func(isInLeft, isInRight bool) bool) (bounds []string) {
	var isInLeft, isInRight bool
	for len(left)+len(right) > 0 {
		var bound string
		if len(right) == 0 || len(left) > 0 && left[0] < right[0] {
			bound = left[0]
		} else {
			bound = right[0]
		}
		for ; len(left) > 0 && left[0] == bound; left = left[1:] {
			isInLeft = !isInLeft
		}
		for ; len(right) > 0 && right[0] == bound; right = right[1:] {
			isInRight = !isInRight
		}
		if isSelected(isInLeft, isInRight) != (len(bounds)%2 == 1) {
			bounds = append(bounds, bound)
		}
	}
	return bounds
}

// getTagBounds returns the bounds of the terms with the tags from first to last.
func getTagBounds(first, last byte) []string {
	return []string{string(rune(first)), string(rune(last + 1))}
}

func newLookup(name string, kind ColumnKind, bounds []string) *Selector {
	return &Selector{Column: Column{name, kind}, Bounds: bounds}
}

func newDifference(left, right *Selector) *Selector {
	return &Selector{Operation: OperationDifference, Operands: []*Selector{left, right}}
}

// selectBounds chooses the column that has all terms of bounds.
func selectBounds(name string, bounds []string) *Selector {
	values, instants := combineBounds(bounds, getTagBounds(tagAbsent, tagContainer), isInBoth), combineBounds(bounds, getTagBounds(tagInstant, tagInstant), isInBoth)
	if elements := combineBounds(bounds, getTagBounds(tagElement, tagElement), isInBoth); len(elements) > 0 {
		for index := range elements {
			elements[index] = elements[index][1:]
		}
		if len(values) == 0 {
			return newLookup(name, KindElements, elements)
		}
		return newDifference(newLookup(name, KindElements, []string{string(rune(tagContainer)), string(Term(tagContainer).getSuccessor())}), newLookup(name, KindElements, elements))
	}
	allTimeTexts := getTagBounds(tagTimeText, tagTimeText)
	switch timeTexts := combineBounds(values, allTimeTexts, isInBoth); {
	case len(instants) == 0:
		return newLookup(name, KindValues, values)
	case len(timeTexts) == 0:
		return newLookup(name, KindInstants, bounds)
	case slices.Equal(timeTexts, allTimeTexts):
		return newLookup(name, KindInstants, combineBounds(bounds, append(allTimeTexts, getTagBounds(tagInstant, tagInstant)...), isInOne))
	}
	byValue, byInstant := newLookup(name, KindValues, values), newLookup(name, KindInstants, instants)
	return combineSelectors(OperationOr, newDifference(byValue, byInstant), newDifference(byInstant, byValue))
}

// combineSelectors merges the lookups of one column where a single lookup is equivalent. The two limits of a range thus become one lookup,
// whose cost does not depend on the rows beyond either limit.
func combineSelectors(operation Operation, left, right *Selector) *Selector {
	operands := slices.Clone(left.listOperands(operation))
	for _, operand := range right.listOperands(operation) {
		isMerged := false
		for index := 0; index < len(operands) && !isMerged; index++ {
			if merged := mergeOperands(operation, operands[index], operand); merged != nil {
				operands[index], isMerged = merged, true
			}
		}
		if !isMerged {
			operands = append(operands, operand)
		}
	}
	if len(operands) == 1 {
		return operands[0]
	}
	return &Selector{Operation: operation, Operands: operands}
}

// mergeOperands returns one lookup or difference that equals the combination of left and right, or nil.
func mergeOperands(operation Operation, left, right *Selector) *Selector {
	switch {
	case left.Operation != right.Operation:
	case left.Operation == OperationLookup && left.Column == right.Column && len(left.Bounds)+len(right.Bounds) <= maxMergedBoundCount:
		if operation == OperationOr {
			return &Selector{Column: left.Column, Bounds: combineBounds(left.Bounds, right.Bounds, isInEither)}
		}
		if left.Column.IsSingleValued() {
			return &Selector{Column: left.Column, Bounds: combineBounds(left.Bounds, right.Bounds, isInBoth)}
		}
	case left.Operation == OperationDifference && operation == OperationAnd:
		// A list of excluded keywords subtracts each from all lists. Subtracting their union reads those lists only once.
		base, otherBase := left.Operands[0], right.Operands[0]
		if base.Column != otherBase.Column || !slices.Equal(base.Bounds, otherBase.Bounds) {
			return nil
		}
		if excluded := mergeOperands(OperationOr, left.Operands[1], right.Operands[1]); excluded != nil {
			return newDifference(base, excluded)
		}
	}
	return nil
}

func (s *Selector) listOperands(operation Operation) []*Selector {
	if s.Operation == operation {
		return s.Operands
	}
	return []*Selector{s}
}

// ContainsTerm reports whether term is within s.Bounds.
func (s *Selector) ContainsTerm(term []byte) bool {
	return sort.Search(len(s.Bounds), func(index int) bool { return s.Bounds[index] > string(term) })%2 == 1
}

// AppendColumns appends the columns of s that columns lacks.
func (s *Selector) AppendColumns(columns []Column) []Column {
	if s.Operation == OperationLookup && !slices.Contains(columns, s.Column) {
		return append(columns, s.Column)
	}
	for _, operand := range s.Operands {
		columns = operand.AppendColumns(columns)
	}
	return columns
}

// FitsIndex reports whether s has few enough columns that one filter cannot displace all others from an index.
func (s *Selector) FitsIndex() bool { return s == nil || len(s.AppendColumns(nil)) <= maxColumnCount }

// SelectsRow evaluates s on one row, without an index.
func (s *Selector) SelectsRow(key, encodedAttributes []byte) (isSelected bool) {
	isSelectedBy := func(operand *Selector) bool { return operand.SelectsRow(key, encodedAttributes) }
	switch {
	case s == nil:
		return true
	case s.Operation == OperationAnd:
		return !slices.ContainsFunc(s.Operands, func(operand *Selector) bool { return !isSelectedBy(operand) })
	case s.Operation == OperationOr:
		return slices.ContainsFunc(s.Operands, isSelectedBy)
	case s.Operation == OperationDifference:
		return isSelectedBy(s.Operands[0]) && !isSelectedBy(s.Operands[1])
	}
	extractor := NewExtractor(s.Column)
	terms, ends := extractor.ExtractTerms(key, encodedAttributes)
	for index := range len(ends) - 1 {
		isSelected = isSelected || s.ContainsTerm(terms[ends[index]:ends[index+1]])
	}
	return isSelected
}
