package attributeindex

import (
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
	// KindElements has, for a list or an object, tagContainer and the terms of its elements or names. A time has both of its terms.
	KindElements
)

// Column is the unit of indexing: one kind of terms of one attribute, or of the key.
type Column struct {
	Name string
	Kind ColumnKind
}

// IsValid reports whether this release knows c.Kind.
func (c Column) IsValid() bool { return c.Kind <= KindElements }

// IsSingleValued reports whether each row has exactly one term.
func (c Column) IsSingleValued() bool { return c.Kind != KindElements }

// String returns the operand as a filter names it.
func (c Column) String() string {
	name := "key"
	if c.Name != KeyColumnName {
		name = "attributes." + strings.ReplaceAll(c.Name, pathSeparator, ".")
	}
	return [...]string{"", "the times of ", "the elements of "}[c.Kind] + name
}

// Extractor computes the terms of rows in one column. It is not safe for concurrent use.
type Extractor struct {
	column Column
	path   []string
	buffer []byte
}

// NewExtractor returns an extractor of the terms of column.
func NewExtractor(column Column) Extractor {
	return Extractor{column: column, path: strings.Split(column.Name, pathSeparator)}
}

// VisitTerms calls visit for each term of a row, which is valid during the call. A list can repeat a term.
func (e *Extractor) VisitTerms(key, encodedAttributes []byte, visit func(term []byte)) {
	value, exists := attributes.NewString(key), true
	if e.column.Name != KeyColumnName {
		value, exists = attributes.Lookup(encodedAttributes, e.path...)
	}
	switch {
	case e.column.Kind == KindElements:
		if exists && value.IsContainer() {
			e.visitElements(value, visit)
		}
		return
	case !exists:
		e.buffer = append(e.buffer[:0], tagAbsent)
	case value.IsContainer():
		e.buffer = append(e.buffer[:0], tagContainer)
	default:
		if e.buffer = AppendScalarTerm(e.buffer[:0], value); e.column.Kind == KindInstants && e.buffer[0] == tagTimeText {
			instant, _ := value.ParseTime()
			e.buffer = appendInstantTerm(e.buffer[:0], instant)
		}
	}
	visit(e.buffer)
}

func (e *Extractor) visitElements(container attributes.Value, visit func(term []byte)) {
	e.buffer = append(e.buffer[:0], tagContainer)
	visit(e.buffer)
	for member := range container.Members() {
		if e.buffer = AppendScalarTerm(e.buffer[:0], member); len(e.buffer) == 0 {
			continue
		}
		if visit(e.buffer); e.buffer[0] == tagTimeText {
			instant, _ := member.ParseTime()
			e.buffer = appendInstantTerm(e.buffer[:0], instant)
			visit(e.buffer)
		}
	}
}
