package attributeindex

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/attributes"
)

// Term encodes a value as a tag and a payload, so that values of one kind order as their terms do.
// A row has exactly one term with a tag below tagElement, and one element term per distinct list element.
type Term string

const (
	tagAbsent byte = iota
	tagBool
	tagNumber
	tagString
	tagList
	tagElement
)

func (t Term) getSuccessor() Term { return t + "\x00" }

// EncodeString returns the term of a string value.
func EncodeString(text string) Term { return Term(tagString) + Term(text) }

// EncodeElement returns the term of the lists that contain text.
func EncodeElement(text string) Term { return Term(tagElement) + Term(text) }

// EncodeNumber returns the term of a number other than NaN.
func EncodeNumber(number float64) Term { return Term(appendNumberTerm(nil, number)) }

// EncodeBool returns the term of a boolean value.
func EncodeBool(value bool) Term { return Term(appendBoolTerm(nil, value)) }

func appendBoolTerm(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, tagBool, 1)
	}
	return append(buffer, tagBool, 0)
}

func appendNumberTerm(buffer []byte, number float64) []byte {
	// Setting the sign bit also makes -0 equal to 0.
	ordered := math.Float64bits(number) | 1<<63
	if number < 0 {
		ordered = ^ordered
	}
	return binary.BigEndian.AppendUint64(append(buffer, tagNumber), ordered)
}

func appendValueTerm(buffer []byte, value attributes.Value, exists bool) []byte {
	switch {
	case !exists:
		return append(buffer, tagAbsent)
	case value.Kind == attributes.KindBool:
		return appendBoolTerm(buffer, value.Bool())
	case value.IsNumber():
		return appendNumberTerm(buffer, value.Number().Rounded)
	case value.Kind == attributes.KindString:
		return append(append(buffer, tagString), value.Bytes()...)
	default:
		return append(buffer, tagList)
	}
}

// TermSet is a union of ranges [set[0], set[1]), [set[2], set[3]) and so on, with ascending bounds.
// It selects the rows that have an odd number of its terms.
type TermSet []Term

// The terms of all rows, of the rows that have the attribute, and of those where it has a given kind.
var (
	AllRows     = NewRange(Term(tagAbsent), Term(tagElement))
	AllValues   = NewRange(Term(tagBool), Term(tagElement))
	AllBooleans = NewPrefixSet(Term(tagBool))
	AllNumbers  = NewPrefixSet(Term(tagNumber))
	AllStrings  = NewPrefixSet(Term(tagString))
	AllLists    = NewPrefixSet(Term(tagList))
)

// NewRange returns the terms in [start, end).
func NewRange(start, end Term) TermSet { return TermSet{start, end} }

// NewPrefixSet returns the terms that start with prefix, whose last byte must be below 0xff, as in UTF-8.
func NewPrefixSet(prefix Term) TermSet {
	end := []byte(prefix)
	end[len(end)-1]++
	return NewRange(prefix, Term(end))
}

// NewTermSet returns the set of exactly terms, which may repeat.
func NewTermSet(terms ...Term) (set TermSet) {
	for _, term := range slices.Compact(slices.Sorted(slices.Values(terms))) {
		set = append(set, term, term.getSuccessor())
	}
	return set
}

// SplitAt divides a set of one range, which contains term, into the terms below, at and above it.
func (s TermSet) SplitAt(term Term) [3]TermSet {
	equal := NewTermSet(term)
	return [3]TermSet{NewRange(s[0], equal[0]), equal, NewRange(equal[1], s[1])}
}

// Xor returns a set that selects the rows selected by exactly one of s and other.
func (s TermSet) Xor(other TermSet) (result TermSet) {
	for _, bound := range slices.Sorted(slices.Values(slices.Concat(s, other))) {
		if last := len(result) - 1; last >= 0 && result[last] == bound {
			result = result[:last]
		} else {
			result = append(result, bound)
		}
	}
	return result
}
