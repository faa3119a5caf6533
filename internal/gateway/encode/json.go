package encode

import (
	"io"
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// JSONSizeFactor estimates the size of a response as JSON from its size as protobuf.
const JSONSizeFactor = 4

var responseOptions = protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}

// MarshalJSON returns the JSON that responseOptions would. A response with rows or hits needs WriteJSON instead.
func MarshalJSON(response proto.Message) ([]byte, error) {
	if written, isWrite := response.(*veclogv1.WriteResponse); isWrite && len(written.SkippedKeys) == 0 && written.DeletedCount == 0 {
		return encodeWriteResponse(written), nil
	} else if count, isCount := response.(*veclogv1.CountResponse); isCount {
		return encodeCountResponse(count)
	} else if issued, isTicket := response.(*veclogv1.GetWriteTicketResponse); isTicket {
		// Callers copy the members of this response into a write, so it has no other member.
		ticket, err := responseOptions.Marshal(issued.WriteTicket)
		return []byte(`{"write_ticket":` + string(ticket) + "}"), err
	}
	return responseOptions.Marshal(response)
}

// encodeWriteResponse avoids reflection, which costs almost as much as formatting the positions. A token needs no escaping.
func encodeWriteResponse(response *veclogv1.WriteResponse) []byte {
	data := append(make([]byte, 0, 64+len(response.Position)+40*len(response.ShardPositions)), `{"position":"`...)
	data = append(append(data, response.Position...), `","shard_positions":[`...)
	for index, entry := range response.ShardPositions {
		data = strconv.AppendUint(append(appendSeparator(data, index), `{"shard":`...), uint64(entry.Shard), 10)
		data = strconv.AppendUint(append(data, `,"position":"`...), entry.Position, 10)
		data = append(data, `"}`...)
	}
	return append(data, `],"skipped_keys":[],"deleted_count":"0"}`...)
}

// WriteJSON writes the JSON that responseOptions would, except that exact integers are bare numbers inside the
// attributes. A response above encodingBufferSize is written in pieces, and so has no Content-Length.
func WriteJSON(writer http.ResponseWriter, response RowResponse) error {
	writer.Header().Set("Content-Type", "application/json")
	output := &jsonWriter{writer: writer, data: make([]byte, 0, min(JSONSizeFactor*response.SizeVT(), 2*encodingBufferSize))}
	if err := response.writeJSON(output); err != nil {
		return err
	}
	if output.data = append(output.data, '\n'); !output.hasWritten {
		writer.Header().Set("Content-Length", strconv.Itoa(len(output.data)))
	}
	_, err := writer.Write(output.data)
	return err
}

// jsonWriter holds the part of a response that has not been written.
type jsonWriter struct {
	writer     io.Writer
	data       []byte
	hasWritten bool
}

func (w *jsonWriter) flushIfFull() (err error) {
	if len(w.data) >= encodingBufferSize {
		_, err = w.writer.Write(w.data)
		w.data, w.hasWritten = w.data[:0], true
	}
	return err
}

func (r *Rows) writeJSON(output *jsonWriter) error {
	output.data = append(append(append(output.data, `{"`...), r.rowsField.Name()...), `":[`...)
	rowCount := 0
	for row, storedAttributes := range r.rows {
		if err := output.flushIfFull(); err != nil {
			return err
		}
		data, err := appendFields(append(appendSeparator(output.data, rowCount), '{'), row.ProtoReflect(), attributesFieldName)
		if err != nil {
			return err
		}
		if data, err = attributes.AppendJSON(append(data, `,"attributes":`...), storedAttributes); err != nil {
			return err
		}
		output.data, rowCount = append(data, '}'), rowCount+1
	}
	return output.finishObject(r.envelope, r.rowsField.Name())
}

// finishObject ends the list listName, and appends the other fields of envelope.
func (w *jsonWriter) finishObject(envelope proto.Message, listName protoreflect.Name) error {
	data, err := appendFields(append(w.data, "],"...), envelope.ProtoReflect(), listName)
	w.data = append(data, '}')
	return err
}

// appendFields appends the members of a JSON object for the fields of message other than omittedName and those for gRPC only.
func appendFields(data []byte, message protoreflect.Message, omittedName protoreflect.Name) (_ []byte, err error) {
	fields, memberCount := message.Descriptor().Fields(), 0
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.Name() == omittedName || decode.IsGRPCOnly(field.Name()) {
			continue
		}
		// A hit has a vector and a score only on request, and so has a search response its profile.
		if (field.HasOptionalKeyword() || field.IsList() && (message.Descriptor().Name() == "Hit" || field.Name() == "profile")) && !message.Has(field) {
			continue
		}
		data = append(append(append(appendSeparator(data, memberCount), '"'), field.Name()...), `":`...)
		if data, err = appendValue(data, message, field); err != nil {
			return nil, err
		}
		memberCount++
	}
	return data, nil
}

// appendValue appends a list of messages, a vector or a scalar field.
func appendValue(data []byte, message protoreflect.Message, field protoreflect.FieldDescriptor) ([]byte, error) {
	switch kind := field.Kind(); {
	case field.IsList() && kind == protoreflect.MessageKind:
		return appendMessages(data, message.Get(field).List())
	case field.IsList():
		data = append(data, '[')
		for index, component := range message.Interface().(rowMessage).GetVector() {
			data = attributes.AppendJSONFloat(appendSeparator(data, index), float64(component), 32)
		}
		return append(data, ']'), nil
	case kind == protoreflect.FloatKind:
		return attributes.AppendJSONFloat(data, message.Get(field).Float(), 32), nil
	case kind == protoreflect.DoubleKind:
		return attributes.AppendJSONFloat(data, message.Get(field).Float(), 64), nil
	case kind == protoreflect.StringKind || kind == protoreflect.Uint64Kind:
		return jsontext.AppendQuote(data, message.Get(field).String())
	default:
		// This is the JSON of a bool or a 32-bit integer.
		return append(data, message.Get(field).String()...), nil
	}
}

func appendMessages(data []byte, messages protoreflect.List) (_ []byte, err error) {
	data = append(data, '[')
	for index := range messages.Len() {
		if data, err = responseOptions.MarshalAppend(appendSeparator(data, index), messages.Get(index).Message().Interface()); err != nil {
			return nil, err
		}
	}
	return append(data, ']'), nil
}

func appendSeparator(data []byte, elementIndex int) []byte {
	if elementIndex == 0 {
		return data
	}
	return append(data, ',')
}

// NewWriteResponse returns the response to a write of which every shard is acknowledged.
func NewWriteResponse(acknowledged token.Token) *veclogv1.WriteResponse {
	storage := make([]veclogv1.ShardPosition, len(acknowledged.Entries))
	shardPositions := make([]*veclogv1.ShardPosition, len(storage))
	for index, entry := range acknowledged.Entries {
		storage[index].Shard, storage[index].Position = entry.Shard, entry.Position
		shardPositions[index] = &storage[index]
	}
	return &veclogv1.WriteResponse{Position: acknowledged.Encode(), ShardPositions: shardPositions}
}
