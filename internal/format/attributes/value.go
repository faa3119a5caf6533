// Package attributes converts a row's attribute object between Go values, protobuf, JSON and canonical
// bytes, and reads those bytes in place. docs/formats/attributes.md specifies the layout.
package attributes

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// flatVersion marks an object that has only kinds below KindInt64, and extendedVersion any other.
	flatVersion     = 1
	extendedVersion = 2

	// kindBits is the number of low bits of a value header that hold the Kind. The others hold the payload size.
	kindBits = 2
	kindMask = 1<<kindBits - 1
)

// Kind is the type of an attribute value.
type Kind uint8

// The stored values of Kind. From KindInt64 on, the header holds KindBool and the first payload byte holds the kind.
const (
	KindString Kind = iota
	KindDouble
	KindBool
	KindStringList
	KindInt64
	KindUint64
	KindList
	KindObject
	// KindNull is only an element of a KindList, because a null field is absent. It needs feature version 5.
	KindNull
)

// Value is a view of one encoded attribute value.
type Value struct {
	Kind    Kind
	payload []byte
}

// isExtended reports whether data uses format version 2.
func isExtended(data []byte) bool { return len(data) > 0 && data[0] == extendedVersion }

// GetRoot returns a row's attributes as a KindObject value, which is empty if the format version is unsupported.
func GetRoot(data []byte) Value {
	if len(data) == 0 || data[0] != flatVersion && data[0] != extendedVersion {
		return Value{Kind: KindObject}
	}
	return Value{KindObject, data[1:]}
}

// HasNullElement reports whether a list at any depth of v has a null element.
func (v Value) HasNullElement() bool { return v.containsKind(KindNull) }

// containsKind reports whether v, or a value at any depth inside it, has one of kinds. It skips the elements of a KindStringList.
func (v Value) containsKind(kinds ...Kind) bool {
	switch v.Kind {
	case KindList:
		for element := range v.Members() {
			if element.containsKind(kinds...) {
				return true
			}
		}
	case KindObject:
		for _, field := range v.Fields() {
			if field.containsKind(kinds...) {
				return true
			}
		}
	}
	return slices.Contains(kinds, v.Kind)
}

// NewString returns a KindString value that aliases text.
func NewString(text []byte) Value { return Value{KindString, text} }

func newValue(headerKind Kind, payload []byte) Value {
	if headerKind == KindBool && len(payload) > 0 && Kind(payload[0]) >= KindInt64 {
		return Value{Kind(payload[0]), payload[1:]}
	}
	return Value{headerKind, payload}
}

// IsNumber reports whether Number may be called.
func (v Value) IsNumber() bool {
	return v.Kind == KindDouble || v.Kind == KindInt64 || v.Kind == KindUint64
}

// IsContainer reports whether v is a list or an object.
func (v Value) IsContainer() bool {
	return v.Kind == KindStringList || v.Kind == KindList || v.Kind == KindObject
}

// Bytes returns the UTF-8 text of a KindString value.
func (v Value) Bytes() []byte { return v.payload }

// Bool returns a KindBool value.
func (v Value) Bool() bool { return len(v.payload) != 0 }

// Uint64 returns a KindUint64 value, or the two's complement of a KindInt64 value.
func (v Value) Uint64() (bits uint64) {
	if len(v.payload) >= 8 {
		return binary.BigEndian.Uint64(v.payload)
	}
	for index, part := range v.payload {
		bits |= uint64(part) << ((56 - 8*index) & 63)
	}
	return bits
}

// Number returns a value of any numeric kind.
func (v Value) Number() Number {
	switch v.Kind {
	case KindInt64:
		return NewInt64(int64(v.Uint64()))
	case KindUint64:
		return NewUint64(v.Uint64())
	default:
		return Number{Rounded: math.Float64frombits(v.Uint64())}
	}
}

// Members iterates over the elements of a list, or the names of an object.
func (v Value) Members() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for remaining := v.payload; len(remaining) > 0; {
			member, size := consumeMember(v.Kind, remaining)
			if size < 0 || !yield(member) {
				return
			}
			remaining = remaining[size:]
		}
	}
}

// Fields iterates over the names and values of a KindObject value.
func (v Value) Fields() iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		for remaining := v.payload; len(remaining) > 0; {
			name, value, size := consumeField(remaining)
			if size < 0 || !yield(name, value) {
				return
			}
			remaining = remaining[size:]
		}
	}
}

// Lookup returns the value at a path of names in data, such as "camera", "make". It does not allocate. A top-level
// attribute whose dotted name is the path, or else the longest start of it, takes precedence over the nested objects.
func Lookup(data []byte, path ...string) (value Value, exists bool) {
	value = GetRoot(data)
	if len(path) > 1 {
		value, path = selectDottedName(value, path)
	}
	for _, name := range path {
		if value, exists = value.GetField(name); !exists {
			return Value{}, false
		}
	}
	return value, true
}

// GetField returns the field name of v, if v is an object that has it.
func (v Value) GetField(name string) (Value, bool) {
	if v.Kind != KindObject {
		return Value{}, false
	}
	for remaining := v.payload; len(remaining) > 0; {
		// Most fields have a one-byte name size and a one-byte value header.
		if nameEnd := 1 + int(remaining[0]); nameEnd <= 0x80 && nameEnd < len(remaining) && remaining[nameEnd] < 0x80 {
			header := remaining[nameEnd]
			end := nameEnd + 1 + int(header>>kindBits)
			if end > len(remaining) {
				break
			}
			if string(remaining[1:nameEnd]) == name {
				return newValue(Kind(header&kindMask), remaining[nameEnd+1:end]), true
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

// consumeValue parses the header and payload at the start of data. size is negative if they are truncated.
func consumeValue(data []byte) (value Value, size int) {
	header, headerSize := protowire.ConsumeVarint(data)
	if headerSize < 0 || header>>kindBits > uint64(len(data)-headerSize) {
		return Value{}, -1
	}
	size = headerSize + int(header>>kindBits)
	return newValue(Kind(header&kindMask), data[headerSize:size]), size
}

func consumeMember(containerKind Kind, data []byte) (member Value, size int) {
	var text []byte
	switch containerKind {
	case KindList:
		return consumeValue(data)
	case KindObject:
		text, _, size = consumeField(data)
	default:
		text, size = protowire.ConsumeBytes(data)
	}
	return NewString(text), size
}

func consumeField(data []byte) (name []byte, value Value, size int) {
	name, nameSize := protowire.ConsumeBytes(data)
	if nameSize < 0 {
		return nil, Value{}, -1
	}
	value, valueSize := consumeValue(data[nameSize:])
	if valueSize < 0 {
		return nil, Value{}, -1
	}
	return name, value, nameSize + valueSize
}
