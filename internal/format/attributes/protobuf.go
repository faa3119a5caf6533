package attributes

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers of google.protobuf.Struct, its map entries, ListValue and Value.
const (
	entryField, nameField, valueField, elementField = 1, 1, 2, 1

	nullField, numberField, stringField, boolField, structField, listField = 1, 2, 3, 4, 5, 6
)

// AppendProtobuf appends what Decode would return for data as two Struct fields of a message, without building the
// Structs, which take up to 100 times the size of data. It omits exactIntegersField if there is no exact integer.
func AppendProtobuf(buffer, data []byte, valuesField, exactIntegersField protowire.Number) ([]byte, error) {
	if err := validateEncoding(data); err != nil {
		return nil, err
	}
	root, writer := GetRoot(data), structWriter{buffer: buffer}
	writer.appendStruct(valuesField, root)
	if isExtended(data) && hasExactInteger(root) {
		writer.isExact = true
		writer.appendStruct(exactIntegersField, root)
	}
	return writer.buffer, nil
}

func hasExactInteger(value Value) bool { return value.containsKind(KindInt64, KindUint64) }

// structWriter writes Object.Values, or Object.ExactIntegers if isExact is set.
type structWriter struct {
	buffer  []byte
	isExact bool
}

// beginField starts a length-delimited field, and returns the offset of its payload for endField.
func (w *structWriter) beginField(number protowire.Number) int {
	w.buffer = append(protowire.AppendTag(w.buffer, number, protowire.BytesType), 0)
	return len(w.buffer)
}

func (w *structWriter) endField(payloadStart int) {
	size := len(w.buffer) - payloadStart
	if size < 0x80 {
		w.buffer[payloadStart-1] = byte(size)
		return
	}
	var prefix [binary.MaxVarintLen64]byte
	w.buffer = slices.Replace(w.buffer, payloadStart-1, payloadStart, protowire.AppendVarint(prefix[:0], uint64(size))...)
}

func (w *structWriter) appendBytes(number protowire.Number, payload []byte) {
	w.buffer = protowire.AppendBytes(protowire.AppendTag(w.buffer, number, protowire.BytesType), payload)
}

func (w *structWriter) appendVarint(number protowire.Number, value uint64) {
	w.buffer = protowire.AppendVarint(protowire.AppendTag(w.buffer, number, protowire.VarintType), value)
}

func (w *structWriter) includesValue(value Value) bool { return !w.isExact || hasExactInteger(value) }

func (w *structWriter) appendStruct(number protowire.Number, object Value) {
	start := w.beginField(number)
	for name, value := range object.Fields() {
		if w.includesValue(value) {
			entryStart := w.beginField(entryField)
			w.appendBytes(nameField, name)
			w.appendValue(valueField, value)
			w.endField(entryStart)
		}
	}
	w.endField(start)
}

const (
	// shortStringSize exceeds the size of a short string. Both of its length prefixes in a ListValue have one byte, and
	// a copy of this constant size needs neither a call nor a branch.
	shortStringSize = 32
	// shortHeaderSize is that of the tags and length prefixes of an element and its string_value.
	shortHeaderSize = 4
)

// appendStringList is appendList for a KindStringList, such as keywords, whose elements are most of a typical response.
func (w *structWriter) appendStringList(list Value) {
	start := w.beginField(listField)
	for payload := list.payload; len(payload) > 0; {
		if w.buffer, payload = appendShortStrings(w.buffer, payload); len(payload) > 0 {
			element, encodedSize := consumeMember(KindStringList, payload)
			w.appendValue(elementField, element)
			payload = payload[encodedSize:]
		}
	}
	w.endField(start)
}

// appendShortStrings converts the elements at the start of a valid payload, up to one that is long or near its end.
func appendShortStrings(buffer, payload []byte) (_, remainder []byte) {
	for len(payload) > shortStringSize && payload[0] < shortStringSize {
		size, end := payload[0], len(buffer)
		buffer = slices.Grow(buffer, shortHeaderSize+shortStringSize)
		element := buffer[end : end+shortHeaderSize+shortStringSize]
		element[0], element[1] = elementField<<3|byte(protowire.BytesType), size+2
		element[2], element[3] = stringField<<3|byte(protowire.BytesType), size
		text := [shortStringSize]byte(payload[1:])
		*(*[shortStringSize]byte)(element[shortHeaderSize:]) = text
		buffer, payload = buffer[:end+shortHeaderSize+int(size)], payload[1+size:]
	}
	return buffer, payload
}

func (w *structWriter) appendList(list Value) {
	start, omittedCount := w.beginField(listField), 0
	for element := range list.Members() {
		if !w.includesValue(element) {
			omittedCount++
			continue
		}
		for ; omittedCount > 0; omittedCount-- {
			w.appendValue(elementField, Value{Kind: KindNull})
		}
		w.appendValue(elementField, element)
	}
	w.endField(start)
}

func (w *structWriter) appendValue(number protowire.Number, value Value) {
	start := w.beginField(number)
	switch {
	case value.Kind == KindString:
		w.appendBytes(stringField, value.Bytes())
	case value.Kind == KindBool:
		w.appendVarint(boolField, protowire.EncodeBool(value.Bool()))
	case value.Kind == KindNull:
		w.appendVarint(nullField, 0)
	case value.Kind == KindObject:
		w.appendStruct(structField, value)
	case value.Kind == KindStringList:
		w.appendStringList(value)
	case value.Kind == KindList:
		w.appendList(value)
	case w.isExact:
		digitsStart := w.beginField(stringField)
		w.buffer = appendInteger(w.buffer, value)
		w.endField(digitsStart)
	default:
		w.appendDouble(value.Number().Rounded)
	}
	w.endField(start)
}
