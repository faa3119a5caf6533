package rowfile

import (
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// VectorBytesHint ends an error about a vector that may be stored as bytes. The bytes do not show their type.
const VectorBytesHint = "if these are the bytes of float16, bfloat16 or float32 values, name that type with --vector-bytes"

// AreBytes reports whether every component is an integer from 0 to 255.
func AreBytes(components []float32) bool {
	return !slices.ContainsFunc(components, func(component float32) bool { return component != float32(byte(component)) })
}

func widenBytes(data []byte) []float32 {
	components := make([]float32, len(data))
	for index, value := range data {
		components[index] = float32(value)
	}
	return components
}

// decodeVectorBytes takes components that are each one byte of the little-endian values of typeName.
func decodeVectorBytes(components []float32, typeName string) ([]float32, error) {
	vectorType, err := vectortype.Parse(typeName)
	if err != nil || vectorType.HasScale() {
		return nil, fmt.Errorf(`--vector-bytes: value is %.64q, expected "float32", "float16" or "bfloat16"`, typeName)
	}
	if !AreBytes(components) || len(components)%vectorType.GetComponentSize() != 0 {
		return nil, fmt.Errorf("vector is %s, expected %d integers from 0 to 255 for each %s value", formatValue(components), vectorType.GetComponentSize(), vectorType)
	}
	data := make([]byte, len(components))
	for index, component := range components {
		data[index] = byte(component)
	}
	return vectorType.AppendDecoded(nil, data), nil
}
