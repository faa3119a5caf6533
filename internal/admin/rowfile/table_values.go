package rowfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/extensions"
	"github.com/x448/float16"
)

// decodeVector returns a copy of one element of a column of numeric lists, or of their text. If holdsBytes is set, each
// byte of a binary value is a component.
func decodeVector(column arrow.Array, index int, holdsBytes bool) ([]float32, error) {
	if extension, isExtension := column.(array.ExtensionArray); isExtension {
		column = extension.Storage()
	}
	if column.IsNull(index) {
		return nil, errors.New("value is null, expected a list of numbers")
	}
	switch typed := column.(type) {
	case interface{ Value(index int) []byte }:
		if holdsBytes {
			return widenBytes(typed.Value(index)), nil
		}
		vector, err := parseVectorText(string(typed.Value(index)))
		if err != nil {
			return nil, fmt.Errorf("%w; %s", err, VectorBytesHint)
		}
		return vector, nil
	case *array.Dictionary:
		return decodeVector(typed.Dictionary(), typed.GetValueIndex(index), holdsBytes)
	case *array.String, *array.LargeString, *array.StringView:
		return parseVectorText(column.ValueStr(index))
	}
	list, isList := column.(array.ListLike)
	if !isList || !isNumeric(list.ListValues()) {
		return nil, fmt.Errorf("type is %s, expected a list of numbers", column.DataType())
	}
	values := list.ListValues()
	start, end, err := getElementRange(list, index)
	if err != nil {
		return nil, err
	}
	if values.NullN() > 0 {
		for offset := start; offset < end; offset++ {
			if values.IsNull(offset) {
				return nil, newNullComponentError(offset - start)
			}
		}
	}
	if floats, isFloat32 := values.(*array.Float32); isFloat32 {
		return slices.Clone(floats.Values()[start:end]), nil
	}
	vector := make([]float32, end-start)
	for offset := range vector {
		vector[offset] = decodeComponent(values, start+offset)
	}
	return vector, nil
}

func decodeComponent(values arrow.Array, index int) float32 {
	switch values := values.(type) {
	case *array.Float64:
		return float32(values.Value(index))
	case *array.Float16:
		// The Arrow library's own conversion is wrong for magnitudes below 2^-14.
		return float16.Frombits(values.Value(index).Uint16()).Float32()
	default:
		// The text of an integer or decimal always parses. On overflow it yields an infinity, which is refused later.
		component, _ := strconv.ParseFloat(values.ValueStr(index), 32)
		return float32(component)
	}
}

func isNumeric(column arrow.Array) bool {
	id := column.DataType().ID()
	return arrow.IsInteger(id) || isFloat(id) || arrow.IsDecimal(id)
}

func isFloat(id arrow.Type) bool { return id == arrow.FLOAT16 || arrow.IsFloating(id) }

func getElementRange(list array.ListLike, index int) (start, end int, err error) {
	first, last := list.ValueOffsets(index)
	if first < 0 || first > last || last > int64(list.ListValues().Len()) {
		return 0, 0, fmt.Errorf("the file is corrupt: list offsets are %d and %d in %d values", first, last, list.ListValues().Len())
	}
	return int(first), int(last), nil
}

// decodeValue returns a copy of one element of a column, in the form that ReadOptions.setColumn takes.
func decodeValue(column arrow.Array, index int) (any, error) {
	if column.IsNull(index) {
		return nil, nil
	}
	switch typed := column.(type) {
	case *array.Null:
		return nil, nil
	case *array.Boolean:
		return typed.Value(index), nil
	case *array.String, *array.LargeString, *array.StringView, *extensions.UUIDArray:
		return strings.Clone(column.ValueStr(index)), nil
	case *array.Timestamp, *array.Date32, *array.Date64, *array.Time32, *array.Time64, *array.Duration, *array.DayTimeInterval, *array.MonthDayNanoInterval:
		return decodeTime(column, index)
	case *extensions.JSONArray:
		return parseValue(typed.Storage().ValueStr(index))
	case *extensions.Bool8Array:
		return typed.Value(index), nil
	case array.ExtensionArray:
		if converted, isConverted := typed.ExtensionType().(*convertedType); isConverted {
			return converted.decode(typed.Storage(), index)
		}
		return decodeValue(typed.Storage(), index)
	case *array.RunEndEncoded:
		return decodeValue(typed.Values(), typed.GetPhysicalIndex(index))
	case *array.Dictionary:
		return decodeValue(typed.Dictionary(), typed.GetValueIndex(index))
	case *array.Struct:
		return decodeStruct(typed, index)
	case *array.Map:
		return decodeMap(typed, index)
	case array.ListLike:
		return decodeList(typed, typed.ListValues(), index)
	}
	if isFloat(column.DataType().ID()) {
		text := column.ValueStr(index)
		if column.DataType().ID() == arrow.FLOAT16 {
			text = formatFloat16(decodeComponent(column, index))
		}
		// Through its shortest text, the float32 0.1 becomes 0.1. pandas represents a missing number as NaN.
		number, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(number) {
			return nil, err
		}
		return number, nil
	}
	if isNumeric(column) {
		return json.Number(column.ValueStr(index)), nil
	}
	return nil, fmt.Errorf("type %s is not supported; convert the column, or skip it with --ignore-columns", column.DataType())
}

// formatFloat16 returns the shortest text that rounds to the float16 value, as NumPy prints it.
func formatFloat16(value float32) string {
	const maxDigitCount = 5
	for digitCount := 1; ; digitCount++ {
		text := strconv.FormatFloat(float64(value), 'g', digitCount, 32)
		if parsed, _ := strconv.ParseFloat(text, 32); digitCount == maxDigitCount || float16.Fromfloat32(float32(parsed)).Float32() == value {
			return text
		}
	}
}

func decodeStruct(column *array.Struct, index int) (members map[string]any, err error) {
	members = make(map[string]any, column.NumField())
	for fieldIndex := range column.NumField() {
		name := column.DataType().(*arrow.StructType).Field(fieldIndex).Name
		if _, exists := members[name]; exists {
			return nil, fmt.Errorf("field %.64q occurs twice", name)
		}
		if members[name], err = decodeValue(column.Field(fieldIndex), index); err != nil {
			return nil, err
		}
	}
	return members, nil
}

func decodeMap(column *array.Map, index int) (map[string]any, error) {
	names, namesErr := decodeList(column, column.Keys(), index)
	values, valuesErr := decodeList(column, column.Items(), index)
	if err := errors.Join(namesErr, valuesErr); err != nil {
		return nil, err
	}
	members := make(map[string]any, len(names))
	for offset, name := range names {
		if name == nil && values[offset] != nil {
			return nil, errors.New("a map key is null, NaN or NaT, so its value has no name; convert the column, or skip it with --ignore-columns")
		}
		if members[fmt.Sprint(name)] = values[offset]; len(members) <= offset {
			return nil, fmt.Errorf("map key %s occurs twice", formatValue(name))
		}
	}
	return members, nil
}

func decodeList(list array.ListLike, values arrow.Array, index int) ([]any, error) {
	start, end, err := getElementRange(list, index)
	elements := make([]any, end-start)
	for offset := 0; offset < len(elements) && err == nil; offset++ {
		elements[offset], err = decodeValue(values, start+offset)
	}
	return elements, err
}
