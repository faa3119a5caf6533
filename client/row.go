package client

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// Row is a vector with its primary key and attributes.
type Row struct {
	Key    string    `json:"key"`
	Vector []float32 `json:"vector"`
	// Attributes holds strings, numbers, booleans, time.Time, slices and maps with string keys.
	// An untyped nil or a nil pointer means absent, but a nil slice or map is an empty one.
	// Reads return string, bool, float64, []string, []any for any other list, and map[string]any. An integer
	// beyond 2^53 is read as int64, or as uint64 from 2^63 on, and a time as ISO 8601 text.
	Attributes map[string]any `json:"attributes,omitempty"`
	// Version is 0 for none. Insert skips a row with a version unless that exceeds the version of its key, live or
	// deleted. A row without one is always written, and keeps the key's version. See Collection.TombstoneRetention.
	Version uint64 `json:"version,omitempty"`
}

// maxPooledRequestSize keeps the storage of an occasional large request from staying allocated.
const maxPooledRequestSize = 1 << 20

// insertEncoder is the reusable storage of an InsertRequest. gRPC has marshaled a request when its call returns.
type insertEncoder struct {
	messages      []veclogv1.Row
	pointers      []*veclogv1.Row
	packedVectors []byte
	// encodedAttributes holds the attributes fields that the messages carry as unknown fields.
	encodedAttributes []byte
	// packedType is the argument of the request's latest packVectors.
	packedType *vectortype.Type
}

// insertEncoders is divided by the row count.
var insertEncoders bufferpool.SizeClasses[insertEncoder]

// encodeRequest returns a request that is valid until release.
func (e *insertEncoder) encodeRequest(collection string, rows []Row) (*veclogv1.InsertRequest, *Error) {
	e.packedType, e.encodedAttributes = nil, e.encodedAttributes[:0]
	e.messages, e.pointers = slices.Grow(e.messages[:0], len(rows))[:len(rows)], e.pointers[:0]
	for index, row := range rows {
		message := &e.messages[index]
		if err := e.setAttributes(message, row.Attributes); err != nil {
			return nil, newInvalidArgumentError("rows[%d].%v", index, err)
		}
		message.Key, message.Vector, message.Version = row.Key, row.Vector, encodeVersion(&rows[index].Version)
		e.pointers = append(e.pointers, message)
	}
	return &veclogv1.InsertRequest{Collection: collection, Rows: e.pointers}, nil
}

func encodeVersion(version *uint64) *uint64 {
	if *version == 0 {
		return nil
	}
	return version
}

// rowAttributesFieldNumber is that of Row.attributes in veclog.proto.
const rowAttributesFieldNumber = 3

// setAttributes takes an empty message. Marshaling copies an unknown field, so the usual values need no Struct.
func (e *insertEncoder) setAttributes(message *veclogv1.Row, values map[string]any) error {
	if len(values) == 0 {
		return nil
	}
	if encoded, isAccepted := attributes.AppendFlatMap(e.encodedAttributes, values, rowAttributesFieldNumber); isAccepted {
		message.ProtoReflect().SetUnknown(encoded[len(e.encodedAttributes):])
		e.encodedAttributes = encoded
		return nil
	}
	object, err := attributes.FromMap(values)
	message.Attributes, message.ExactIntegers = object.Values, object.ExactIntegers
	return err
}

// packVectors moves the vectors of request, which encodeRequest has built from rows, to PackedVectors, in the type of the
// collection. An attempt needs no conversion then, unless it goes to a successor of another type.
func (e *insertEncoder) packVectors(request *veclogv1.InsertRequest, rows []Row, vectorType vectortype.Type) {
	if e.packedType != nil && *e.packedType == vectorType {
		return
	}
	e.packedType, request.PackedVectors, request.PackedVectorType = &vectorType, nil, ""
	isPacked := canPackVectors(rows, vectorType)
	if isPacked {
		e.packedVectors = slices.Grow(e.packedVectors[:0], len(rows)*vectorType.GetSize(len(rows[0].Vector)))
		for _, row := range rows {
			e.packedVectors = vectorType.AppendEncoded(e.packedVectors, row.Vector)
		}
		request.PackedVectors, request.PackedVectorType = e.packedVectors, encodeVectorType(VectorType(vectorType.String()))
	}
	for index, message := range request.Rows {
		if message.Vector = rows[index].Vector; isPacked {
			message.Vector = nil
		}
	}
}

// canPackVectors rejects a single float32 row, which gains nothing. So that the gateway can name an invalid row and
// value, it also rejects empty or unequal vectors, and one that rounds to an infinity or to zero.
func canPackVectors(rows []Row, vectorType vectortype.Type) bool {
	if len(rows) == 0 || len(rows[0].Vector) == 0 || len(rows) == 1 && vectorType == vectortype.Float32 {
		return false
	}
	return !slices.ContainsFunc(rows, func(row Row) bool {
		return len(row.Vector) != len(rows[0].Vector) || !vectorType.CanRepresent(row.Vector)
	})
}

func (e *insertEncoder) release() {
	if cap(e.packedVectors)+cap(e.encodedAttributes) <= maxPooledRequestSize && len(e.messages) <= MaxRowCount {
		clear(e.messages)
		insertEncoders.Put(len(e.messages), e)
	}
}

func decodeRow(row *veclogv1.Row) Row {
	return Row{Key: row.Key, Vector: decodeVector(row), Attributes: attributes.ToMap(attributes.FromMessage(row)), Version: row.GetVersion()}
}
