package attributes

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/structpb"
)

// ErrMalformed is wrapped by every error about an invalid encoding.
var ErrMalformed = errors.New("malformed attributes")

// Decode returns the object that data encodes. Its Values are never nil, and do not alias data.
func Decode(data []byte) (Object, error) {
	if err := validateEncoding(data); err != nil {
		return Object{}, err
	}
	return decodeFields(GetRoot(data)), nil
}

func validateEncoding(data []byte) error {
	if len(data) > 0 && data[0] != flatVersion && data[0] != extendedVersion {
		return fmt.Errorf("%w: unsupported format version %d", ErrMalformed, data[0])
	}
	return validateValue(GetRoot(data), 0)
}

// validateValue checks a value that depth lists and objects enclose.
func validateValue(value Value, depth int) error {
	switch {
	case depth > MaxDepth:
		return fmt.Errorf("%w: %w", ErrMalformed, ErrTooDeep)
	case value.Kind > KindNull:
		return fmt.Errorf("%w: unsupported kind %d", ErrMalformed, value.Kind)
	case !value.IsContainer():
		return nil
	}
	for payload := value.payload; len(payload) > 0; {
		// A short string needs no further check.
		if size := 1 + int(payload[0]); value.Kind == KindStringList && size <= min(0x80, len(payload)) && depth < MaxDepth {
			payload = payload[size:]
			continue
		}
		var child Value
		var size int
		if value.Kind == KindObject {
			_, child, size = consumeField(payload)
		} else {
			child, size = consumeMember(value.Kind, payload)
		}
		if size < 0 {
			return fmt.Errorf("%w: truncated value in the last %d bytes of an object or list", ErrMalformed, len(payload))
		}
		if err := validateValue(child, depth+1); err != nil {
			return err
		}
		payload = payload[size:]
	}
	return nil
}

func decodeFields(value Value) Object {
	object := newObject(0)
	for name, field := range value.Fields() {
		object.setField(string(name), decodeValue(field))
	}
	return object
}

func decodeValue(value Value) node {
	switch value.Kind {
	case KindString:
		return node{value: structpb.NewStringValue(string(value.payload))}
	case KindDouble:
		return node{value: structpb.NewNumberValue(value.Number().Rounded)}
	case KindBool:
		return node{value: structpb.NewBoolValue(value.Bool())}
	case KindInt64:
		return newInt64Node(int64(value.Uint64()))
	case KindUint64:
		return newUint64Node(value.Uint64())
	case KindNull:
		return node{value: structpb.NewNullValue()}
	case KindObject:
		return decodeFields(value).buildNode()
	default:
		var builder listBuilder
		for element := range value.Members() {
			builder.appendElement(decodeValue(element))
		}
		return builder.buildNode()
	}
}
