package client

import (
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// Row is a vector with its primary key and attributes.
type Row struct {
	Key    string    `json:"key"`
	Vector []float32 `json:"vector"`
	// Attributes holds strings, numbers, booleans, time.Time, slices and maps with string keys; nil means absent.
	// Reads return string, bool, float64, []string, []any for any other list, and map[string]any. An integer
	// beyond 2^53 is read as int64, or as uint64 from 2^63 on, and a time as ISO 8601 text.
	Attributes map[string]any `json:"attributes,omitempty"`
}

// maxPooledRequestSize keeps the storage of an occasional large request from staying allocated.
const maxPooledRequestSize = 1 << 20

// insertEncoder is the reusable storage of an InsertRequest. gRPC has marshaled a request when its call returns.
type insertEncoder struct {
	messages      []veclogv1.Row
	pointers      []*veclogv1.Row
	packedVectors []byte
}

var insertEncoders = sync.Pool{New: func() any { return new(insertEncoder) }}

// encodeRequest returns a request that is valid until release.
func (e *insertEncoder) encodeRequest(collection string, rows []Row) (*veclogv1.InsertRequest, *Error) {
	e.messages, e.pointers = slices.Grow(e.messages[:0], len(rows))[:len(rows)], e.pointers[:0]
	packedVectors := e.packVectors(rows)
	for index, row := range rows {
		object, err := attributes.FromMap(row.Attributes)
		if err != nil {
			return nil, newInvalidArgumentError("rows[%d].%v", index, err)
		}
		message := &e.messages[index]
		message.Key, message.Attributes, message.ExactIntegers = row.Key, object.Values, object.ExactIntegers
		if packedVectors == nil {
			message.Vector = row.Vector
		}
		e.pointers = append(e.pointers, message)
	}
	return &veclogv1.InsertRequest{Collection: collection, Rows: e.pointers, PackedVectors: packedVectors}, nil
}

// packVectors returns the vectors in the form that the gateway need not decode. It returns nil for
// a single row, which gains nothing, and for empty or unequal vectors, so that the gateway can name the invalid row.
func (e *insertEncoder) packVectors(rows []Row) []byte {
	if len(rows) < 2 {
		return nil
	}
	dimension := len(rows[0].Vector)
	if dimension == 0 || slices.ContainsFunc(rows, func(row Row) bool { return len(row.Vector) != dimension }) {
		return nil
	}
	e.packedVectors = slices.Grow(e.packedVectors[:0], 4*dimension*len(rows))
	for _, row := range rows {
		e.packedVectors = append(e.packedVectors, vector.AsBytes(row.Vector)...)
	}
	return e.packedVectors
}

func (e *insertEncoder) release() {
	if cap(e.packedVectors) <= maxPooledRequestSize && len(e.messages) <= MaxRowCount {
		clear(e.messages)
		insertEncoders.Put(e)
	}
}

func decodeRow(row *veclogv1.Row) Row {
	return Row{Key: row.Key, Vector: row.Vector, Attributes: attributes.ToMap(attributes.FromMessage(row))}
}
