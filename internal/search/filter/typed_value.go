package filter

import (
	"cmp"
	"fmt"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// typedValue is what is known of a subexpression. The zero value can have any type.
type typedValue struct {
	valueType attributeschema.Type
	// kind is the type in evaluation, where an integer attribute is a double and a timestamp attribute a string.
	kind types.Kind
	// If isAttribute is set, text is its dotted path. Otherwise it describes the value in an error.
	isAttribute bool
	text        string
	// isStored is set for a value that a row supplies unchanged.
	isStored bool
	// literal is nil, or one of the constants that the value can be.
	literal ast.Expr
	// element is set for a computed list that can have elements.
	element *typedValue
	// fields and anyField are set for a map literal that holds a declared timestamp. anyField can be any of its values.
	// Of any other map literal, fields has only the values that hold a time literal.
	fields   map[string]typedValue
	anyField *typedValue
	// source is the subexpression. It is nil for a member of a container.
	source ast.Expr
	// container is the subexpression of the stored list, for an element that has no source.
	container ast.Expr
	// declaresFields is set for an object with declared attributes, and isUnresolved for a value that may be any of several.
	declaresFields, isUnresolved bool
	// mayBeOtherText is set for a value that is a time in only some evaluations.
	mayBeOtherText bool
	// mayBeNull is set for a value that can be an element of a stored list.
	mayBeNull bool
}

var (
	storedKinds = map[attributeschema.Type]types.Kind{
		attributeschema.String: types.StringKind, attributeschema.Timestamp: types.StringKind, attributeschema.Number: types.DoubleKind,
		attributeschema.Integer: types.DoubleKind, attributeschema.Boolean: types.BoolKind, attributeschema.Object: types.MapKind,
	}
	computedTypes = map[types.Kind]attributeschema.Type{
		types.StringKind: attributeschema.String, types.TimestampKind: attributeschema.Timestamp, types.BoolKind: attributeschema.Boolean,
		types.DoubleKind: attributeschema.Number, types.IntKind: attributeschema.Number, types.UintKind: attributeschema.Number,
		types.MapKind: attributeschema.Object, types.DurationKind: "duration", types.BytesKind: "bytes", types.NullTypeKind: "null", types.TypeKind: "type",
	}
)

func newStoredValue(valueType attributeschema.Type, text string) typedValue {
	value := typedValue{valueType: valueType, kind: storedKinds[valueType], text: text, isStored: true}
	if _, isList := valueType.GetElement(); isList {
		value.kind = types.ListKind
	}
	return value
}

func newComputedValue(kind types.Kind) typedValue {
	if valueType, isKnown := computedTypes[kind]; isKnown {
		return typedValue{valueType: valueType, kind: kind}
	}
	return typedValue{}
}

// newComputedList returns the list that can hold any of elements.
func newComputedList(elements ...typedValue) typedValue {
	list := typedValue{valueType: "list<>", kind: types.ListKind}
	if len(elements) > 0 {
		element := elements[0]
		for _, other := range elements[1:] {
			element = joinValues(element, other)
		}
		element.source, element.container = nil, nil
		list.valueType, list.element = "list<"+element.valueType+">", &element
	}
	return list
}

// newComputedMap returns the map literal that has values under keys.
func newComputedMap(keys []ast.Expr, values []typedValue) typedValue {
	object := newComputedValue(types.MapKind)
	if slices.ContainsFunc(values, typedValue.mayHoldTimeText) {
		object.anyField = newComputedList(values...).element
	}
	for index, value := range values {
		if value.source = nil; isStringLiteral(keys[index]) && (object.anyField != nil || value.holdsTimeLiteral()) {
			if object.fields == nil {
				object.fields = map[string]typedValue{}
			}
			object.fields[getConstant(keys[index]).text] = value
		}
	}
	return object
}

// holdsTimeLiteral takes a value that holds no declared timestamp.
func (v typedValue) holdsTimeLiteral() bool {
	return v.isTimeLiteral() || v.fields != nil || v.element != nil && v.element.holdsTimeLiteral()
}

// mayHoldTimeText reports whether v or a value inside it can be a declared timestamp.
func (v typedValue) mayHoldTimeText() bool {
	return v.isTimeText() || v.isUnresolved || v.hasTypedFields() || v.kind == types.ListKind && v.getMember().mayHoldTimeText()
}

// isOpaque reports whether the type of v does not tell where it has a declared timestamp.
func (v typedValue) isOpaque() bool {
	return v.valueType == attributeschema.Any || v.valueType.IsContainer()
}

// mayEqualTime reports whether v or a value inside it can be the text of a time.
func (v typedValue) mayEqualTime() bool {
	if v.source != nil && isStringLiteral(v.source) {
		return v.isTimeLiteral()
	}
	return v.isOpaque() || v.getComparisonClass() == attributeschema.String && v.kind != types.TimestampKind
}

func (v typedValue) hasTypedFields() bool { return v.declaresFields || v.anyField != nil }

func (v typedValue) String() string {
	switch {
	case v.isAttribute:
		return fmt.Sprintf("attribute %q", v.text)
	case v.literal != nil && v.valueType == attributeschema.String:
		return fmt.Sprintf("the value %.64q", v.literal.AsLiteral().Value())
	case v.literal != nil && v.kind != types.NullTypeKind:
		return fmt.Sprintf("the value %v", v.literal.AsLiteral().Value())
	default:
		return cmp.Or(v.text, "a computed value")
	}
}

// getMember returns an element of a list, or a name of an object.
func (v typedValue) getMember() typedValue {
	switch element, _ := v.valueType.GetElement(); {
	case v.element != nil:
		return *v.element
	case v.valueType == attributeschema.Object:
		return newStoredValue(attributeschema.String, "a name in "+v.String())
	default:
		member := newStoredValue(element, "an element of "+v.String())
		member.container, member.isUnresolved, member.mayBeNull = v.source, v.isUnresolved, true
		return member
	}
}

// isTimeText reports whether v is a declared timestamp, which is stored as text.
func (v typedValue) isTimeText() bool {
	return v.valueType == attributeschema.Timestamp && v.kind == types.StringKind
}

func (v typedValue) isTimeLiteral() bool { return v.literal != nil && getConstant(v.literal).isTime }

func (v typedValue) isAlwaysTime() bool {
	return !v.mayBeOtherText && (v.isTimeText() || v.isTimeLiteral() || v.kind == types.TimestampKind)
}

// isUncheckedText reports whether v is a string that the expression supplies and that is not known to be a time.
func (v typedValue) isUncheckedText() bool {
	return v.valueType == attributeschema.String && !v.isStored && !v.isTimeLiteral()
}

// getComparisonClass returns one type for all those whose values can be equal.
func (v typedValue) getComparisonClass() attributeschema.Type {
	switch {
	case v.kind == types.ListKind:
		return "list"
	case v.valueType == attributeschema.Integer:
		return attributeschema.Number
	case v.valueType == attributeschema.Timestamp:
		return attributeschema.String
	default:
		return v.valueType
	}
}

// joinValues returns a value that can be left or right.
func joinValues(left, right typedValue) typedValue {
	if left.declaresFields && right.declaresFields && left.text == right.text {
		return left
	}
	joined := joinTypes(left, right)
	joined.isUnresolved = !joined.isAttribute && (left.isUnresolved || right.isUnresolved || left.hasTypedFields() || right.hasTypedFields()) ||
		joined.valueType == attributeschema.Any && (left.mayHoldTimeText() || right.mayHoldTimeText())
	joined.mayBeOtherText = !left.isAlwaysTime() || !right.isAlwaysTime()
	joined.mayBeNull = left.mayBeNull || right.mayBeNull
	return joined
}

// joinTypes returns a value that resembles the one of left and right that more checks apply to.
func joinTypes(left, right typedValue) typedValue {
	switch {
	case left.kind == types.NullTypeKind || left.kind == types.ListKind && !left.isStored && left.element == nil:
		return right
	case right.kind == types.NullTypeKind || right.kind == types.ListKind && !right.isStored && right.element == nil:
		return left
	case left.getComparisonClass() != right.getComparisonClass():
		return typedValue{}
	case left.kind == types.ListKind:
		return newComputedList(left.getMember(), right.getMember())
	case left.kind == types.TimestampKind && right.kind != types.TimestampKind:
		return joinWithTimestamp(right)
	case right.kind == types.TimestampKind && left.kind != types.TimestampKind:
		return joinWithTimestamp(left)
	case left.getComparisonClass() == attributeschema.String && (left.kind == types.UnspecifiedKind || right.kind == types.UnspecifiedKind):
		// One of them is already the result of joinWithTimestamp.
		left.kind, right.kind = types.StringKind, types.StringKind
		return joinWithTimestamp(joinTypes(left, right))
	case left.kind != right.kind:
		return typedValue{valueType: left.getComparisonClass()}
	case left.valueType == attributeschema.Object:
		return newComputedValue(types.MapKind)
	case right.isTimeText() || left.valueType == attributeschema.Integer || !left.isTimeText() && !left.isUncheckedText() && right.kind == types.StringKind && !right.isTimeLiteral():
		return right
	default:
		return left
	}
}

// joinWithTimestamp returns a value that can be text or a computed timestamp. It needs the checks and conversions of text.
func joinWithTimestamp(text typedValue) typedValue {
	if !text.isTimeText() {
		text.kind = types.UnspecifiedKind
	}
	return text
}
