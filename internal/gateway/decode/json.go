package decode

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

var byteOrderMark = []byte("\xef\xbb\xbf")

// UnmarshalJSON parses an HTTP body into request. An empty body is an empty object, and null is an absent field.
func UnmarshalJSON(data []byte, request proto.Message) error {
	data = bytes.TrimPrefix(data, byteOrderMark)
	if len(bytes.TrimSpace(data)) == 0 {
		return nil
	}
	decoder := jsonDecoder{Decoder: jsontext.NewDecoder(bytes.NewBuffer(data))}
	if insert, isInsert := request.(*Insert); isInsert && len(data) > largeRequestSize {
		decoder.largeInsert = insert
	}
	decoder.update, _ = request.(*Update)
	if err := decoder.readMessage(request.ProtoReflect()); err != nil {
		if _, hasPath := errors.AsType[*fieldError](err); !hasPath {
			return prependPath(err, "request body")
		}
		return err
	}
	endOffset := decoder.InputOffset()
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("request body: unexpected data after the JSON object, which ends at offset %d", endOffset)
	}
	return nil
}

type jsonDecoder struct {
	*jsontext.Decoder
	stringCounter
	// largeInsert is the request, if the attributes of each row are to be encoded as soon as it is read.
	largeInsert *Insert
	// update is the request, if it is one.
	update *Update
}

// rejectValue consumes the next value and returns an error that quotes it.
func (d *jsonDecoder) rejectValue(expected string) error {
	value, err := d.ReadValue()
	if err != nil {
		return d.describeSyntaxError(err)
	}
	return newValueError(value, expected)
}

func newValueError(value jsontext.Value, expected string) error {
	return fmt.Errorf("value is %.64s, expected %s", []byte(value), expected)
}

// describeSyntaxError quotes the input at which the tokenizer failed, such as a bare NaN.
func (d *jsonDecoder) describeSyntaxError(err error) error {
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		input := bytes.TrimLeft(d.UnreadBuffer(), ",: \t\r\n")
		return fmt.Errorf("invalid JSON at offset %d, near %.24q: %w", syntaxError.ByteOffset, input, syntaxError.Err)
	}
	return err
}

// readToken consumes the next token, which must have the given kind.
func (d *jsonDecoder) readToken(kind jsontext.Kind, expected string) (jsontext.Token, error) {
	if d.PeekKind() != kind {
		return jsontext.Token{}, d.rejectValue(expected)
	}
	token, err := d.ReadToken()
	return token, d.describeSyntaxError(err)
}

func (d *jsonDecoder) readString(expected string) (string, error) {
	token, err := d.readToken('"', expected)
	if err != nil {
		return "", err
	}
	return token.String(), nil
}

// readObject calls readMember to consume the value of each member.
func (d *jsonDecoder) readObject(readMember func(name string) error) error {
	if _, err := d.readToken('{', "an object"); err != nil {
		return err
	}
	for d.PeekKind() != '}' {
		name, err := d.readString("a field name")
		if err != nil {
			return err
		}
		if err := readMember(name); err != nil {
			return err
		}
	}
	_, err := d.ReadToken()
	return d.describeSyntaxError(err)
}

// readArray calls readElement to consume each of at most limit elements.
func (d *jsonDecoder) readArray(limit int, readElement func() error) error {
	_, err := d.readToken('[', "an array")
	if err != nil {
		return err
	}
	elementCount := 0
	for ; d.PeekKind() != ']'; elementCount++ {
		if elementCount < limit {
			err = readElement()
		} else {
			err = d.describeSyntaxError(d.SkipValue())
		}
		if err != nil {
			return prependPath(err, "[%d]", elementCount)
		}
	}
	if elementCount > limit {
		return newElementCountError(elementCount, limit)
	}
	_, err = d.ReadToken()
	return d.describeSyntaxError(err)
}

func (d *jsonDecoder) readMessage(message protoreflect.Message) error {
	fields := message.Descriptor().Fields()
	err := d.readObject(func(name string) error {
		field := fields.ByName(protoreflect.Name(name))
		if field == nil || isAbsentFromBody(fields, field.Name()) {
			return fmt.Errorf("unknown field %.64q, expected one of %q", name, listFieldNames(fields))
		}
		if err := d.readField(message, field); err != nil {
			return prependPath(err, ".%s", name)
		}
		return nil
	})
	if row, isRow := message.Interface().(*veclogv1.Row); isRow && d.largeInsert != nil && err == nil {
		return d.largeInsert.encodeRowAttributes(row)
	}
	if row, isRow := message.Interface().(*veclogv1.RowUpdate); isRow && d.update != nil && err == nil {
		return d.update.encodeSet(row)
	}
	return err
}

func listFieldNames(fields protoreflect.FieldDescriptors) []protoreflect.Name {
	names := make([]protoreflect.Name, fields.Len())
	for index := range names {
		names[index] = fields.Get(index).Name()
	}
	return slices.DeleteFunc(names, func(name protoreflect.Name) bool { return isAbsentFromBody(fields, name) })
}

// isAbsentFromBody covers the field that the URL path supplies: the alias if the request has one, and otherwise the collection.
func isAbsentFromBody(fields protoreflect.FieldDescriptors, name protoreflect.Name) bool {
	return name == "alias" || name == "collection" && fields.ByName("alias") == nil || IsGRPCOnly(name)
}

// IsGRPCOnly reports whether a field is absent from JSON.
func IsGRPCOnly(name protoreflect.Name) bool {
	switch name {
	case ExactIntegersFieldName, "exact_integer", "float16_vector", "bfloat16_vector", "use_attributes_json", "attributes_json", "use_stored_vectors", "stored_vector", "stored_vector_type",
		"accepts_producer_with_request_id":
		return true
	default:
		return false
	}
}

func (d *jsonDecoder) readField(message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	if d.PeekKind() == 'n' {
		return d.describeSyntaxError(d.SkipValue())
	}
	if field.Message() != nil && field.Message().FullName() == structName {
		return d.readAttributes(message, field)
	}
	if field.IsMap() {
		return d.readStringMap(message.Mutable(field).Map(), getElementLimit(field))
	}
	if !field.IsList() {
		value, err := d.readSingular(field, message.NewField(field))
		if err == nil {
			message.Set(field, value)
		}
		return err
	}
	if field.Name() == "vector" {
		var err error
		switch typed := message.Interface().(type) {
		case *veclogv1.Row:
			typed.Vector, err = d.readVector()
			return err
		case *veclogv1.SearchRequest:
			typed.Vector, err = d.readVector()
			return err
		}
	}
	list := message.Mutable(field).List()
	err := d.readArray(getElementLimit(field), func() error {
		if err := d.countValue(field); err != nil {
			return err
		}
		value, err := d.readSingular(field, list.NewElement())
		if err == nil {
			list.Append(value)
		}
		return err
	})
	if field.Name() == "output_attributes" && list.Len() == 0 {
		// Protobuf does not distinguish an empty list from an absent one, which selects all attributes.
		message.Set(message.Descriptor().Fields().ByName("omit_attributes"), protoreflect.ValueOfBool(true))
	}
	return err
}

func (d *jsonDecoder) readStringMap(entries protoreflect.Map, limit int) error {
	return d.readObject(func(name string) error {
		text, err := d.readString("a string")
		if err != nil {
			return prependPath(err, "[%.64q]", name)
		}
		if entries.Set(protoreflect.ValueOfString(name).MapKey(), protoreflect.ValueOfString(text)); entries.Len() > limit {
			return newElementCountError(entries.Len(), limit)
		}
		return nil
	})
}

// readSingular reads one value of the type of field. emptyValue is a new value of that type.
func (d *jsonDecoder) readSingular(field protoreflect.FieldDescriptor, emptyValue protoreflect.Value) (protoreflect.Value, error) {
	switch field.Kind() {
	case protoreflect.StringKind:
		text, err := d.readString("a string")
		return protoreflect.ValueOfString(text), err
	case protoreflect.BytesKind:
		data, err := d.readBase64()
		return protoreflect.ValueOfBytes(data), err
	case protoreflect.FloatKind:
		number, err := d.readFloat32()
		return protoreflect.ValueOfFloat32(number), err
	case protoreflect.DoubleKind:
		number, err := d.readFloat(64)
		return protoreflect.ValueOfFloat64(number), err
	case protoreflect.BoolKind:
		isTrue, err := d.readBool()
		return protoreflect.ValueOfBool(isTrue), err
	case protoreflect.Uint32Kind:
		number, err := d.readUnsigned(32)
		return protoreflect.ValueOfUint32(uint32(number)), err
	case protoreflect.Uint64Kind:
		number, err := d.readUnsigned(64)
		return protoreflect.ValueOfUint64(number), err
	case protoreflect.MessageKind:
		if field.Message().FullName() == durationName {
			duration, err := d.readDuration()
			return protoreflect.ValueOfMessage(durationpb.New(duration).ProtoReflect()), err
		}
		return emptyValue, d.readMessage(emptyValue.Message())
	default:
		return emptyValue, fmt.Errorf("fields of kind %s have no JSON decoder", field.Kind())
	}
}

func (d *jsonDecoder) readBool() (bool, error) {
	if kind := d.PeekKind(); kind == 't' || kind == 'f' {
		return kind == 't', d.describeSyntaxError(d.SkipValue())
	}
	return false, d.rejectValue("true or false")
}

func (d *jsonDecoder) readFloat32() (float32, error) {
	number, err := d.readFloat(32)
	return float32(number), err
}

func (d *jsonDecoder) readFloat(bitSize int) (float64, error) {
	value, err := d.ReadValue()
	if err != nil {
		return 0, d.describeSyntaxError(err)
	}
	// No JSON value other than a number parses: a string such as "NaN" keeps its quotes.
	number, err := strconv.ParseFloat(string(value), bitSize)
	if err != nil {
		return 0, newValueError(value, fmt.Sprintf("a finite float%d number", bitSize))
	}
	return number, nil
}

// readUnsigned accepts a JSON number or a decimal string.
func (d *jsonDecoder) readUnsigned(bitSize int) (uint64, error) {
	value, err := d.ReadValue()
	if err != nil {
		return 0, d.describeSyntaxError(err)
	}
	digits := bytes.TrimSuffix(bytes.Trim(value, `"`), []byte(".0"))
	number, err := strconv.ParseUint(string(digits), 10, bitSize)
	if err != nil {
		return 0, newValueError(value, fmt.Sprintf("an unsigned %d-bit integer", bitSize))
	}
	return number, nil
}

func (d *jsonDecoder) readBase64() ([]byte, error) {
	text, err := d.readString("a base64 string")
	if err != nil {
		return nil, err
	}
	return base64.StdEncoding.DecodeString(text)
}

func (d *jsonDecoder) readDuration() (time.Duration, error) {
	const expected = `a duration such as "10s"`
	text, err := d.readString(expected)
	if err != nil {
		return 0, err
	}
	duration, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("value is %.64q, expected %s", text, expected)
	}
	return duration, nil
}
