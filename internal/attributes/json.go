package attributes

import (
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/types/known/structpb"
)

// AppendJSON appends a decoded object as JSON, with its names in order and its exact integers as bare numbers.
func AppendJSON(buffer []byte, object Object) (_ []byte, err error) {
	buffer = append(buffer, '{')
	for index, name := range slices.Sorted(maps.Keys(object.Values.GetFields())) {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if buffer, err = jsontext.AppendQuote(buffer, name); err != nil {
			return nil, err
		}
		if buffer, err = appendJSONValue(append(buffer, ':'), object.getField(name)); err != nil {
			return nil, err
		}
	}
	return append(buffer, '}'), nil
}

func appendJSONValue(buffer []byte, n node) (_ []byte, err error) {
	switch typed := n.value.GetKind().(type) {
	case *structpb.Value_StringValue:
		return jsontext.AppendQuote(buffer, typed.StringValue)
	case *structpb.Value_BoolValue:
		return strconv.AppendBool(buffer, typed.BoolValue), nil
	case *structpb.Value_NumberValue:
		if digits := n.exact.GetStringValue(); digits != "" {
			return append(buffer, digits...), nil
		}
		return AppendJSONDouble(buffer, typed.NumberValue), nil
	case *structpb.Value_ListValue:
		buffer = append(buffer, '[')
		for index := range typed.ListValue.GetValues() {
			if index > 0 {
				buffer = append(buffer, ',')
			}
			if buffer, err = appendJSONValue(buffer, n.getElement(index)); err != nil {
				return nil, err
			}
		}
		return append(buffer, ']'), nil
	default:
		return AppendJSON(buffer, n.getObject())
	}
}

// AppendJSONDouble appends the shortest digits of a finite number. It uses an exponent if those digits, read as
// an exact integer, would be another number: 2^60 is 1.152921504606847e+18, not 1152921504606847000.
func AppendJSONDouble(buffer []byte, number float64) []byte {
	if math.Abs(number) > MaxSafeInteger && strconv.FormatFloat(number, 'f', -1, 64) != strconv.FormatFloat(number, 'f', 0, 64) {
		return strconv.AppendFloat(buffer, number, 'e', -1, 64)
	}
	return AppendJSONFloat(buffer, number, 64)
}
