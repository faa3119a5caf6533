package attributeindex

import (
	"cmp"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// Selector is a boolean combination of term lookups. A nil Selector selects every row.
type Selector struct {
	// A lookup in the column name selects the XOR of the postings of terms and of the prefixes at bounds.
	name   string
	terms  []hashedTerm
	bounds []Term
	// left and right are nil in a lookup.
	left, right *Selector
	isUnion     bool
}

// KeyColumnName is the column of the rows' keys. Like pathSeparator it is not UTF-8, so no attribute name holds it.
const (
	KeyColumnName = "\xfe"
	pathSeparator = "\xff"
)

// GetColumnName returns the column of the attribute at path. For a top-level attribute, that is its name.
func GetColumnName(path []string) string { return strings.Join(path, pathSeparator) }

func lookupColumn(encodedAttributes []byte, columnName string) (value attributes.Value, exists bool) {
	// This bounds the work by the size of the row, whatever name a request has chosen.
	if len(columnName) > len(encodedAttributes) {
		return value, false
	}
	path := make([]string, 0, 4)
	for name := range strings.SplitSeq(columnName, pathSeparator) {
		path = append(path, name)
	}
	return attributes.Lookup(encodedAttributes, path...)
}

// SelectTerms returns the selector of the rows whose value in the column name is in set.
func SelectTerms(name string, set TermSet) *Selector {
	lookup := &Selector{name: name, terms: make([]hashedTerm, len(set.terms)), bounds: set.bounds}
	for index, term := range set.terms {
		lookup.terms[index] = hashTerm(term)
	}
	return lookup
}

// Intersect returns the selector of the rows that both left and right select.
func Intersect(left, right *Selector) *Selector {
	if left == nil || right == nil {
		return cmp.Or(left, right)
	}
	return &Selector{left: left, right: right}
}

// Union returns the selector of the rows that left or right selects.
func Union(left, right *Selector) *Selector {
	if left == nil || right == nil {
		return nil
	}
	return &Selector{left: left, right: right, isUnion: true}
}

// FitsIndex reports whether a stripe can hold the columns of all attributes of s at the same time.
func (s *Selector) FitsIndex() bool {
	names := make(map[string]bool)
	s.collectNames(names)
	return len(names) <= maxColumnsPerStripe
}

func (s *Selector) collectNames(names map[string]bool) {
	switch {
	case s == nil:
	case s.left == nil:
		names[s.name] = true
	default:
		s.left.collectNames(names)
		s.right.collectNames(names)
	}
}

func (s *Selector) selectRows(lookup *stripeLookup, result *rowBitmap) {
	if s.left == nil {
		if c := lookup.getColumn(s.name); c != nil {
			c.selectRows(s, result)
		} else {
			result.setRowsFrom(0)
		}
		return
	}
	if s.left.selectRows(lookup, result); !s.isUnion && *result == (rowBitmap{}) {
		return
	}
	var other rowBitmap
	s.right.selectRows(lookup, &other)
	for index := range result {
		if s.isUnion {
			result[index] |= other[index]
		} else {
			result[index] &= other[index]
		}
	}
}

// SelectsRow evaluates s on one row, without an index.
func (s *Selector) SelectsRow(key, encodedAttributes []byte) (isSelected bool) {
	switch {
	case s == nil:
		return true
	case s.left != nil && s.isUnion:
		return s.left.SelectsRow(key, encodedAttributes) || s.right.SelectsRow(key, encodedAttributes)
	case s.left != nil:
		return s.left.SelectsRow(key, encodedAttributes) && s.right.SelectsRow(key, encodedAttributes)
	}
	builder := builderPool.Get().(*columnBuilder)
	defer builder.release()
	if s.name == KeyColumnName {
		builder.addValue(nil, attributes.NewString(key), 0)
	} else if value, exists := lookupColumn(encodedAttributes, s.name); exists {
		builder.addValue(nil, value, 0)
	} else {
		builder.addPosting([]byte{tagAbsent}, 0)
	}
	for _, list := range builder.terms {
		for _, term := range s.terms {
			isSelected = isSelected != (term.term == list.term)
		}
		for _, bound := range s.bounds {
			isSelected = isSelected != (list.term < bound)
		}
	}
	return isSelected
}
