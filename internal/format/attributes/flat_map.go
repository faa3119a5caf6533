package attributes

import (
	"math"

	"google.golang.org/protobuf/encoding/protowire"
)

// AppendFlatMap appends the Struct that FromMap would return for values as a field of a message, without building it.
// It accepts only nil, string, bool, float64, an int or int64 that a double holds exactly, and lists of strings. For any
// other value it returns buffer unchanged, and the caller must use FromMap.
func AppendFlatMap(buffer []byte, values map[string]any, field protowire.Number) (_ []byte, isAccepted bool) {
	w := structWriter{buffer: buffer}
	start := w.beginField(field)
	for name, value := range values {
		if value == nil {
			continue
		}
		entryStart := w.beginField(entryField)
		w.appendString(nameField, name)
		valueStart := w.beginField(valueField)
		if !w.appendFlatValue(value) {
			return buffer, false
		}
		w.endField(valueStart)
		w.endField(entryStart)
	}
	w.endField(start)
	return w.buffer, true
}

func (w *structWriter) appendString(number protowire.Number, text string) {
	w.buffer = protowire.AppendString(protowire.AppendTag(w.buffer, number, protowire.BytesType), text)
}

func (w *structWriter) appendDouble(number float64) {
	w.buffer = protowire.AppendFixed64(protowire.AppendTag(w.buffer, numberField, protowire.Fixed64Type), math.Float64bits(number))
}

func (w *structWriter) appendFlatValue(value any) (isAccepted bool) {
	switch typed := value.(type) {
	case string:
		w.appendString(stringField, typed)
	case bool:
		w.appendVarint(boolField, protowire.EncodeBool(typed))
	case float64:
		w.appendDouble(typed)
	case int:
		w.appendDouble(float64(typed))
		return isSafeInteger(int64(typed))
	case int64:
		w.appendDouble(float64(typed))
		return isSafeInteger(typed)
	case []string:
		w.appendStrings(typed)
	case []any:
		texts, isStringList := assertStrings(make([]string, 0, 64), typed)
		w.appendStrings(texts)
		return isStringList
	default:
		return false
	}
	return true
}

func (w *structWriter) appendStrings(texts []string) {
	start := w.beginField(listField)
	for _, text := range texts {
		elementStart := w.beginField(elementField)
		w.appendString(stringField, text)
		w.endField(elementStart)
	}
	w.endField(start)
}

// assertStrings appends the elements of list to texts, if all are strings.
func assertStrings(texts []string, list []any) (_ []string, isStringList bool) {
	for _, element := range list {
		text, isString := element.(string)
		if !isString {
			return nil, false
		}
		texts = append(texts, text)
	}
	return texts, true
}
