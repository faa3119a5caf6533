package attributes

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/structpb"
)

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed attributes")

// Decode returns the object that data encodes. Its Values are never nil, and do not alias data.
func Decode(data []byte) (Object, error) {
	if len(data) == 0 {
		return Object{Values: &structpb.Struct{}}, nil
	}
	if data[0] != flatVersion && data[0] != extendedVersion {
		return Object{}, fmt.Errorf("%w: unsupported format version %d", ErrMalformed, data[0])
	}
	return decodeFields(data[1:], 1)
}

func decodeFields(payload []byte, depth int) (Object, error) {
	object := newObject(0)
	for len(payload) > 0 {
		name, value, size := consumeField(payload)
		if size < 0 {
			return Object{}, fmt.Errorf("%w: truncated field in the last %d bytes of an object", ErrMalformed, len(payload))
		}
		field, err := decodeValue(value, depth)
		if err != nil {
			return Object{}, err
		}
		object.setField(string(name), field)
		payload = payload[size:]
	}
	return object, nil
}

func decodeElements(list Value, depth int) (node, error) {
	var builder listBuilder
	for payload := list.payload; len(payload) > 0; {
		value, size := consumeMember(list.Kind, payload)
		if size < 0 {
			return node{}, fmt.Errorf("%w: truncated element in the last %d bytes of a list", ErrMalformed, len(payload))
		}
		element, err := decodeValue(value, depth)
		if err != nil {
			return node{}, err
		}
		builder.appendElement(element)
		payload = payload[size:]
	}
	return builder.buildNode(), nil
}

func decodeValue(value Value, depth int) (node, error) {
	if depth > MaxDepth {
		return node{}, fmt.Errorf("%w: %w", ErrMalformed, ErrTooDeep)
	}
	switch value.Kind {
	case KindString:
		return node{value: structpb.NewStringValue(string(value.payload))}, nil
	case KindDouble:
		return node{value: structpb.NewNumberValue(value.Number().Rounded)}, nil
	case KindBool:
		return node{value: structpb.NewBoolValue(value.Bool())}, nil
	case KindInt64:
		return newInt64Node(int64(value.Uint64())), nil
	case KindUint64:
		return newUint64Node(value.Uint64()), nil
	case KindStringList, KindList:
		return decodeElements(value, depth+1)
	case KindObject:
		object, err := decodeFields(value.payload, depth+1)
		return object.buildNode(), err
	default:
		return node{}, fmt.Errorf("%w: unsupported kind %d", ErrMalformed, value.Kind)
	}
}
