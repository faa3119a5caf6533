package termquery

import (
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// KeyColumnName is the column of the rows' keys. Like pathSeparator it is not UTF-8, so no attribute name holds it.
const (
	KeyColumnName = "\xfe"
	pathSeparator = "\xff"
)

// GetColumnName returns the column of the attribute at path. For a top-level attribute, that is its name.
func GetColumnName(path []string) string { return strings.Join(path, pathSeparator) }

// ColumnKind selects the terms that a column has for a value. Stored metadata holds these numbers.
type ColumnKind uint8

const (
	// KindValues has one term for each row. A time has the term of its text.
	KindValues ColumnKind = iota
	// KindInstants is KindValues, except that a time has the term of its instant.
	KindInstants
	// KindElements has, for a list or an object, tagContainer and the terms of its elements or names. An object also has ObjectTerm,
	// and a time has both of its terms.
	KindElements
	// KindWords has the words of a text index, without tags. Only NewWordColumn makes such a column.
	KindWords
	// KindStrings is KindValues, except that a time has the tag of other text, so that all strings ascend by their bytes.
	// It requires feature version 6.
	KindStrings
)

// Column is the unit of indexing: one kind of terms of one attribute, or of the key.
type Column struct {
	Name string
	Kind ColumnKind
}

// Clone returns c with a name that aliases no large expression.
func (c Column) Clone() Column { return Column{strings.Clone(c.Name), c.Kind} }

// IsValid reports whether this release knows c.Kind.
func (c Column) IsValid() bool { return c.Kind <= KindStrings }

// IsSingleValued reports whether each row has exactly one term.
func (c Column) IsSingleValued() bool { return c.Kind < KindElements || c.Kind == KindStrings }

// String returns the operand as a filter names it.
func (c Column) String() string {
	if c.Kind == KindWords {
		return "the text index"
	}
	name := "key"
	if c.Name != KeyColumnName {
		name = "attributes." + strings.ReplaceAll(c.Name, pathSeparator, ".")
	}
	return [...]string{KindInstants: "the times of ", KindElements: "the elements of ", KindStrings: "the strings of "}[c.Kind] + name
}

// TermPaddingSize is the least spare capacity after the terms of ExtractTerms, so that a caller can load whole words.
const TermPaddingSize = 16

// Extractor computes the terms of rows in one column. It is not safe for concurrent use.
type Extractor struct {
	column Column
	path   []string
	words  wordSource
	terms  []byte
	ends   []uint32
}

// NewExtractor returns an extractor of the terms of column.
func NewExtractor(column Column) Extractor {
	if column.Kind == KindWords {
		return Extractor{column: column, words: parseWordSource(column.Name)}
	}
	return Extractor{column: column, path: strings.Split(column.Name, pathSeparator)}
}

// ExtractTerms returns the terms of a row, which are valid until the next call. Term i is terms[ends[i]:ends[i+1]]. A list or a text can repeat a term.
func (e *Extractor) ExtractTerms(key, encodedAttributes []byte) (terms []byte, ends []uint32) {
	value, exists := attributes.NewString(key), true
	if e.column.Name != KeyColumnName && e.column.Kind != KindWords {
		value, exists = attributes.Lookup(encodedAttributes, e.path...)
	}
	e.terms, e.ends = e.terms[:0], append(e.ends[:0], 0)
	switch {
	case e.column.Kind == KindWords:
		e.addWords(encodedAttributes)
	case exists && value.IsContainer():
		if e.endTerm(append(e.terms, tagContainer)); e.column.Kind == KindElements {
			if value.Kind == attributes.KindObject {
				e.endTerm(append(e.terms, ObjectTerm...))
			}
			for member := range value.Members() {
				e.addScalar(member)
			}
		}
	case e.column.Kind == KindElements:
	case exists:
		e.addScalar(value)
	default:
		e.endTerm(append(e.terms, tagAbsent))
	}
	e.terms = slices.Grow(e.terms, TermPaddingSize)
	return e.terms, e.ends
}

func (e *Extractor) endTerm(terms []byte) {
	e.terms, e.ends = terms, append(e.ends, uint32(len(terms)))
}

func (e *Extractor) addScalar(value attributes.Value) {
	if value.Kind != attributes.KindString {
		if !value.IsContainer() {
			e.endTerm(appendNonStringTerm(e.terms, value))
		}
		return
	}
	tag, text := tagText, value.Bytes()
	if e.column.Kind != KindStrings && attributes.MayBeTime(text) {
		if instant, isTime := value.ParseTime(); isTime {
			if tag = tagTimeText; e.column.Kind != KindValues {
				e.endTerm(appendInstantTerm(e.terms, instant))
			}
		}
	}
	if tag == tagText || e.column.Kind != KindInstants {
		e.endTerm(append(append(e.terms, tag), text...))
	}
}
