package attributes

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"
)

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed attributes")

// Value is a view of one encoded attribute value.
type Value struct {
	Kind    Kind
	payload []byte
}

// Bytes returns the UTF-8 text of a KindString value.
func (v Value) Bytes() []byte { return v.payload }

// Bool returns a KindBool value.
func (v Value) Bool() bool { return len(v.payload) != 0 }

// Number returns a KindNumber value.
func (v Value) Number() float64 {
	var encoded [8]byte
	copy(encoded[:], v.payload)
	return math.Float64frombits(binary.BigEndian.Uint64(encoded[:]))
}

// Elements iterates over the strings of a KindStringList value.
func (v Value) Elements() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for remaining := v.payload; len(remaining) > 0; {
			element, size := protowire.ConsumeBytes(remaining)
			if size < 0 || !yield(element) {
				return
			}
			remaining = remaining[size:]
		}
	}
}

// Lookup returns the value of the attribute name in data, without allocating.
func Lookup(data []byte, name string) (Value, bool) {
	if len(data) == 0 || data[0] != formatVersion {
		return Value{}, false
	}
	for remaining := data[1:]; len(remaining) > 0; {
		// Most fields have a one-byte name size and a one-byte value header.
		if nameEnd := 1 + int(remaining[0]); nameEnd <= 0x80 && nameEnd < len(remaining) && remaining[nameEnd] < 0x80 {
			header := remaining[nameEnd]
			end := nameEnd + 1 + int(header>>kindBits)
			if end > len(remaining) {
				break
			}
			if string(remaining[1:nameEnd]) == name {
				return Value{Kind(header & kindMask), remaining[nameEnd+1 : end]}, true
			}
			remaining = remaining[end:]
			continue
		}
		fieldName, value, size := consumeField(remaining)
		if size < 0 {
			break
		}
		if string(fieldName) == name {
			return value, true
		}
		remaining = remaining[size:]
	}
	return Value{}, false
}

// consumeField parses the field at the start of data. size is negative if the field is truncated.
func consumeField(data []byte) (name []byte, value Value, size int) {
	name, nameSize := protowire.ConsumeBytes(data)
	if nameSize < 0 {
		return nil, Value{}, -1
	}
	header, headerSize := protowire.ConsumeVarint(data[nameSize:])
	payloadStart := nameSize + headerSize
	if headerSize < 0 || header>>kindBits > uint64(len(data)-payloadStart) {
		return nil, Value{}, -1
	}
	size = payloadStart + int(header>>kindBits)
	return name, Value{Kind(header & kindMask), data[payloadStart:size]}, size
}

// Decode returns the object that data encodes, which is empty but not nil for empty data. It does not alias data.
func Decode(data []byte) (*structpb.Struct, error) {
	if len(data) == 0 {
		return &structpb.Struct{}, nil
	}
	if data[0] != formatVersion {
		return nil, fmt.Errorf("%w: unsupported format version %d", ErrMalformed, data[0])
	}
	fields := map[string]*structpb.Value{}
	for offset := 1; offset < len(data); {
		name, value, size := consumeField(data[offset:])
		if size < 0 {
			return nil, fmt.Errorf("%w: truncated field at offset %d", ErrMalformed, offset)
		}
		fields[string(name)] = value.convertToProto()
		offset += size
	}
	return &structpb.Struct{Fields: fields}, nil
}

func (v Value) convertToProto() *structpb.Value {
	switch v.Kind {
	case KindString:
		return structpb.NewStringValue(string(v.payload))
	case KindNumber:
		return structpb.NewNumberValue(v.Number())
	case KindBool:
		return structpb.NewBoolValue(v.Bool())
	default:
		list := &structpb.ListValue{}
		for element := range v.Elements() {
			list.Values = append(list.Values, structpb.NewStringValue(string(element)))
		}
		return structpb.NewListValue(list)
	}
}
