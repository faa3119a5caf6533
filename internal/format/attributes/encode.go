package attributes

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/structpb"
)

const (
	// MaxSize is the limit on the encoded attributes of one row, in bytes.
	MaxSize = 16 << 10
	// MaxDepth is the limit on the lists and objects that enclose a value, the attribute object included.
	// Protobuf libraries stop at 100 nested messages, and each object takes three.
	MaxDepth = 24
)

// ErrTooLarge and ErrTooDeep are wrapped by the errors for an object beyond MaxSize and MaxDepth.
var (
	ErrTooLarge = fmt.Errorf("size exceeds the limit of %d bytes (16 KiB) per row", MaxSize)
	ErrTooDeep  = fmt.Errorf("nesting exceeds the limit of %d levels", MaxDepth)
)

// pathError is an error in the value at a path such as ["camera"]["lenses"][2].
type pathError struct {
	path  string
	cause error
}

func (e *pathError) Error() string { return "attributes" + e.path + ": " + e.cause.Error() }
func (e *pathError) Unwrap() error { return e.cause }

func prependPath(err error, segment string) error {
	if nested, hasPath := errors.AsType[*pathError](err); hasPath {
		return &pathError{segment + nested.path, nested.cause}
	}
	return &pathError{segment, err}
}

func prependName(err error, name string) error { return prependPath(err, fmt.Sprintf("[%.64q]", name)) }
func prependIndex(err error, index int) error  { return prependPath(err, fmt.Sprintf("[%d]", index)) }

// Encode validates object and returns its encoding, which is empty if it has no value other than null.
func Encode(object Object) ([]byte, error) { return Append(nil, object) }

// Append is Encode into the end of buffer. An error starts with the path of the invalid value.
func Append(buffer []byte, object Object) ([]byte, error) {
	if len(object.Values.GetFields()) == 0 && object.ExactIntegers == nil {
		return buffer, nil
	}
	start := len(buffer)
	e := encoder{buffer: append(buffer, flatVersion), start: start}
	if err := e.appendFields(object, 1); err != nil {
		return nil, prependPath(err, "")
	}
	if len(e.buffer) == start+1 {
		return e.buffer[:start], nil
	}
	return e.buffer, nil
}

type encoder struct {
	buffer []byte
	// start is the offset of the format version.
	start int
}

func (e *encoder) isOversized() bool { return len(e.buffer)-e.start > MaxSize }

func (e *encoder) appendFields(object Object, depth int) error {
	names := make([]string, 0, 16)
	for name := range object.Values.GetFields() {
		names = append(names, name)
	}
	for name := range object.ExactIntegers.GetFields() {
		names = append(names, name)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		field := object.getField(name)
		if isNull(field.value) && isNull(field.exact) {
			continue
		}
		if !utf8.ValidString(name) {
			return fmt.Errorf("name %.64q is not valid UTF-8", name)
		}
		e.buffer = protowire.AppendString(e.buffer, name)
		if err := e.appendValue(field, depth); err != nil {
			return prependName(err, name)
		}
		if e.isOversized() {
			return fmt.Errorf("%w at attribute %.64q", ErrTooLarge, name)
		}
	}
	return nil
}

func (e *encoder) appendValue(n node, depth int) error {
	if err := checkNode(n); err != nil {
		return err
	}
	switch typed := n.value.GetKind().(type) {
	case nil, *structpb.Value_NullValue:
		e.insertHeader(len(e.buffer), KindNull)
	case *structpb.Value_StringValue:
		e.buffer = append(appendHeader(e.buffer, KindString, len(typed.StringValue)), typed.StringValue...)
	case *structpb.Value_NumberValue:
		e.appendNumber(n)
	case *structpb.Value_BoolValue:
		e.appendBool(typed.BoolValue)
	default:
		return e.appendContainer(n, depth+1)
	}
	return nil
}

// checkNode checks a value without its fields or elements.
func checkNode(n node) error {
	if text := n.value.GetStringValue(); !utf8.ValidString(text) {
		return fmt.Errorf("%.64q is not valid UTF-8", text)
	}
	if number := n.value.GetNumberValue(); math.IsNaN(number) || math.IsInf(number, 0) {
		return fmt.Errorf("%v is not a finite number", number)
	}
	isConsistent := isNull(n.exact)
	switch typed := n.value.GetKind().(type) {
	case *structpb.Value_NumberValue:
		isConsistent = isConsistent || n.getExactInteger() != nil
	case *structpb.Value_StructValue:
		isConsistent = isConsistent || n.exact.GetStructValue() != nil
	case *structpb.Value_ListValue:
		isConsistent = isConsistent || n.exact.GetListValue() != nil && len(n.exact.GetListValue().Values) <= len(typed.ListValue.GetValues())
	}
	if !isConsistent {
		return fmt.Errorf("value is %.64s, but exact_integers has %.64q at this path; expected the decimal string of a 64-bit integer that rounds to the value",
			fmt.Sprint(n.value.AsInterface()), fmt.Sprint(n.exact.AsInterface()))
	}
	return nil
}

func (e *encoder) appendBool(value bool) {
	if value {
		e.buffer = append(appendHeader(e.buffer, KindBool, 1), 1)
	} else {
		e.buffer = appendHeader(e.buffer, KindBool, 0)
	}
}

func (e *encoder) appendNumber(n node) {
	kind, bits := KindDouble, math.Float64bits(n.value.GetNumberValue())
	switch integer := n.getExactInteger().(type) {
	case int64:
		if !isSafeInteger(integer) {
			kind, bits = KindInt64, uint64(integer)
		}
	case uint64:
		kind, bits = KindUint64, integer
	}
	e.appendBits(kind, bits)
}

// appendBits appends a number of any numeric kind.
func (e *encoder) appendBits(kind Kind, bits uint64) {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], bits)
	payloadStart := len(e.buffer)
	e.buffer = append(e.buffer, bytes.TrimRight(encoded[:], "\x00")...)
	e.insertHeader(payloadStart, kind)
}

func (e *encoder) appendContainer(n node, depth int) (err error) {
	if depth > MaxDepth {
		return ErrTooDeep
	}
	payloadStart, kind := len(e.buffer), KindObject
	if _, isList := n.value.GetKind().(*structpb.Value_ListValue); isList {
		kind, err = e.appendElements(n, depth)
	} else {
		err = e.appendFields(n.getObject(), depth)
	}
	e.insertHeader(payloadStart, kind)
	return err
}

func (e *encoder) appendElements(list node, depth int) (kind Kind, err error) {
	kind = KindStringList
	values := list.value.GetListValue().GetValues()
	for _, value := range values {
		if _, isString := value.GetKind().(*structpb.Value_StringValue); !isString {
			kind = KindList
		}
	}
	for index := 0; index < len(values) && !e.isOversized(); index++ {
		if element := list.getElement(index); kind == KindStringList {
			e.buffer, err = protowire.AppendString(e.buffer, element.value.GetStringValue()), checkNode(element)
		} else {
			err = e.appendValue(element, depth)
		}
		if err != nil {
			return kind, prependIndex(err, index)
		}
	}
	return kind, nil
}

// insertHeader makes the bytes from payloadStart on a value of the given kind.
func (e *encoder) insertHeader(payloadStart int, kind Kind) {
	header, payloadSize := make([]byte, 0, binary.MaxVarintLen64+1), len(e.buffer)-payloadStart
	if kind < KindInt64 {
		header = appendHeader(header, kind, payloadSize)
	} else {
		header = append(appendHeader(header, KindBool, 1+payloadSize), byte(kind))
		e.buffer[e.start] = extendedVersion
	}
	e.buffer = slices.Insert(e.buffer, payloadStart, header...)
}

func appendHeader(buffer []byte, kind Kind, payloadSize int) []byte {
	return binary.AppendUvarint(buffer, uint64(payloadSize)<<kindBits|uint64(kind))
}
