package client

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// maxExactInteger is the magnitude up to which float64 represents every integer.
const maxExactInteger = 1 << 53

// Row is a vector with its primary key and attributes.
type Row struct {
	Key    string    `json:"key"`
	Vector []float32 `json:"vector"`
	// Attributes holds strings, numbers, booleans and string lists. Reads return them as string,
	// float64, bool and []string.
	Attributes map[string]any `json:"attributes,omitempty"`
}

func encodeInsertRequest(collection string, rows []Row) (*veclogv1.InsertRequest, *Error) {
	request := &veclogv1.InsertRequest{Collection: collection, Rows: make([]*veclogv1.Row, len(rows)), PackedVectors: packVectors(rows)}
	messages := make([]veclogv1.Row, len(rows))
	for index, row := range rows {
		attributes, err := encodeAttributes(row.Attributes)
		if err != nil {
			return nil, newInvalidArgumentError("rows[%d].attributes: %v", index, err)
		}
		message := &messages[index]
		message.Key, message.Attributes = row.Key, attributes
		if request.PackedVectors == nil {
			message.Vector = row.Vector
		}
		request.Rows[index] = message
	}
	return request, nil
}

// packVectors returns the vectors in the form that the gateway need not decode. It returns nil for
// a single row, which gains nothing, and for empty or unequal vectors, so that the gateway can name the invalid row.
func packVectors(rows []Row) []byte {
	if len(rows) < 2 {
		return nil
	}
	dimension := len(rows[0].Vector)
	if dimension == 0 || slices.ContainsFunc(rows, func(row Row) bool { return len(row.Vector) != dimension }) {
		return nil
	}
	packed := make([]byte, 0, 4*dimension*len(rows))
	for _, row := range rows {
		for _, component := range row.Vector {
			packed = binary.LittleEndian.AppendUint32(packed, math.Float32bits(component))
		}
	}
	return packed
}

func encodeAttributes(attributes map[string]any) (*structpb.Struct, error) {
	if len(attributes) == 0 {
		return nil, nil
	}
	fields := make(map[string]*structpb.Value, len(attributes))
	for name, value := range attributes {
		encoded, err := encodeAttributeValue(value)
		if err != nil {
			return nil, fmt.Errorf("attribute %q: %w", name, err)
		}
		fields[name] = encoded
	}
	return &structpb.Struct{Fields: fields}, nil
}

func encodeAttributeValue(value any) (*structpb.Value, error) {
	if list, isList := value.([]string); isList {
		return structpb.NewValue(convertSlice(list, func(element string) any { return element }))
	}
	if isOversizedInteger(value) {
		return nil, fmt.Errorf("integer %v exceeds 2^53 and would be rounded; store it as a string", value)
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

func decodeRow(row *veclogv1.Row) Row {
	return Row{Key: row.Key, Vector: row.Vector, Attributes: decodeAttributes(row.Attributes)}
}

func decodeAttributes(attributes *structpb.Struct) map[string]any {
	if len(attributes.GetFields()) == 0 {
		return nil
	}
	result := make(map[string]any, len(attributes.Fields))
	for name, value := range attributes.Fields {
		if list := value.GetListValue(); list != nil {
			result[name] = convertSlice(list.Values, (*structpb.Value).GetStringValue)
		} else {
			result[name] = value.AsInterface()
		}
	}
	return result
}
