// Package attributeschema holds the attributes that a collection declares, and checks rows and names against them.
package attributeschema

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

const (
	maxAttributeCount = 256
	maxNameSize       = 256
)

// Type is the name of a declared type. The zero value stands for any type.
type Type string

// The types other than lists. A list of T is "list<T>".
const (
	Any       Type = ""
	String    Type = "string"
	Number    Type = "number"
	Integer   Type = "integer"
	Boolean   Type = "boolean"
	Timestamp Type = "timestamp"
	Object    Type = "object"
)

var elementTypes = []Type{String, Number, Integer, Boolean, Timestamp, Object}

// GetElement returns the type of the elements of a list type.
func (t Type) GetElement() (element Type, isList bool) {
	if name, hasPrefix := strings.CutPrefix(string(t), "list<"); hasPrefix && strings.HasSuffix(name, ">") {
		return Type(name[:len(name)-1]), true
	}
	return Any, false
}

// IsContainer reports whether t is Object or a list.
func (t Type) IsContainer() bool {
	_, isList := t.GetElement()
	return isList || t == Object
}

// Schema is immutable. A nil Schema declares nothing and accepts everything.
type Schema struct {
	// declarations is keyed by dotted path, and includes the objects that enclose a declared attribute.
	declarations map[string]declaration
}

type declaration struct {
	declaredType Type
	// fieldPrefix is the path and a dot, for an object that can hold only its declared attributes. Otherwise it is empty.
	fieldPrefix string
}

// New returns the schema with the given type of each dotted path, or nil if there is none.
func New[TypeName ~string](typesByName map[string]TypeName) (*Schema, error) {
	if len(typesByName) == 0 {
		return nil, nil
	}
	if len(typesByName) > maxAttributeCount {
		return nil, fmt.Errorf("%d attributes exceed the limit of %d", len(typesByName), maxAttributeCount)
	}
	schema := &Schema{map[string]declaration{}}
	// An object sorts before its attributes.
	for _, name := range slices.Sorted(maps.Keys(typesByName)) {
		if err := schema.declareAttribute(name, Type(typesByName[name])); err != nil {
			return nil, err
		}
	}
	return schema, nil
}

func (s *Schema) declareAttribute(name string, declaredType Type) error {
	path := strings.Split(name, ".")
	if len(name) > maxNameSize || !utf8.ValidString(name) || slices.Contains(path, "") || len(path) > attributes.MaxDepth {
		return fmt.Errorf("name is %.64q, expected at most %d non-empty names joined by dots, in at most %d bytes of UTF-8", name, attributes.MaxDepth, maxNameSize)
	}
	if element, _ := declaredType.GetElement(); !slices.Contains(elementTypes, declaredType) && !slices.Contains(elementTypes, element) {
		return fmt.Errorf(`type of %q is %.64q, expected one of %q, or a list of one such as "list<string>"`, name, declaredType, elementTypes)
	}
	for depth := 1; depth < len(path); depth++ {
		parent := strings.Join(path[:depth], ".")
		if existing, exists := s.declarations[parent]; exists && existing.declaredType != Object {
			return fmt.Errorf("type of %q is %q, expected %q because %q is declared", parent, existing.declaredType, Object, name)
		}
		s.declarations[parent] = declaration{Object, parent + "."}
	}
	s.declarations[name] = declaration{declaredType: declaredType}
	return nil
}

// GetType returns the type of the attribute at a dotted path. It is Any inside an object without declared attributes.
func (s *Schema) GetType(name string) (Type, error) {
	if s == nil {
		return Any, nil
	}
	if found, exists := s.declarations[name]; exists {
		return found.declaredType, nil
	}
	for end := range min(len(name), maxNameSize+1) {
		if name[end] != '.' {
			continue
		}
		if parent, exists := s.declarations[name[:end]]; exists && parent.declaredType != Object {
			return Any, fmt.Errorf("attribute %.64q does not exist, because %q has type %s", name, name[:end], parent.declaredType)
		} else if exists && parent.fieldPrefix == "" {
			return Any, nil
		}
	}
	return Any, s.describeUndeclared(name)
}

// DeclaresFields reports whether the object at path, which is empty for the row, can hold only declared attributes.
func (s *Schema) DeclaresFields(path string) bool {
	return path == "" || s.declarations[path].fieldPrefix != ""
}

// ListTimestampPaths returns the dotted paths of the timestamps and the lists of timestamps, in order.
func (s *Schema) ListTimestampPaths() (paths []string) {
	for path, found := range s.declarations {
		if element, _ := found.declaredType.GetElement(); found.declaredType == Timestamp || element == Timestamp {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	return paths
}

func (s *Schema) describeUndeclared(name string) error {
	// The bound keeps the time of an error independent of the request.
	compared := strings.ToLower(name[:min(len(name), maxNameSize)])
	nearest, minDistance := "", 0
	for _, candidate := range slices.Sorted(maps.Keys(s.declarations)) {
		if distance := computeEditDistance(compared, strings.ToLower(candidate)); nearest == "" || distance < minDistance {
			nearest, minDistance = candidate, distance
		}
	}
	return fmt.Errorf("attribute %.64q is not declared; the nearest declared name is %q", name, nearest)
}

// computeEditDistance returns the Levenshtein distance in bytes.
func computeEditDistance(left, right string) int {
	distances := make([]int, len(right)+1)
	for index := range distances {
		distances[index] = index
	}
	for leftIndex := range len(left) {
		diagonal := distances[0]
		distances[0]++
		for index := range len(right) {
			if left[leftIndex] != right[index] {
				diagonal++
			}
			diagonal, distances[index+1] = distances[index+1], min(diagonal, distances[index]+1, distances[index+1]+1)
		}
	}
	return distances[len(right)]
}
