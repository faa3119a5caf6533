package filter

import (
	"time"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

type constantKind uint8

const (
	kindNone constantKind = iota
	kindString
	kindNumber
	kindBool
	kindTimestamp
)

// constant is a CEL scalar in the form in which it compares with attributes.
type constant struct {
	kind    constantKind
	boolean bool
	// isTime is set for a timestamp, and for a string that parses as one. instant is then in UTC.
	isTime  bool
	instant time.Time
	text    string
	number  attributes.Number
}

// newConstant returns a constant of kindNone for a value of any other type.
func newConstant(value ref.Val) constant {
	switch typed := value.(type) {
	case types.String:
		instant, isTime := attributes.ParseTime([]byte(typed))
		return constant{kind: kindString, text: string(typed), instant: instant, isTime: isTime}
	case types.Double:
		return constant{kind: kindNumber, number: attributes.Number{Rounded: float64(typed)}}
	case types.Int:
		return constant{kind: kindNumber, number: attributes.NewInt64(int64(typed))}
	case types.Uint:
		return constant{kind: kindNumber, number: attributes.NewUint64(uint64(typed))}
	case types.Bool:
		return constant{kind: kindBool, boolean: bool(typed)}
	case types.Timestamp:
		return constant{kind: kindTimestamp, instant: typed.UTC(), isTime: true}
	case declaredTimestamp:
		return newConstant(typed.Timestamp)
	default:
		return constant{}
	}
}

// getConstant recognizes a literal, and a valid timestamp() of a string literal.
func getConstant(expression ast.Expr) constant {
	if argument := getTimestampArgument(expression); argument != nil && isStringLiteral(argument) {
		return newConstant(convertToTimestamp(argument.AsLiteral()))
	}
	return newConstant(expression.AsLiteral())
}

func (c *constant) getTerm() termquery.Term {
	switch c.kind {
	case kindString:
		return termquery.EncodeString(c.text)
	case kindNumber:
		return termquery.EncodeNumber(c.number)
	case kindBool:
		return termquery.EncodeBool(c.boolean)
	default:
		return termquery.EncodeInstant(c.instant)
	}
}

func (c *constant) equalsValue(value attributes.Value) bool {
	switch c.kind {
	case kindString:
		return value.Kind == attributes.KindString && string(value.Bytes()) == c.text
	case kindNumber:
		return value.IsNumber() && value.Number() == c.number
	case kindBool:
		return value.Kind == attributes.KindBool && value.Bool() == c.boolean
	default:
		instant, isTime := value.ParseTime()
		return isTime && instant.Equal(c.instant)
	}
}

// constantSet holds the elements of a constant list.
type constantSet struct {
	texts    map[string]bool
	numbers  map[attributes.Number]bool
	booleans map[bool]bool
	// instants holds the timestamps, and textInstants the strings that parse as one.
	instants, textInstants map[time.Time]bool
}

func addMember[Key comparable](set *map[Key]bool, key Key, capacity int) {
	if *set == nil {
		*set = make(map[Key]bool, capacity)
	}
	(*set)[key] = true
}

func newConstantSet(constants []constant) *constantSet {
	set := &constantSet{}
	for index := range constants {
		switch c := &constants[index]; c.kind {
		case kindString:
			if addMember(&set.texts, c.text, len(constants)); c.isTime {
				addMember(&set.textInstants, c.instant, 0)
			}
		case kindNumber:
			addMember(&set.numbers, c.number, len(constants))
		case kindBool:
			addMember(&set.booleans, c.boolean, 0)
		default:
			addMember(&set.instants, c.instant, 0)
		}
	}
	return set
}

func (s *constantSet) containsValue(value attributes.Value) bool {
	switch {
	case value.Kind == attributes.KindString:
		return s.texts[string(value.Bytes())] || s.containsInstant(value.Bytes())
	case value.IsNumber():
		return s.numbers[value.Number()]
	default:
		return value.Kind == attributes.KindBool && s.booleans[value.Bool()]
	}
}

func (s *constantSet) containsInstant(text []byte) bool {
	if s.instants == nil {
		return false
	}
	instant, isTime := attributes.ParseTime(text)
	return isTime && s.instants[instant]
}

func (s *constantSet) containsConstant(c constant) bool {
	switch c.kind {
	case kindString:
		return s.texts[c.text] || c.isTime && s.instants[c.instant]
	case kindNumber:
		return s.numbers[c.number]
	case kindBool:
		return s.booleans[c.boolean]
	default:
		return c.isTime && (s.instants[c.instant] || s.textInstants[c.instant])
	}
}

func (s *constantSet) getTerms() termquery.TermSet {
	terms := make([]termquery.Term, 0, len(s.texts)+len(s.numbers)+len(s.booleans)+len(s.instants))
	for text := range s.texts {
		// A row with two terms of the set would not be selected.
		if !s.containsInstant([]byte(text)) {
			terms = append(terms, termquery.EncodeString(text))
		}
	}
	for number := range s.numbers {
		terms = append(terms, termquery.EncodeNumber(number))
	}
	for boolean := range s.booleans {
		terms = append(terms, termquery.EncodeBool(boolean))
	}
	for instant := range s.instants {
		terms = append(terms, termquery.EncodeInstant(instant))
	}
	return termquery.NewTermSet(terms...)
}
