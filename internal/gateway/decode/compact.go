package decode

import (
	"errors"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

const (
	// A Struct of short values occupies about 20 times its size in the request. In a request over
	// compactionThreshold bytes, each row's Struct is therefore replaced by its stored encoding as soon as it is read.
	compactionThreshold = 256 << 10
	// compactFieldNumber is the unknown field of a Row that holds that encoding. A client cannot set it,
	// because both decoders reject unknown fields.
	compactFieldNumber = protowire.MaxValidNumber
)

// AppendAttributes validates the attributes of a decoded row and appends their stored encoding to buffer.
// Callers must not read row.Attributes, which is nil in a large request.
func AppendAttributes(buffer []byte, row *veclogv1.Row) ([]byte, error) {
	field := row.ProtoReflect().GetUnknown()
	if len(field) == 0 {
		return attributes.Append(buffer, attributes.FromMessage(row))
	}
	encoded, _ := protowire.ConsumeBytes(field[protowire.SizeTag(compactFieldNumber):])
	return append(buffer, encoded...), nil
}

func encodeRowAttributes(row *veclogv1.Row) error {
	if row.Attributes == nil && row.ExactIntegers == nil {
		return nil
	}
	encoded, err := attributes.Append(make([]byte, 0, 256), attributes.FromMessage(row))
	if err != nil {
		path, cause, _ := strings.Cut(err.Error(), ": ")
		return prependPath(errors.New(cause), ".%s", path)
	}
	row.Attributes, row.ExactIntegers = nil, nil
	row.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, compactFieldNumber, protowire.BytesType), encoded))
	return nil
}

// unmarshalCompactly merges the fields of data, which checkMessage has accepted, into request one at a time.
func unmarshalCompactly(data []byte, request *veclogv1.InsertRequest) error {
	for len(data) > 0 {
		_, _, fieldSize := protowire.ConsumeField(data)
		if err := request.UnmarshalVTUnsafe(data[:fieldSize]); err != nil {
			return err
		}
		if index := len(request.Rows) - 1; index >= 0 {
			if err := encodeRowAttributes(request.Rows[index]); err != nil {
				return prependPath(err, "rows[%d]", index)
			}
		}
		data = data[fieldSize:]
	}
	return nil
}
