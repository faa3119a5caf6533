package attributes

import (
	"encoding/json"
	"fmt"
	"strings"

	"google.golang.org/protobuf/types/known/structpb"
)

// maxExactInteger is the magnitude up to which float64 represents every integer.
const maxExactInteger = 1 << 53

// FromMap converts Go values to an attribute object, or to nil if there are none. It rejects an
// integer that would be rounded, and leaves all other validation to Encode.
func FromMap(values map[string]any) (*structpb.Struct, error) {
	if len(values) == 0 {
		return nil, nil
	}
	fields := make(map[string]*structpb.Value, len(values))
	for name, value := range values {
		converted, err := convertGoValue(value)
		if err != nil {
			return nil, fmt.Errorf("attributes[%.64q]: %w", name, err)
		}
		fields[name] = converted
	}
	return &structpb.Struct{Fields: fields}, nil
}

func convertGoValue(value any) (*structpb.Value, error) {
	if elements, isList := value.([]string); isList {
		list := &structpb.ListValue{Values: make([]*structpb.Value, len(elements))}
		for index, element := range elements {
			list.Values[index] = structpb.NewStringValue(element)
		}
		return structpb.NewListValue(list), nil
	}
	if isOversizedInteger(value) {
		return nil, fmt.Errorf("integer %.64s exceeds 2^53 and would be rounded; store it as a string", fmt.Sprint(value))
	}
	return structpb.NewValue(value)
}

func isOversizedInteger(value any) bool {
	switch value := value.(type) {
	case int:
		return isOversizedInteger(int64(value))
	case int64:
		return value > maxExactInteger || value < -maxExactInteger
	case uint:
		return isOversizedInteger(uint64(value))
	case uint64:
		return value > maxExactInteger
	case json.Number:
		// Int64 saturates on overflow.
		integer, _ := value.Int64()
		return !strings.ContainsAny(string(value), ".eE") && isOversizedInteger(integer)
	default:
		return false
	}
}

// ToMap converts a valid attribute object to string, float64, bool and []string values, or to nil if it is empty.
func ToMap(object *structpb.Struct) map[string]any {
	if len(object.GetFields()) == 0 {
		return nil
	}
	values := make(map[string]any, len(object.Fields))
	for name, value := range object.Fields {
		list := value.GetListValue()
		if list == nil {
			values[name] = value.AsInterface()
			continue
		}
		elements := make([]string, len(list.Values))
		for index, element := range list.Values {
			elements[index] = element.GetStringValue()
		}
		values[name] = elements
	}
	return values
}
