package attributes

import (
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// AppendJSON appends the object that data encodes as JSON, with its names in order and its exact integers as bare numbers.
func AppendJSON(buffer, data []byte) ([]byte, error) {
	if err := validateEncoding(data); err != nil {
		return nil, err
	}
	return appendJSONObject(buffer, GetRoot(data))
}

func appendJSONObject(buffer []byte, object Value) (_ []byte, err error) {
	buffer = append(buffer, '{')
	separator := ""
	for name, field := range object.Fields() {
		if buffer, err = jsontext.AppendQuote(append(buffer, separator...), name); err != nil {
			return nil, err
		}
		if buffer, err = appendJSONValue(append(buffer, ':'), field); err != nil {
			return nil, err
		}
		separator = ","
	}
	return append(buffer, '}'), nil
}

func appendJSONList(buffer []byte, list Value) (_ []byte, err error) {
	buffer = append(buffer, '[')
	separator := ""
	for element := range list.Members() {
		if buffer, err = appendJSONValue(append(buffer, separator...), element); err != nil {
			return nil, err
		}
		separator = ","
	}
	return append(buffer, ']'), nil
}

func appendJSONValue(buffer []byte, value Value) ([]byte, error) {
	switch value.Kind {
	case KindString:
		return jsontext.AppendQuote(buffer, value.Bytes())
	case KindBool:
		return strconv.AppendBool(buffer, value.Bool()), nil
	case KindDouble:
		return AppendJSONDouble(buffer, value.Number().Rounded), nil
	case KindInt64, KindUint64:
		return appendInteger(buffer, value), nil
	case KindNull:
		return append(buffer, "null"...), nil
	case KindObject:
		return appendJSONObject(buffer, value)
	default:
		return appendJSONList(buffer, value)
	}
}

// appendInteger appends the decimal digits of a KindInt64 or KindUint64 value.
func appendInteger(buffer []byte, value Value) []byte {
	if value.Kind == KindInt64 {
		return strconv.AppendInt(buffer, int64(value.Uint64()), 10)
	}
	return strconv.AppendUint(buffer, value.Uint64(), 10)
}

// AppendJSONDouble appends the shortest digits of a finite number. It uses an exponent if those digits would be read as
// an exact integer: 2^60 is 1.152921504606847e+18, not 1152921504606847000.
func AppendJSONDouble(buffer []byte, number float64) []byte {
	if math.Abs(number) > MaxSafeInteger {
		return strconv.AppendFloat(buffer, number, 'e', -1, 64)
	}
	return AppendJSONFloat(buffer, number, 64)
}
