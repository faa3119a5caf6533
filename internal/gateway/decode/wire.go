package decode

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// maxStructWireSize exceeds the wire size of every valid attribute object. It also bounds the recursion
// of the generated decoder, which has no depth limit.
const maxStructWireSize = 16 * attributes.MaxSize

// Request is a generated request message.
type Request interface {
	proto.Message
	SizeVT() int
	UnmarshalVTUnsafe(data []byte) error
}

// UnmarshalProtobuf parses protobuf data into request, whose strings and bytes then alias data. It does not validate UTF-8.
func UnmarshalProtobuf(data []byte, request Request) error {
	var checker wireChecker
	insert, isInsert := request.(*Insert)
	if isInsert {
		checker.deferredField = rowAttributesField
	}
	if err := checker.checkMessage(data, request.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	if isInsert {
		if len(data) > largeRequestSize {
			return unmarshalRowByRow(data, insert.mergeField, insert.encodeNewRow)
		}
		return visitFields(data, insert.mergeField)
	}
	if update, isUpdate := request.(*Update); isUpdate {
		return unmarshalRowByRow(data, update.UnmarshalVTUnsafe, update.encodeNewRow)
	}
	if search, isSearch := request.(*veclogv1.SearchRequest); isSearch {
		return visitFields(data, func(field []byte) error { return mergeFieldWithVector(search, &search.Vector, field) })
	}
	return request.UnmarshalVTUnsafe(data)
}

// wireChecker checks the fields and limits of one request before it is decoded.
type wireChecker struct {
	stringCounter
	packedIntegerCount int
	// deferredField is nil, or a Struct field whose framing the decoder checks if it needs to.
	deferredField protoreflect.FieldDescriptor
}

func (c *wireChecker) checkMessage(data []byte, descriptor protoreflect.MessageDescriptor) error {
	fields := descriptor.Fields()
	elementCounts := append(make([]int, 0, 16), make([]int, fields.Len())...)
	for len(data) > 0 {
		field, payload, fieldSize, err := consumeField(data, descriptor)
		if err != nil {
			return err
		}
		index := field.Index()
		if payload != nil {
			if err := c.checkPayload(payload, field); err != nil {
				if field.IsList() && field.Message() != nil {
					err = prependPath(err, "[%d]", elementCounts[index])
				}
				return prependPath(err, ".%s", field.Name())
			}
		}
		elementCounts[index]++
		data = data[fieldSize:]
	}
	for index, elementCount := range elementCounts {
		if elementCount <= 1 {
			continue
		}
		if field := fields.Get(index); elementCount > getElementLimit(field) {
			return prependPath(newElementCountError(elementCount, getElementLimit(field)), ".%s", field.Name())
		}
	}
	return nil
}

// checkPayload checks one length-delimited value of field.
func (c *wireChecker) checkPayload(payload []byte, field protoreflect.FieldDescriptor) error {
	switch field.Kind() {
	case protoreflect.StringKind:
		return c.countValue(field)
	case protoreflect.FloatKind:
		if len(payload)%4 != 0 {
			return fmt.Errorf("malformed protobuf: %d bytes is not a whole number of float32 values", len(payload))
		}
		if len(payload)/4 > limits.MaxDimension {
			return newElementCountError(len(payload)/4, limits.MaxDimension)
		}
	case protoreflect.Uint64Kind:
		return c.countPackedIntegers(payload)
	case protoreflect.MessageKind:
		isStruct := field.Message().FullName() == structName
		if isStruct && len(payload) > maxStructWireSize {
			return fmt.Errorf("%d bytes: %w", len(payload), attributes.ErrTooLarge)
		}
		if field == c.deferredField {
			return nil
		}
		if isStruct || field.IsMap() {
			return checkFraming(payload, field.Message())
		}
		return c.checkMessage(payload, field.Message())
	}
	return nil
}

// countPackedIntegers limits the versions of a request, each of which takes 8 bytes for as few as 1 on the wire.
func (c *wireChecker) countPackedIntegers(payload []byte) error {
	for _, encoded := range payload {
		// Only the last byte of a varint is below 0x80.
		if encoded < 0x80 {
			c.packedIntegerCount++
		}
	}
	if c.packedIntegerCount > limits.MaxRowCount {
		return newElementCountError(c.packedIntegerCount, limits.MaxRowCount)
	}
	return nil
}

// checkFraming checks a Struct or a map entry, and the messages in it. The generated decoder checks neither the wire types nor
// the bounds of an entry's fields, so overlapping entries would take exponential time. It also replaces a repeated value,
// which protobuf merges.
func checkFraming(data []byte, descriptor protoreflect.MessageDescriptor) error {
	isMapEntry := descriptor.IsMapEntry()
	// hasField is indexed by the field of a map entry.
	var hasField [2]bool
	for len(data) > 0 {
		field, payload, fieldSize, err := consumeField(data, descriptor)
		if err != nil {
			return err
		}
		if isMapEntry {
			if payload == nil || hasField[field.Index()] {
				return fmt.Errorf("malformed protobuf: the %s of a map entry is repeated or not length-delimited", field.Name())
			}
			hasField[field.Index()] = true
		}
		if len(payload) > 0 && field.Message() != nil {
			if err := checkFraming(payload, field.Message()); err != nil {
				return err
			}
		}
		data = data[fieldSize:]
	}
	return nil
}

// consumeField parses the first field of data. payload is nil unless that is length-delimited.
func consumeField(data []byte, descriptor protoreflect.MessageDescriptor) (field protoreflect.FieldDescriptor, payload []byte, fieldSize int, err error) {
	number, wireType, fieldSize := protowire.ConsumeField(data)
	if fieldSize < 0 {
		return nil, nil, 0, fmt.Errorf("malformed protobuf: %w", protowire.ParseError(fieldSize))
	}
	if field = descriptor.Fields().ByNumber(number); field == nil {
		return nil, nil, 0, fmt.Errorf("unknown field number %d in %s", number, descriptor.Name())
	}
	if wireType == protowire.BytesType {
		_, _, tagSize := protowire.ConsumeTag(data)
		payload, _ = protowire.ConsumeBytes(data[tagSize:])
	}
	return field, payload, fieldSize, nil
}
