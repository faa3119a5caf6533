// Package topk selects the first elements of a stream in a given order, in memory proportional to their number.
package topk

import "slices"

// Selector keeps the first Count of the added elements in the order of Compare. Count is positive.
type Selector[Element any] struct {
	Count   int
	Compare func(left, right Element) int

	// With hasCutoff, the first Count of elements are sorted, and no element that follows the last of those can be selected.
	elements  []Element
	hasCutoff bool
}

// Accepts reports whether element could be selected. A caller that must copy an element before Add tests this first.
func (s *Selector[Element]) Accepts(element Element) bool {
	return !s.hasCutoff || s.Compare(element, s.elements[s.Count-1]) < 0
}

// Add takes an element, whether or not Accepts has been called.
func (s *Selector[Element]) Add(element Element) {
	if s.elements = append(s.elements, element); len(s.elements) >= 2*s.Count {
		s.elements, s.hasCutoff = s.GetSorted(), true
	}
}

// IsFull reports whether Count elements have been added.
func (s *Selector[Element]) IsFull() bool { return len(s.elements) >= s.Count }

// GetSorted returns the selected elements, which are valid until the next Add.
func (s *Selector[Element]) GetSorted() []Element {
	slices.SortFunc(s.elements, s.Compare)
	return s.elements[:min(len(s.elements), s.Count)]
}
