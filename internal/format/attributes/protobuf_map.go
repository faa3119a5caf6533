package attributes

import (
	"errors"
	"math"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

var errInvalidStruct = errors.New("malformed or too deeply nested google.protobuf.Struct")

// UnmarshalMap returns what ToMap would for an object without exact integers, whose Values have the protobuf encoding data.
// It builds no Struct, which takes two allocations for each element of a list. The strings of the result alias data.
func UnmarshalMap(data []byte) (map[string]any, error) {
	var reader structReader
	values := reader.readStruct(data, 0)
	if reader.isInvalid {
		return nil, errInvalidStruct
	} else if len(values) == 0 {
		return nil, nil
	}
	return values, nil
}

// structReader ignores unknown fields.
type structReader struct{ isInvalid bool }

// readField returns the first field of data and the remainder. payload excludes a length prefix. After an error the remainder is empty.
func (r *structReader) readField(data []byte) (number protowire.Number, payload, remainder []byte) {
	// Most fields have a one-byte tag and a one-byte length.
	if len(data) >= 2 && data[0]&0x87 == byte(protowire.BytesType) && int(data[1]) <= min(0x7f, len(data)-2) {
		return protowire.Number(data[0] >> 3), data[2 : 2+data[1]], data[2+data[1]:]
	}
	number, wireType, size := protowire.ConsumeField(data)
	if size < 0 {
		r.isInvalid = true
		return 0, nil, nil
	}
	_, _, tagSize := protowire.ConsumeTag(data)
	if payload = data[tagSize:size]; wireType == protowire.BytesType {
		payload, _ = protowire.ConsumeBytes(payload)
	}
	return number, payload, data[size:]
}

// countFields is the number of the entries of a Struct, or of the elements of a ListValue.
func (r *structReader) countFields(data []byte) (count int) {
	for ; len(data) > 0; count++ {
		_, _, data = r.readField(data)
	}
	return count
}

func (r *structReader) readStruct(data []byte, depth int) map[string]any {
	values := make(map[string]any, r.countFields(data))
	for len(data) > 0 {
		number, entry, remainder := r.readField(data)
		if data = remainder; number != entryField {
			continue
		}
		var name, value []byte
		for len(entry) > 0 {
			number, payload, remainder := r.readField(entry)
			if entry = remainder; number == nameField {
				name = payload
			} else if number == valueField {
				value = payload
			}
		}
		values[aliasString(name)] = r.readValue(value, depth+1)
	}
	return values
}

// readKind returns the field of a Value that is set, or 0.
func (r *structReader) readKind(data []byte) (kind protowire.Number, kindPayload []byte) {
	for len(data) > 0 {
		number, payload, remainder := r.readField(data)
		if data = remainder; number <= listField {
			kind, kindPayload = number, payload
		}
	}
	return kind, kindPayload
}

func (r *structReader) readValue(data []byte, depth int) any {
	if r.isInvalid = r.isInvalid || depth > MaxDepth; r.isInvalid {
		return nil
	}
	switch kind, payload := r.readKind(data); kind {
	case stringField:
		return aliasString(payload)
	case numberField:
		bits, size := protowire.ConsumeFixed64(payload)
		r.isInvalid = r.isInvalid || size < 0
		return math.Float64frombits(bits)
	case boolField:
		bits, size := protowire.ConsumeVarint(payload)
		r.isInvalid = r.isInvalid || size < 0
		return bits != 0
	case structField:
		return r.readStruct(payload, depth)
	case listField:
		if texts, isStringList := r.readStringList(payload); isStringList {
			return texts
		}
		return r.readList(payload, depth)
	default:
		return nil
	}
}

func (r *structReader) readStringList(data []byte) (texts []string, isStringList bool) {
	texts = make([]string, 0, r.countFields(data))
	for len(data) > 0 {
		number, element, remainder := r.readField(data)
		if data = remainder; number == elementField {
			kind, text := r.readKind(element)
			if kind != stringField {
				return nil, false
			}
			texts = append(texts, aliasString(text))
		}
	}
	return texts, true
}

func (r *structReader) readList(data []byte, depth int) []any {
	elements := make([]any, 0, r.countFields(data))
	for len(data) > 0 {
		number, element, remainder := r.readField(data)
		if data = remainder; number == elementField {
			elements = append(elements, r.readValue(element, depth+1))
		}
	}
	return elements
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
