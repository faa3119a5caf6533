package decode

import (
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
