package attributeschema

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// BindRow returns a row's encoded attributes with each dotted name moved to its path, or an error for the first
// attribute that is undeclared or has another type. Any declared attribute may be absent, and any list element null.
func (s *Schema) BindRow(encodedAttributes []byte) (_ []byte, err error) {
	if s == nil {
		return encodedAttributes, nil
	}
	if attributes.HasDottedName(encodedAttributes) {
		if encodedAttributes, err = attributes.NestDottedNames(encodedAttributes); err != nil {
			return nil, err
		}
	}
	return encodedAttributes, s.checkFields(attributes.GetRoot(encodedAttributes), "")
}

// checkFields takes the object at prefix, which is empty or ends with a dot.
func (s *Schema) checkFields(object attributes.Value, prefix string) error {
	for name, value := range object.Fields() {
		found, exists := s.declarations[prefix+string(name)]
		if !exists {
			return s.describeUndeclared(prefix + string(name))
		}
		if slices.Contains(name, '.') {
			return fmt.Errorf("attribute %q: the name %q has a dot, expected a nested object, or the whole path at the top level", prefix+string(name), string(name))
		}
		if !found.declaredType.acceptsValue(value) {
			return fmt.Errorf("attribute %q: %s, expected type %s", prefix+string(name), found.declaredType.describeMismatch(value), found.declaredType)
		}
		if found.fieldPrefix != "" {
			if err := s.checkFields(value, found.fieldPrefix); err != nil {
				return err
			}
		}
	}
	return nil
}

func isList(value attributes.Value) bool {
	return value.Kind == attributes.KindList || value.Kind == attributes.KindStringList
}

func (t Type) acceptsValue(value attributes.Value) bool {
	switch t {
	case String:
		return value.Kind == attributes.KindString
	case Number:
		return value.IsNumber()
	case Integer:
		return value.IsNumber() && value.Number().Rounded == math.Trunc(value.Number().Rounded)
	case Boolean:
		return value.Kind == attributes.KindBool
	case Timestamp:
		_, isTime := value.ParseTime()
		return isTime
	case Object:
		return value.Kind == attributes.KindObject
	default:
		return isList(value) && t.findMismatchedElement(value) == ""
	}
}

// findMismatchedElement describes the first element that a list of type t cannot hold, or returns "".
func (t Type) findMismatchedElement(list attributes.Value) string {
	elementType, _ := t.GetElement()
	index := 0
	for element := range list.Members() {
		if element.Kind != attributes.KindNull && !elementType.acceptsValue(element) {
			return fmt.Sprintf("element %d is %s", index, formatValue(element))
		}
		index++
	}
	return ""
}

func (t Type) describeMismatch(value attributes.Value) string {
	if _, expectsList := t.GetElement(); expectsList && isList(value) {
		return t.findMismatchedElement(value)
	}
	return "value is " + formatValue(value)
}

func formatValue(value attributes.Value) string {
	switch value.Kind {
	case attributes.KindString:
		return fmt.Sprintf("%.64q", string(value.Bytes()))
	case attributes.KindDouble:
		return string(attributes.AppendJSONDouble(nil, value.Number().Rounded))
	case attributes.KindInt64:
		return strconv.FormatInt(int64(value.Uint64()), 10)
	case attributes.KindUint64:
		return strconv.FormatUint(value.Uint64(), 10)
	case attributes.KindBool:
		return strconv.FormatBool(value.Bool())
	case attributes.KindObject:
		return "an object"
	default:
		return "a list"
	}
}
