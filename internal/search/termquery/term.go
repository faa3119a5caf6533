package termquery

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// maxScalarTermSize holds the term of any number or instant.
const maxScalarTermSize = 16

// Term encodes a value as a tag and a payload, so that values with one tag order as their terms do.
// A row has exactly one term with a tag below tagInstant. A time also has the term of its instant. A list
// also has the terms of its elements, and an object those of its names, each prefixed with tagElement.
// A null element has tagContainer, like a nested list or object, because no selector looks up either.
type Term string

const (
	tagAbsent byte = iota
	tagBool
	tagNumber
	// tagText is a string that does not parse as a time, and tagTimeText one that does.
	tagText
	tagTimeText
	tagContainer
	tagInstant
	tagElement
)

func (t Term) getSuccessor() Term { return t + "\x00" }

// EncodeString returns the term of a string value.
func EncodeString(text string) Term {
	return Term(AppendScalarTerm(make([]byte, 0, 1+len(text)), attributes.NewString([]byte(text))))
}

// EncodeNumber returns the term of a number other than NaN.
func EncodeNumber(number attributes.Number) Term {
	return Term(appendNumberTerm(make([]byte, 0, maxScalarTermSize), number))
}

// EncodeBool returns the term of a boolean value.
func EncodeBool(value bool) Term { return Term(appendBoolTerm(nil, value)) }

// EncodeInstant returns the term of the strings that denote instant.
func EncodeInstant(instant time.Time) Term {
	return Term(appendInstantTerm(make([]byte, 0, maxScalarTermSize), instant))
}

// EncodeElement returns the term of the lists that have an element, and the objects that have a name, with term.
func EncodeElement(term Term) Term { return Term(tagElement) + term }

// AppendScalarTerm appends the term of a string, number or boolean, and nothing for a list or an object.
func AppendScalarTerm(buffer []byte, value attributes.Value) []byte {
	switch {
	case value.IsContainer():
		return buffer
	case value.Kind != attributes.KindString:
		return appendNonStringTerm(buffer, value)
	}
	tag := tagText
	if _, isTime := value.ParseTime(); isTime {
		tag = tagTimeText
	}
	return append(append(buffer, tag), value.Bytes()...)
}

func appendBoolTerm(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, tagBool, 1)
	}
	return append(buffer, tagBool, 0)
}

func appendNumberTerm(buffer []byte, number attributes.Number) []byte {
	// Setting the sign bit also makes -0 equal to 0.
	ordered := math.Float64bits(number.Rounded) | 1<<63
	if number.Rounded < 0 {
		ordered = ^ordered
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, tagNumber), ordered)
	if math.Abs(number.Rounded) >= attributes.MaxSafeInteger {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(number.Remainder)^1<<15)
	}
	return trimZeros(buffer)
}

func appendInstantTerm(buffer []byte, instant time.Time) []byte {
	// The years 1 to 9999 fit in 40 bits of seconds.
	seconds := uint64(instant.Unix() + 1<<39)
	buffer = binary.BigEndian.AppendUint32(append(buffer, tagInstant, byte(seconds>>32)), uint32(seconds))
	return trimZeros(binary.BigEndian.AppendUint32(buffer, uint32(instant.Nanosecond())))
}

// trimZeros shortens a term of fixed width, which does not change its order.
func trimZeros(term []byte) []byte { return bytes.TrimRight(term, "\x00") }

func appendNonStringTerm(buffer []byte, value attributes.Value) []byte {
	switch {
	case value.Kind == attributes.KindBool:
		return appendBoolTerm(buffer, value.Bool())
	case value.IsNumber():
		return appendNumberTerm(buffer, value.Number())
	default:
		return append(buffer, tagContainer)
	}
}

// TermSet selects the rows that have an odd number of terms in it. A term is in it if it is in terms, or
// below an odd number of bounds, but not both.
type TermSet struct{ terms, bounds []Term }

// The terms of all rows, of the rows that have the attribute, and of those where it has a given type.
var (
	AllRows       = newRange(Term(tagAbsent), Term(tagInstant))
	AllValues     = newRange(Term(tagBool), Term(tagInstant))
	AllBooleans   = newPrefixRange(Term(tagBool))
	AllNumbers    = newPrefixRange(Term(tagNumber))
	AllStrings    = newRange(Term(tagText), Term(tagContainer))
	AllTimes      = newPrefixRange(Term(tagInstant))
	AllContainers = newPrefixRange(Term(tagContainer))
)

// newRange returns the terms in [start, end).
func newRange(start, end Term) TermSet { return TermSet{bounds: []Term{start, end}} }

// newPrefixRange returns the terms that start with prefix, whose last byte must be below 0xff, as in UTF-8.
func newPrefixRange(prefix Term) TermSet {
	end := []byte(prefix)
	end[len(end)-1]++
	return newRange(prefix, Term(end))
}

// NewTermSet returns the set of terms. No row may have more than one of them.
func NewTermSet(terms ...Term) TermSet { return TermSet{terms: terms} }

// NewPrefixSet returns the strings that start with prefix.
func NewPrefixSet(prefix string) TermSet {
	return newPrefixRange(Term(tagText) + Term(prefix)).Xor(newPrefixRange(Term(tagTimeText) + Term(prefix)))
}

// Ordering is the result of <, <=, > or >= when its left operand is less than, equal to and greater than its right one.
type Ordering [3]bool

// NewOrderedSet returns the terms with the tag of limit for which ordering holds against limit.
func NewOrderedSet(ordering Ordering, limit Term) TermSet {
	isUpperLimit, tag := ordering[0], limit[0]
	if isUpperLimit == ordering[1] {
		limit = limit.getSuccessor()
	}
	if isUpperLimit {
		return newRange(Term(tag), limit)
	}
	return newRange(limit, Term(tag+1))
}

// NewOrderedStringSet returns the strings for which ordering holds against limit. Two times order as instants.
func NewOrderedStringSet(ordering Ordering, limit string) TermSet {
	timeLimit := Term(tagTimeText) + Term(limit)
	if instant, isTime := attributes.ParseTime([]byte(limit)); isTime {
		timeLimit = EncodeInstant(instant)
	}
	return NewOrderedSet(ordering, Term(tagText)+Term(limit)).Xor(NewOrderedSet(ordering, timeLimit))
}

// Xor returns a set that selects the rows selected by exactly one of s and other.
func (s TermSet) Xor(other TermSet) TermSet {
	result := TermSet{slices.Concat(s.terms, other.terms), append(make([]Term, 0, len(s.bounds)+len(other.bounds)), s.bounds...)}
	for _, bound := range other.bounds {
		if index := slices.Index(result.bounds, bound); index >= 0 {
			result.bounds = slices.Delete(result.bounds, index, index+1)
		} else {
			result.bounds = append(result.bounds, bound)
		}
	}
	return result
}
