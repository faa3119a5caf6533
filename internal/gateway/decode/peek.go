package decode

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

var (
	insertFields          = new(veclogv1.InsertRequest).ProtoReflect().Descriptor().Fields()
	collectionFieldNumber = insertFields.ByName("collection").Number()
	rowsFieldNumber       = insertFields.ByName("rows").Number()
)

// PeekInsert returns the collection name and row count of an encoded InsertRequest, without decoding a row.
// rowCount is 0 if the top-level fields are malformed or the count exceeds its limit.
func PeekInsert(data []byte) (collection []byte, rowCount int) {
	for len(data) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 || wireType != protowire.BytesType {
			return nil, 0
		}
		payload, payloadSize := protowire.ConsumeBytes(data[tagSize:])
		switch {
		case payloadSize < 0:
			return nil, 0
		case number == collectionFieldNumber:
			collection = payload
		case number == rowsFieldNumber:
			if rowCount++; rowCount > limits.MaxRowCount {
				return nil, 0
			}
		}
		data = data[tagSize+payloadSize:]
	}
	return collection, rowCount
}

// CountJSONRows returns the number of objects in the "rows" of a JSON InsertRequest, without decoding or validating a value.
// It returns 0 if it finds no such list, or the count exceeds its limit.
func CountJSONRows(data []byte) (rowCount int) {
	depth, isInRows := 0, false
	for index := 0; index < len(data); index++ {
		switch data[index] {
		case '"':
			if depth == 1 {
				isInRows = bytes.HasPrefix(data[index:], []byte(`"rows"`))
			}
			for index++; index < len(data) && data[index] != '"'; index++ {
				if data[index] == '\\' {
					index++
				}
			}
		case '{', '[':
			if depth++; depth == 3 && isInRows {
				rowCount++
			}
		case '}', ']':
			depth--
		}
	}
	if rowCount > limits.MaxRowCount {
		return 0
	}
	return rowCount
}
