package attributes

import (
	"strconv"

	"google.golang.org/protobuf/types/known/structpb"
)

// Object is an attribute object as the public API carries it, in a Struct field and its exact_integers field.
type Object struct {
	// Values holds an integer beyond MaxSafeInteger as its nearest double.
	Values *structpb.Struct
	// ExactIntegers holds each such integer as a decimal string, at the same path. It is nil if there is none.
	ExactIntegers *structpb.Struct
}

// Message is an API message with attributes, such as a Row or a Hit.
type Message interface {
	GetAttributes() *structpb.Struct
	GetExactIntegers() *structpb.Struct
}

// FromMessage returns the attributes of message.
func FromMessage(message Message) Object {
	return Object{message.GetAttributes(), message.GetExactIntegers()}
}

// node is one value of an Object. exact is nil or null unless value is or contains an exact integer.
type node struct{ value, exact *structpb.Value }

func newInt64Node(integer int64) node {
	if isSafeInteger(integer) {
		return node{value: structpb.NewNumberValue(float64(integer))}
	}
	return node{structpb.NewNumberValue(float64(integer)), structpb.NewStringValue(strconv.FormatInt(integer, 10))}
}

func newUint64Node(integer uint64) node {
	if int64(integer) >= 0 {
		return newInt64Node(int64(integer))
	}
	return node{structpb.NewNumberValue(float64(integer)), structpb.NewStringValue(strconv.FormatUint(integer, 10))}
}

func isNull(value *structpb.Value) bool {
	switch value.GetKind().(type) {
	case nil, *structpb.Value_NullValue:
		return true
	default:
		return false
	}
}

// getExactInteger returns the int64 or uint64 of a number, or nil if it has no valid exact value.
func (n node) getExactInteger() any {
	text := n.exact.GetStringValue()
	if text == "" {
		return nil
	}
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil && float64(integer) == n.value.GetNumberValue() {
		return integer
	}
	if integer, err := strconv.ParseUint(text, 10, 64); err == nil && float64(integer) == n.value.GetNumberValue() {
		return integer
	}
	return nil
}

func (n node) getObject() Object { return Object{n.value.GetStructValue(), n.exact.GetStructValue()} }

func (n node) getElement(index int) node {
	element := node{value: n.value.GetListValue().Values[index]}
	if exactElements := n.exact.GetListValue().GetValues(); index < len(exactElements) {
		element.exact = exactElements[index]
	}
	return element
}

func (o Object) getField(name string) node {
	return node{o.Values.GetFields()[name], o.ExactIntegers.GetFields()[name]}
}

func newObject(capacity int) Object {
	return Object{Values: &structpb.Struct{Fields: make(map[string]*structpb.Value, capacity)}}
}

func (o *Object) setField(name string, field node) {
	if o.Values.Fields[name] = field.value; field.exact == nil {
		return
	}
	if o.ExactIntegers == nil {
		o.ExactIntegers = &structpb.Struct{Fields: map[string]*structpb.Value{}}
	}
	o.ExactIntegers.Fields[name] = field.exact
}

func (o Object) buildNode() node {
	if o.ExactIntegers == nil {
		return node{value: structpb.NewStructValue(o.Values)}
	}
	return node{structpb.NewStructValue(o.Values), structpb.NewStructValue(o.ExactIntegers)}
}

type listBuilder struct{ values, exactValues []*structpb.Value }

func (b *listBuilder) appendElement(element node) {
	if element.exact != nil {
		for len(b.exactValues) < len(b.values) {
			b.exactValues = append(b.exactValues, structpb.NewNullValue())
		}
		b.exactValues = append(b.exactValues, element.exact)
	}
	b.values = append(b.values, element.value)
}

func (b *listBuilder) buildNode() node {
	list := node{value: structpb.NewListValue(&structpb.ListValue{Values: b.values})}
	if b.exactValues != nil {
		list.exact = structpb.NewListValue(&structpb.ListValue{Values: b.exactValues})
	}
	return list
}
