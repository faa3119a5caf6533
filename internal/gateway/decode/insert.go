package decode

import (
	"errors"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// A Struct of short values occupies about 20 times its size in the request. In a request over largeRequestSize
// bytes, a Struct that had to be decoded is therefore replaced by its stored encoding at once.
const largeRequestSize = 256 << 10

// Insert is a decoded insert. Callers must use EncodeAttributes instead of the attribute fields of its rows.
type Insert struct {
	veclogv1.InsertRequest
	// storedAttributes holds the encoded attributes of a prefix of the rows. It is nil for a row that still has its Struct.
	// storedSize is its size in bytes.
	storedAttributes [][]byte
	storedSize       int
}

// SizeVT includes the attributes that have been removed from the rows.
func (i *Insert) SizeVT() int { return i.InsertRequest.SizeVT() + i.storedSize }

// EncodeAttributes validates the attributes of a row and returns their stored encoding. It may append that to buffer.
func (i *Insert) EncodeAttributes(buffer *[]byte, rowIndex int) (_ []byte, err error) {
	if rowIndex < len(i.storedAttributes) && i.storedAttributes[rowIndex] != nil {
		return i.storedAttributes[rowIndex], nil
	}
	start := len(*buffer)
	if *buffer, err = attributes.Append(*buffer, attributes.FromMessage(i.Rows[rowIndex])); err != nil {
		return nil, err
	}
	return (*buffer)[start:], nil
}

// encodeRowAttributes must be called at most once for each row, in order.
func (i *Insert) encodeRowAttributes(row *veclogv1.Row) error {
	encoded, err := attributes.Append(nil, attributes.FromMessage(row))
	if err != nil {
		return convertAttributeError(err, "attributes")
	}
	row.Attributes, row.ExactIntegers = nil, nil
	i.storeAttributes(len(i.storedAttributes), encoded)
	return nil
}

func (i *Insert) storeAttributes(rowIndex int, encoded []byte) {
	i.storedAttributes = append(append(i.storedAttributes, make([][]byte, rowIndex-len(i.storedAttributes))...), encoded)
	i.storedSize += len(encoded)
}

// convertAttributeError makes an error of attributes.Append that of the field fieldName.
func convertAttributeError(err error, fieldName string) error {
	path, cause, _ := strings.Cut(err.Error(), ": ")
	return prependPath(errors.New(cause), ".%s%s", fieldName, strings.TrimPrefix(path, "attributes"))
}

func (i *Insert) encodeNewRow() error {
	if index := len(i.storedAttributes); index < len(i.Rows) {
		if err := i.encodeRowAttributes(i.Rows[index]); err != nil {
			return prependPath(err, "rows[%d]", index)
		}
	}
	return nil
}

// unmarshalRowByRow merges the fields of data, which checkMessage has accepted, one at a time, and calls encodeNewRow after each.
func unmarshalRowByRow(data []byte, mergeField func([]byte) error, encodeNewRow func() error) error {
	return visitFields(data, func(field []byte) error {
		if err := mergeField(field); err != nil {
			return err
		}
		return encodeNewRow()
	})
}

// visitFields passes each field of data, which checkMessage has accepted, to visit with its tag.
func visitFields(data []byte, visit func(field []byte) error) error {
	for len(data) > 0 {
		_, _, fieldSize := protowire.ConsumeField(data)
		if err := visit(data[:fieldSize]); err != nil {
			return err
		}
		data = data[fieldSize:]
	}
	return nil
}

// These field numbers belong to Row, and the first to SearchRequest too.
const vectorFieldNumber, attributesFieldNumber = 2, 3

// rowAttributesField is the only field whose payload checkMessage leaves to mergeField.
var rowAttributesField = new(veclogv1.Row).ProtoReflect().Descriptor().Fields().ByNumber(attributesFieldNumber)

// getPayload returns nil unless field is length-delimited and has expectedNumber.
func getPayload(field []byte, expectedNumber protowire.Number) (payload []byte) {
	if number, wireType, tagSize := protowire.ConsumeTag(field); number == expectedNumber && wireType == protowire.BytesType {
		payload, _ = protowire.ConsumeBytes(field[tagSize:])
	}
	return payload
}

// mergeFieldWithVector is UnmarshalVTUnsafe for one field of a Row or a SearchRequest, except that its vector aliases field too.
func mergeFieldWithVector(message Request, vector *[]float32, field []byte) error {
	if components := getPayload(field, vectorFieldNumber); len(components) > 0 && len(components)%4 == 0 && len(*vector) == 0 {
		*vector = cast.Slice[float32](components)
		return nil
	}
	return message.UnmarshalVTUnsafe(field)
}

// mergeField is UnmarshalVTUnsafe for one field, except that a row's vector aliases it too, and that its attributes are
// usually encoded at once.
func (i *Insert) mergeField(field []byte) error {
	encodedRow := getPayload(field, rowsFieldNumber)
	if len(encodedRow) == 0 {
		return i.UnmarshalVTUnsafe(field)
	}
	row := new(veclogv1.Row)
	i.Rows = append(i.Rows, row)
	var attributesField []byte
	err := visitFields(encodedRow, func(field []byte) error {
		if len(getPayload(field, attributesFieldNumber)) > 0 {
			attributesField = field
			return nil
		}
		return mergeFieldWithVector(row, &row.Vector, field)
	})
	if err != nil || attributesField == nil {
		return err
	}
	return i.mergeAttributes(len(i.Rows)-1, attributesField)
}

// mergeAttributes follows the row's other fields.
func (i *Insert) mergeAttributes(rowIndex int, field []byte) error {
	row, payload := i.Rows[rowIndex], getPayload(field, attributesFieldNumber)
	if row.ExactIntegers == nil {
		if encoded, isAccepted := attributes.TranscodeStruct(payload); isAccepted {
			i.storeAttributes(rowIndex, encoded)
			return nil
		}
	}
	if err := checkFraming(payload, rowAttributesField.Message()); err != nil {
		return prependPath(err, "rows[%d].attributes", rowIndex)
	}
	return row.UnmarshalVTUnsafe(field)
}
