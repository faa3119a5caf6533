package attributes

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// TranscodeStruct returns what Encode would return for the wire format of a Struct without exact integers. It does not
// build the Struct, which takes three allocations for each value (journal/write-path-cpu.md).
//
// It accepts only a valid object in the form that protobuf libraries write: each map entry has a unique name and then
// a value, and each value has exactly one field. For any other data, the caller must decode the Struct and call Encode,
// which therefore defines every unusual case and every error.
func TranscodeStruct(data []byte) (encoded []byte, isAccepted bool) {
	e := encoder{buffer: append(make([]byte, 0, min(len(data), MaxSize)+1), flatVersion)}
	if !e.transcodeFields(data, 1) || e.isOversized() {
		return nil, false
	}
	if len(e.buffer) == 1 {
		return e.buffer[:0], true
	}
	if len(e.buffer) < cap(e.buffer)/2 {
		// A list of short values takes several times as much in a Struct.
		return bytes.Clone(e.buffer), true
	}
	return e.buffer, true
}

// cutPayload splits data after its first field, which must be length-delimited and have the one-byte tag of number.
func cutPayload(data []byte, number protowire.Number) (payload, rest []byte, isValid bool) {
	if len(data) < 2 || uint64(data[0]) != protowire.EncodeTag(number, protowire.BytesType) {
		return nil, nil, false
	}
	if end := 2 + int(data[1]); data[1] < 0x80 && end <= len(data) {
		return data[2:end], data[end:], true
	}
	payload, size := protowire.ConsumeBytes(data[1:])
	return payload, data[1+max(size, 0):], size > 0
}

// getOnlyPayload is cutPayload for a message without further fields.
func getOnlyPayload(data []byte, number protowire.Number) (payload []byte, isValid bool) {
	payload, rest, isValid := cutPayload(data, number)
	return payload, isValid && len(rest) == 0
}

func isEncodedNull(value []byte) bool {
	return len(value) == 2 && uint64(value[0]) == protowire.EncodeTag(nullField, protowire.VarintType) && value[1] == 0
}

func (e *encoder) transcodeFields(data []byte, depth int) bool {
	type field struct{ name, value []byte }
	fields := make([]field, 0, 16)
	for len(data) > 0 {
		entry, rest, isEntry := cutPayload(data, entryField)
		name, afterName, hasName := cutPayload(entry, nameField)
		value, hasValue := getOnlyPayload(afterName, valueField)
		if !isEntry || !hasName || !hasValue || !utf8.Valid(name) {
			return false
		}
		fields, data = append(fields, field{name, value}), rest
	}
	slices.SortFunc(fields, func(left, right field) int { return bytes.Compare(left.name, right.name) })
	for index, field := range fields {
		if index > 0 && bytes.Equal(field.name, fields[index-1].name) {
			return false
		}
		if isEncodedNull(field.value) {
			continue
		}
		if e.buffer = protowire.AppendBytes(e.buffer, field.name); !e.transcodeValue(field.value, depth) {
			return false
		}
	}
	return true
}

func (e *encoder) transcodeValue(value []byte, depth int) bool {
	if len(value) == 0 {
		return false
	}
	payloadStart := len(e.buffer)
	switch uint64(value[0]) {
	case protowire.EncodeTag(nullField, protowire.VarintType):
		e.insertHeader(payloadStart, KindNull)
		return isEncodedNull(value)
	case protowire.EncodeTag(numberField, protowire.Fixed64Type):
		if len(value) != 9 {
			return false
		}
		bits := binary.LittleEndian.Uint64(value[1:])
		e.appendBits(KindDouble, bits)
		return math.Abs(math.Float64frombits(bits)) <= math.MaxFloat64
	case protowire.EncodeTag(boolField, protowire.VarintType):
		if len(value) != 2 || value[1] > 1 {
			return false
		}
		e.appendBool(value[1] == 1)
		return true
	case protowire.EncodeTag(stringField, protowire.BytesType):
		text, isValid := getOnlyPayload(value, stringField)
		e.buffer = append(appendHeader(e.buffer, KindString, len(text)), text...)
		return isValid && utf8.Valid(text)
	case protowire.EncodeTag(structField, protowire.BytesType):
		fields, isValid := getOnlyPayload(value, structField)
		isValid = isValid && depth < MaxDepth && e.transcodeFields(fields, depth+1)
		e.insertHeader(payloadStart, KindObject)
		return isValid
	default:
		elements, isValid := getOnlyPayload(value, listField)
		return isValid && depth < MaxDepth && (e.transcodeStringList(elements) || e.transcodeList(elements, depth+1))
	}
}

// transcodeStringList leaves the buffer unchanged unless every element is a valid string.
func (e *encoder) transcodeStringList(elements []byte) bool {
	payloadStart := len(e.buffer)
	buffer, size := transcodeShortStrings(e.buffer, elements)
	// The tags and sizes between the short strings are ASCII, so no character spans two strings.
	if !utf8.Valid(elements[:size]) {
		return false
	}
	elements = elements[size:]
	for len(elements) > 0 {
		element, rest, isElement := cutPayload(elements, elementField)
		text, isString := getOnlyPayload(element, stringField)
		if !isElement || !isString || !utf8.Valid(text) {
			return false
		}
		buffer, elements = protowire.AppendBytes(buffer, text), rest
	}
	e.buffer = buffer
	e.insertHeader(payloadStart, KindStringList)
	return true
}

// transcodeShortStrings transcodes the leading elements that are strings with a size of one byte, such as keywords, and
// returns how many bytes of elements they take. It does not validate their text.
func transcodeShortStrings(buffer, elements []byte) (extended []byte, size int) {
	const elementTag, stringTag = byte(elementField<<3) | byte(protowire.BytesType), byte(stringField<<3) | byte(protowire.BytesType)
	rest := elements
	for len(rest) >= 4 && rest[0] == elementTag && rest[1] < 0x80 && rest[2] == stringTag {
		end := 2 + int(rest[1])
		if end != 4+int(rest[3]) || end > len(rest) {
			break
		}
		// The size and the text have the same encoding in both formats.
		buffer, rest = append(buffer, rest[3:end]...), rest[end:]
	}
	return buffer, len(elements) - len(rest)
}

func (e *encoder) transcodeList(elements []byte, depth int) bool {
	payloadStart := len(e.buffer)
	for len(elements) > 0 {
		element, rest, isElement := cutPayload(elements, elementField)
		if !isElement || !e.transcodeValue(element, depth) {
			return false
		}
		elements = rest
	}
	e.insertHeader(payloadStart, KindList)
	return true
}
