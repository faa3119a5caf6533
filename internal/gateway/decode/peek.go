package decode

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// InsertPrefixSize covers a collection name of the maximum length.
const InsertPrefixSize = 128

var (
	insertFields          = new(veclogv1.InsertRequest).ProtoReflect().Descriptor().Fields()
	collectionFieldNumber = insertFields.ByName("collection").Number()
	rowsFieldNumber       = insertFields.ByName("rows").Number()
)

// PeekCollection returns the collection name in the first bytes of an encoded InsertRequest, where protobuf libraries put
// it, or "". The result is only a hint: the format allows any order, and a later occurrence replaces an earlier one.
func PeekCollection(prefix []byte) string {
	number, wireType, tagSize := protowire.ConsumeTag(prefix)
	if tagSize < 0 || number != collectionFieldNumber || wireType != protowire.BytesType {
		return ""
	}
	name, _ := protowire.ConsumeString(prefix[tagSize:])
	return name
}
