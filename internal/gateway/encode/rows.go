// Package encode writes the responses of the public API as protobuf and as JSON.
package encode

import (
	"context"
	"io"
	"iter"
	"math"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

const (
	attributesFieldName = "attributes"
	// encodingBufferSize is the size from which the encoded rows of a response are written out.
	encodingBufferSize = 64 << 10
	// rowOverheadBytes approximates the struct and pointer of one row of a query node's response.
	rowOverheadBytes = 128
)

// Both pools hold buffers of a bounded size: part of a response, and the attributes of one row.
var encodingBuffers, attributeBuffers bufferpool.Pool[[]byte]

type generatedMessage interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT(data []byte) (int, error)
}

// rowMessage is a Row or a Hit.
type rowMessage interface {
	generatedMessage
	GetKey() string
	GetVector() []float32
}

// RowSequence yields each row without its attributes, in a message that the next row reuses, and its stored attributes.
type RowSequence = iter.Seq2[rowMessage, []byte]

// Rows is a response with rows or hits. They stay as the query nodes returned them, and are converted one at
// a time while the response is written, so its memory does not depend on the encoding or on the shape of the attributes.
type Rows struct {
	// envelope is the response without rowsField.
	envelope  generatedMessage
	rowsField protoreflect.FieldDescriptor
	rows      RowSequence
	// attributesField and exactIntegersField belong to a row.
	attributesField, exactIntegersField protowire.Number
	// size is that of the protobuf encoding.
	size       int
	memorySize int
	// encoded is nil, or is that encoding. It then replaces rows, and the response cannot be written as JSON.
	encoded []byte
}

// RowResponse is a *Rows or a *Batch.
type RowResponse interface {
	SizeVT() int
	// GetMemorySize returns the size of the envelope and the stored rows.
	GetMemorySize() int
	WriteProtobuf(output io.Writer) error
	writeJSON(output *jsonWriter) error
}

// GetMemorySize implements RowResponse.
func (r *Rows) GetMemorySize() int { return r.memorySize }

// ConvertRows returns the rows of query nodes for the call that ctx belongs to.
func ConvertRows(ctx context.Context, rows []*querypb.Row, storedType vectortype.Type) RowSequence {
	vectors := newVectorWriter(ctx, storedType)
	return func(yield func(rowMessage, []byte) bool) {
		message := &veclogv1.Row{}
		for _, row := range rows {
			vectors.setVector(message, row)
			if message.Version = nil; row.Version != 0 {
				message.Version = &row.Version
			}
			if message.Key = row.Key; !yield(message, row.Attributes) {
				return
			}
		}
	}
}

// ConvertHits is ConvertRows for hits. With hasScores, each has its score, unless that is the infinity of a failed rank_by.
func ConvertHits(ctx context.Context, hits []*querypb.Hit, hasScores bool, storedType vectortype.Type) RowSequence {
	vectors := newVectorWriter(ctx, storedType)
	return func(yield func(rowMessage, []byte) bool) {
		message := &veclogv1.Hit{}
		for _, hit := range hits {
			message.Vector, message.Float16Vector, message.Bfloat16Vector = vectors.convertVector(hit.Vector)
			if message.Score = nil; hasScores && !math.IsInf(hit.Score, 0) {
				message.Score = &hit.Score
			}
			if message.Key, message.Distance = hit.Key, hit.Distance; !yield(message, hit.Attributes) {
				return
			}
		}
	}
}

// ExtractAttributesJSON removes the attributes from rows, and returns them as a JSON array.
func ExtractAttributesJSON(rows []*querypb.Row) ([]byte, error) {
	return extractAttributesJSON(rows, func(row *querypb.Row) *[]byte { return &row.Attributes })
}

func extractAttributesJSON[Row interface{ GetKey() string }](rows []Row, getAttributes func(Row) *[]byte) (data []byte, err error) {
	data = []byte{'['}
	for index, row := range rows {
		if data, err = attributes.AppendJSON(appendSeparator(data, index), *getAttributes(row)); err != nil {
			return nil, apierror.New(codes.Internal, "row with key %q: %v", row.GetKey(), err)
		}
		*getAttributes(row) = nil
	}
	return append(data, ']'), nil
}

// NewRows fails if a row has malformed attributes or the response exceeds its size limit.
func NewRows(envelope generatedMessage, rowsFieldName protoreflect.Name, rows RowSequence) (*Rows, error) {
	return measureRows(envelope, rowsFieldName, rows, 0)
}

// NewHits is NewRows for the search of ctx. The measurement of a response converts every hit, so a gRPC call keeps the result if it is small.
func NewHits(ctx context.Context, envelope *veclogv1.SearchResponse, hits []*querypb.Hit, hasScores bool, storedType vectortype.Type) (*Rows, error) {
	maxKeptSize := 0
	if grpc.ServerTransportStreamFromContext(ctx) != nil {
		maxKeptSize = encodingBufferSize
	}
	return measureRows(envelope, "hits", ConvertHits(ctx, hits, hasScores, storedType), maxKeptSize)
}

// measureRows keeps the encoding of a response of at most maxKeptSize.
func measureRows(envelope generatedMessage, rowsFieldName protoreflect.Name, rows RowSequence, maxKeptSize int) (_ *Rows, err error) {
	rowsField := envelope.ProtoReflect().Descriptor().Fields().ByName(rowsFieldName)
	rowFields := rowsField.Message().Fields()
	response := &Rows{
		envelope: envelope, rowsField: rowsField, rows: rows, size: envelope.SizeVT(), memorySize: envelope.SizeVT(),
		attributesField: rowFields.ByName(attributesFieldName).Number(), exactIntegersField: rowFields.ByName(decode.ExactIntegersFieldName).Number(),
	}
	converted, encoded := attributeBuffers.Get(), encodingBuffers.Get()
	defer attributeBuffers.Put(converted)
	defer encodingBuffers.Put(encoded)
	if response.size <= maxKeptSize {
		*encoded = appendProtobuf((*encoded)[:0], envelope)
	}
	for row, storedAttributes := range rows {
		if *converted, err = response.convertAttributes(*converted, row, storedAttributes); err != nil {
			return nil, err
		}
		rowSize := row.SizeVT()
		response.size += protowire.SizeTag(rowsField.Number()) + protowire.SizeBytes(rowSize+len(*converted))
		response.memorySize += rowOverheadBytes + rowSize + len(storedAttributes)
		if err := CheckResponseSize(response.size); err != nil {
			return nil, err
		} else if response.size <= maxKeptSize {
			*encoded = response.appendRow(*encoded, row, *converted)
		}
	}
	if 0 < response.size && response.size <= maxKeptSize {
		response.encoded, response.rows, response.memorySize = slices.Clone(*encoded), nil, envelope.SizeVT()+response.size
	}
	return response, nil
}

func (r *Rows) appendRow(data []byte, row rowMessage, convertedAttributes []byte) []byte {
	data = protowire.AppendVarint(protowire.AppendTag(data, r.rowsField.Number(), protowire.BytesType), uint64(row.SizeVT()+len(convertedAttributes)))
	return append(appendProtobuf(data, row), convertedAttributes...)
}

// convertAttributes overwrites buffer with the protobuf fields for the attributes of row.
func (r *Rows) convertAttributes(buffer []byte, row rowMessage, storedAttributes []byte) ([]byte, error) {
	converted, err := attributes.AppendProtobuf(buffer[:0], storedAttributes, r.attributesField, r.exactIntegersField)
	if err != nil {
		return nil, apierror.New(codes.Internal, "row with key %q: %v", row.GetKey(), err)
	}
	return converted, nil
}

// SizeVT implements transfer.Marshaler.
func (r *Rows) SizeVT() int { return r.size }

// MarshalVT implements transfer.Marshaler.
func (r *Rows) MarshalVT() ([]byte, error) {
	if r.encoded != nil {
		return r.encoded, nil
	}
	return r.appendRows(make([]byte, 0, r.size), nil)
}

// WriteProtobuf implements transfer.Encoder.
func (r *Rows) WriteProtobuf(output io.Writer) error {
	if r.encoded != nil {
		_, err := output.Write(r.encoded)
		return err
	}
	buffer := encodingBuffers.Get()
	defer encodingBuffers.Put(buffer)
	data, err := r.appendRows((*buffer)[:0], output)
	if err == nil {
		*buffer = data
		_, err = output.Write(data)
	}
	return err
}

// appendRows appends the protobuf encoding to data. If output is not nil, it moves data there whenever that is long.
func (r *Rows) appendRows(data []byte, output io.Writer) (_ []byte, err error) {
	data = appendProtobuf(data, r.envelope)
	converted := attributeBuffers.Get()
	defer attributeBuffers.Put(converted)
	for row, storedAttributes := range r.rows {
		if output != nil && len(data) >= encodingBufferSize {
			if _, err := output.Write(data); err != nil {
				return nil, err
			}
			data = data[:0]
		}
		if *converted, err = r.convertAttributes(*converted, row, storedAttributes); err != nil {
			return nil, err
		}
		data = r.appendRow(data, row, *converted)
	}
	return data, nil
}

func appendProtobuf(data []byte, message generatedMessage) []byte {
	size := message.SizeVT()
	data = slices.Grow(data, size)[:len(data)+size]
	// This fills the end of data. It can fail only in a nested message, and the callers set none.
	_, _ = message.MarshalToSizedBufferVT(data)
	return data
}

// CheckResponseSize returns an error if size exceeds the limit of a message.
func CheckResponseSize(size int) error {
	if size > limits.MaxMessageSize {
		return apierror.NewInvalid("response of at least %d bytes exceeds the limit of %d (64 MiB); request fewer keys or a lower top_k", size, limits.MaxMessageSize)
	}
	return nil
}
