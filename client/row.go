package client

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/attributes"
)

// Row is a vector with its primary key and attributes.
type Row struct {
	Key    string    `json:"key"`
	Vector []float32 `json:"vector"`
	// Attributes holds strings, numbers, booleans and string lists. Reads return them as string,
	// float64, bool and []string.
	Attributes map[string]any `json:"attributes,omitempty"`
}

func encodeInsertRequest(collection string, rows []Row) (*veclogv1.InsertRequest, *Error) {
	request := &veclogv1.InsertRequest{Collection: collection, Rows: make([]*veclogv1.Row, len(rows)), PackedVectors: packVectors(rows)}
	messages := make([]veclogv1.Row, len(rows))
	for index, row := range rows {
		object, err := attributes.FromMap(row.Attributes)
		if err != nil {
			return nil, newInvalidArgumentError("rows[%d].%v", index, err)
		}
		message := &messages[index]
		message.Key, message.Attributes = row.Key, object
		if request.PackedVectors == nil {
			message.Vector = row.Vector
		}
		request.Rows[index] = message
	}
	return request, nil
}

// packVectors returns the vectors in the form that the gateway need not decode. It returns nil for
// a single row, which gains nothing, and for empty or unequal vectors, so that the gateway can name the invalid row.
func packVectors(rows []Row) []byte {
	if len(rows) < 2 {
		return nil
	}
	dimension := len(rows[0].Vector)
	if dimension == 0 || slices.ContainsFunc(rows, func(row Row) bool { return len(row.Vector) != dimension }) {
		return nil
	}
	packed := make([]byte, 0, 4*dimension*len(rows))
	for _, row := range rows {
		for _, component := range row.Vector {
			packed = binary.LittleEndian.AppendUint32(packed, math.Float32bits(component))
		}
	}
	return packed
}

func decodeRow(row *veclogv1.Row) Row {
	return Row{Key: row.Key, Vector: row.Vector, Attributes: attributes.ToMap(row.Attributes)}
}
