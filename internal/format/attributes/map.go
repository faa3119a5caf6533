package attributes

import (
	"bytes"
	"encoding"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/types/known/structpb"
)

// EncodeMap is FromMap followed by Encode.
func EncodeMap(values map[string]any) ([]byte, error) {
	object, err := FromMap(values)
	if err != nil {
		return nil, err
	}
	return Encode(object)
}

// DecodeMap is Decode followed by ToMap.
func DecodeMap(data []byte) (map[string]any, error) {
	object, err := Decode(data)
	return ToMap(object), err
}

// FromMap converts Go values to an attribute object, and leaves the validation of that object to Encode.
// It accepts nil, strings, booleans, numbers, json.Number, time.Time, time.Duration (as seconds) and []byte (as
// base64), and pointers to, slices of and string-keyed maps of those. A float32 keeps its shortest decimal digits.
// A json.RawMessage becomes its value, and another named slice or array of bytes its text, if it has a MarshalText method.
// Either is null if it is nil.
func FromMap(values map[string]any) (Object, error) {
	if len(values) == 0 {
		return Object{}, nil
	}
	return convertGoMap(values, 1)
}

func convertGoMap(values map[string]any, depth int) (Object, error) {
	object := newObject(len(values))
	for name, value := range values {
		field, err := convertGoValue(value, depth)
		if err != nil {
			return object, prependName(err, name)
		}
		if field.value != nil {
			object.setField(name, field)
		}
	}
	return object, nil
}

// convertGoValue returns the zero node for null.
func convertGoValue(value any, depth int) (node, error) {
	if depth > MaxDepth {
		return node{}, ErrTooDeep
	}
	switch typed := value.(type) {
	case nil:
		return node{}, nil
	case map[string]any:
		object, err := convertGoMap(typed, depth+1)
		return object.buildNode(), err
	case json.Number:
		number, err := ParseNumber(string(typed))
		if err != nil {
			return node{}, err
		}
		return convertGoValue(number, depth)
	case json.RawMessage:
		return convertRawMessage(typed, depth)
	case time.Time:
		text, err := FormatTime(typed)
		return node{value: structpb.NewStringValue(text)}, err
	case time.Duration:
		// Seconds rounds twice, so that 1,118 ms would not equal 1.118.
		seconds, _ := big.NewRat(int64(typed), int64(time.Second)).Float64()
		return node{value: structpb.NewNumberValue(seconds)}, nil
	case []byte:
		return node{value: structpb.NewStringValue(base64.StdEncoding.EncodeToString(typed))}, nil
	default:
		return convertByKind(reflect.ValueOf(value), depth)
	}
}

func convertRawMessage(message json.RawMessage, depth int) (node, error) {
	if message == nil {
		return node{}, nil
	}
	var value any
	decoder := json.NewDecoder(bytes.NewReader(message))
	decoder.UseNumber()
	// Package json would replace invalid UTF-8 and unpaired surrogates, and drop a duplicate name.
	if !jsontext.Value(message).IsValid() || decoder.Decode(&value) != nil {
		return node{}, fmt.Errorf("json.RawMessage is %.64q, expected one JSON value with valid Unicode and unique names", message)
	}
	return convertGoValue(value, depth)
}

func convertByKind(value reflect.Value, depth int) (node, error) {
	switch kind := value.Kind(); {
	case kind == reflect.String:
		return node{value: structpb.NewStringValue(value.String())}, nil
	case kind == reflect.Bool:
		return node{value: structpb.NewBoolValue(value.Bool())}, nil
	case value.CanInt():
		return newInt64Node(value.Int()), nil
	case value.CanUint():
		return newUint64Node(value.Uint()), nil
	case kind == reflect.Float64:
		return node{value: structpb.NewNumberValue(value.Float())}, nil
	case kind == reflect.Float32:
		number, err := strconv.ParseFloat(strconv.FormatFloat(value.Float(), 'g', -1, 32), 64)
		return node{value: structpb.NewNumberValue(number)}, err
	case kind == reflect.Pointer && value.IsNil():
		return node{}, nil
	case kind == reflect.Pointer:
		// Counting a pointer as a level ends a cycle of pointers.
		return convertGoValue(value.Elem().Interface(), depth+1)
	case kind == reflect.Slice || kind == reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 && reflect.PointerTo(value.Type()).Implements(reflect.TypeFor[encoding.TextMarshaler]()) {
			return convertBytesToText(value)
		}
		return convertGoList(value, depth+1)
	case kind == reflect.Map && value.Type().Key().Kind() == reflect.String:
		fields := make(map[string]any, value.Len())
		for name, field := range value.Seq2() {
			fields[name.String()] = field.Interface()
		}
		return convertGoValue(fields, depth)
	default:
		return node{}, fmt.Errorf("value has type %s, expected a string, number, boolean, time.Time, slice or map with string keys", value.Type())
	}
}

// convertBytesToText calls MarshalText on a pointer to a copy of value, which has the methods of both receiver kinds.
func convertBytesToText(value reflect.Value) (node, error) {
	if value.Kind() == reflect.Slice && value.IsNil() {
		return node{}, nil
	}
	pointer := reflect.New(value.Type())
	pointer.Elem().Set(value)
	text, err := pointer.Interface().(encoding.TextMarshaler).MarshalText()
	return node{value: structpb.NewStringValue(string(text))}, err
}

func convertGoList(list reflect.Value, depth int) (node, error) {
	builder := listBuilder{values: make([]*structpb.Value, 0, list.Len())}
	for index := range list.Len() {
		element, err := convertGoValue(list.Index(index).Interface(), depth)
		if err != nil {
			return node{}, prependIndex(err, index)
		}
		if element.value == nil {
			element.value = structpb.NewNullValue()
		}
		builder.appendElement(element)
	}
	return builder.buildNode(), nil
}

// ToMap converts a decoded object to Go values, or to nil if it is empty. A value is a string, bool, float64,
// []string (also for an empty list), []any or map[string]any, and a list element can be nil. An exact integer is an int64, or a uint64 from 2^63 on.
func ToMap(object Object) map[string]any {
	if len(object.Values.GetFields()) == 0 {
		return nil
	}
	return buildGoMap(object)
}

func buildGoMap(object Object) map[string]any {
	values := make(map[string]any, len(object.Values.GetFields()))
	for name, value := range object.Values.GetFields() {
		values[name] = buildGoValue(node{value, object.ExactIntegers.GetFields()[name]})
	}
	return values
}

func buildGoValue(n node) any {
	switch typed := n.value.GetKind().(type) {
	case *structpb.Value_StructValue:
		return buildGoMap(n.getObject())
	case *structpb.Value_ListValue:
		if texts, isStringList := collectStrings(typed.ListValue.GetValues()); isStringList {
			return texts
		}
		elements := make([]any, len(typed.ListValue.Values))
		for index := range elements {
			elements[index] = buildGoValue(n.getElement(index))
		}
		return elements
	default:
		if integer := n.getExactInteger(); integer != nil {
			return integer
		}
		return n.value.AsInterface()
	}
}

func collectStrings(values []*structpb.Value) (texts []string, isStringList bool) {
	texts = make([]string, len(values))
	for index, value := range values {
		text, isString := value.GetKind().(*structpb.Value_StringValue)
		if !isString {
			return nil, false
		}
		texts[index] = text.StringValue
	}
	return texts, true
}
