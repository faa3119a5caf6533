// Package attributes converts a row's attribute object to canonical bytes, and reads those bytes in place.
// docs/formats/attributes.md specifies the layout.
package attributes

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"
)

const (
	formatVersion = 1
	// kindBits is the number of low bits of a value header that hold the Kind. The others hold the payload size.
	kindBits = 2
	kindMask = 1<<kindBits - 1

	// MaxSize is the limit on the encoded attributes of one row, in bytes.
	MaxSize = 16 << 10
)

// Kind is the type of an attribute value.
type Kind uint8

// The stored values of Kind.
const (
	KindString Kind = iota
	KindNumber
	KindBool
	KindStringList
)

// ErrTooLarge is wrapped by the error for an object whose encoding exceeds MaxSize.
var ErrTooLarge = fmt.Errorf("size exceeds the limit of %d bytes (16 KiB) per row", MaxSize)

// Encode validates object and returns its encoding, which is empty for a nil or empty object.
func Encode(object *structpb.Struct) ([]byte, error) {
	return Append(nil, object)
}

// Append is Encode into the end of buffer. An error starts with the path of the invalid field.
func Append(buffer []byte, object *structpb.Struct) ([]byte, error) {
	fields := object.GetFields()
	if len(fields) == 0 {
		return buffer, nil
	}
	if len(fields) > MaxSize {
		return nil, fmt.Errorf("attributes: %w", ErrTooLarge)
	}
	names := make([]string, 0, 16)
	for name := range fields {
		names = append(names, name)
	}
	slices.Sort(names)
	sizeLimit := len(buffer) + MaxSize
	buffer = append(buffer, formatVersion)
	for _, name := range names {
		if !utf8.ValidString(name) {
			return nil, fmt.Errorf("attributes: name %.64q is not valid UTF-8", name)
		}
		var err error
		if buffer, err = appendValue(protowire.AppendString(buffer, name), fields[name]); err != nil {
			return nil, fmt.Errorf("attributes[%.64q]: %w", name, err)
		}
		if len(buffer) > sizeLimit {
			return nil, fmt.Errorf("attributes: %w at attribute %.64q", ErrTooLarge, name)
		}
	}
	return buffer, nil
}

func appendValue(buffer []byte, value *structpb.Value) ([]byte, error) {
	switch typed := value.GetKind().(type) {
	case *structpb.Value_StringValue:
		if !utf8.ValidString(typed.StringValue) {
			return nil, fmt.Errorf("%.64q is not valid UTF-8", typed.StringValue)
		}
		return append(appendHeader(buffer, KindString, len(typed.StringValue)), typed.StringValue...), nil
	case *structpb.Value_NumberValue:
		if math.IsNaN(typed.NumberValue) || math.IsInf(typed.NumberValue, 0) {
			return nil, fmt.Errorf("%v is not a finite number", typed.NumberValue)
		}
		var encoded [8]byte
		binary.BigEndian.PutUint64(encoded[:], math.Float64bits(typed.NumberValue))
		payload := bytes.TrimRight(encoded[:], "\x00")
		return append(appendHeader(buffer, KindNumber, len(payload)), payload...), nil
	case *structpb.Value_BoolValue:
		if typed.BoolValue {
			return append(appendHeader(buffer, KindBool, 1), 1), nil
		}
		return appendHeader(buffer, KindBool, 0), nil
	case *structpb.Value_ListValue:
		return appendStringList(buffer, typed.ListValue.GetValues())
	default:
		return nil, fmt.Errorf("value is %s, expected a string, number, boolean or list of strings", describeValue(value))
	}
}

func appendStringList(buffer []byte, elements []*structpb.Value) ([]byte, error) {
	payloadSize := 0
	for index, element := range elements {
		if _, isString := element.GetKind().(*structpb.Value_StringValue); !isString {
			return nil, fmt.Errorf("list element %d is %s, expected a string", index, describeValue(element))
		}
		if !utf8.ValidString(element.GetStringValue()) {
			return nil, fmt.Errorf("list element %d, %.64q, is not valid UTF-8", index, element.GetStringValue())
		}
		payloadSize += protowire.SizeBytes(len(element.GetStringValue()))
	}
	buffer = appendHeader(buffer, KindStringList, payloadSize)
	for _, element := range elements {
		buffer = protowire.AppendString(buffer, element.GetStringValue())
	}
	return buffer, nil
}

func appendHeader(buffer []byte, kind Kind, payloadSize int) []byte {
	return binary.AppendUvarint(buffer, uint64(payloadSize)<<kindBits|uint64(kind))
}

func describeValue(value *structpb.Value) string {
	switch value.GetKind().(type) {
	case *structpb.Value_StructValue:
		return "a nested object"
	case *structpb.Value_ListValue:
		return "a nested list"
	case *structpb.Value_NullValue, nil:
		return "null"
	default:
		return fmt.Sprint(value.AsInterface())
	}
}
