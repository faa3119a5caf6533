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
// bytes, each row's Struct is therefore replaced by its stored encoding as soon as it is read.
const largeRequestSize = 256 << 10

// Insert is a decoded insert. Callers must use EncodeAttributes instead of the attribute fields of its rows.
type Insert struct {
	veclogv1.InsertRequest
	// storedAttributes is indexed by row in a large request, and nil in another. storedSize is its size in bytes.
	storedAttributes [][]byte
	storedSize       int
}

// SizeVT includes the attributes that have been removed from the rows.
func (i *Insert) SizeVT() int { return i.InsertRequest.SizeVT() + i.storedSize }

// EncodeAttributes validates the attributes of a row and returns their stored encoding. A small request appends that to buffer.
func (i *Insert) EncodeAttributes(buffer *[]byte, rowIndex int) (_ []byte, err error) {
	if i.storedAttributes != nil {
		return i.storedAttributes[rowIndex], nil
	}
	start := len(*buffer)
	if *buffer, err = attributes.Append(*buffer, attributes.FromMessage(i.Rows[rowIndex])); err != nil {
		return nil, err
	}
	return (*buffer)[start:], nil
}

// encodeRowAttributes must be called once for each row, in order.
func (i *Insert) encodeRowAttributes(row *veclogv1.Row) error {
	encoded, err := attributes.Append(nil, attributes.FromMessage(row))
	if err != nil {
		return convertAttributeError(err, "attributes")
	}
	row.Attributes, row.ExactIntegers = nil, nil
	i.storedAttributes, i.storedSize = append(i.storedAttributes, encoded), i.storedSize+len(encoded)
	return nil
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

// vectorFieldNumber belongs to Row.
const vectorFieldNumber = 2

// getPayload returns nil unless field is length-delimited and has expectedNumber.
func getPayload(field []byte, expectedNumber protowire.Number) (payload []byte) {
	if number, wireType, tagSize := protowire.ConsumeTag(field); number == expectedNumber && wireType == protowire.BytesType {
		payload, _ = protowire.ConsumeBytes(field[tagSize:])
	}
	return payload
}

// mergeField is UnmarshalVTUnsafe for one field, except that a row's vector aliases it too.
func (i *Insert) mergeField(field []byte) error {
	encodedRow := getPayload(field, rowsFieldNumber)
	if len(encodedRow) == 0 {
		return i.UnmarshalVTUnsafe(field)
	}
	row := new(veclogv1.Row)
	i.Rows = append(i.Rows, row)
	return visitFields(encodedRow, func(field []byte) error {
		if components := getPayload(field, vectorFieldNumber); len(components) > 0 && len(components)%4 == 0 && len(row.Vector) == 0 {
			row.Vector = cast.Slice[float32](components)
			return nil
		}
		return row.UnmarshalVTUnsafe(field)
	})
}
