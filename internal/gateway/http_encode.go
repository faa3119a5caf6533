package gateway

import (
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/attributes"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

var responseOptions = protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}

// encodeResponse returns the JSON that responseOptions would, except that exact integers are bare numbers
// inside the attributes. Every response that holds rows or hits must therefore be in the second case.
func encodeResponse(response proto.Message) ([]byte, error) {
	switch typed := response.(type) {
	case *veclogv1.WriteResponse:
		return encodeWriteResponse(typed), nil
	case *veclogv1.GetResponse, *veclogv1.SearchResponse:
		return appendMessage(make([]byte, 0, jsonSizeFactor*typed.(sizedMessage).SizeVT()), response.ProtoReflect())
	default:
		return responseOptions.Marshal(response)
	}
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
	return append(data, "]}"...)
}

func appendMessage(data []byte, message protoreflect.Message) (_ []byte, err error) {
	data = append(data, '{')
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if field.Name() == decode.ExactIntegersFieldName {
			continue
		}
		data = append(append(append(appendSeparator(data, index), '"'), field.Name()...), `":`...)
		if data, err = appendField(data, message, field); err != nil {
			return nil, err
		}
	}
	return append(data, '}'), nil
}

func appendField(data []byte, message protoreflect.Message, field protoreflect.FieldDescriptor) (_ []byte, err error) {
	switch {
	case field.Name() == "attributes":
		return attributes.AppendJSON(data, attributes.FromMessage(message.Interface().(attributes.Message)))
	case !field.IsList():
		return appendSingular(data, field, message.Get(field))
	case field.Name() == "vector":
		data = append(data, '[')
		for index, component := range message.Interface().(interface{ GetVector() []float32 }).GetVector() {
			data = attributes.AppendJSONFloat(appendSeparator(data, index), float64(component), 32)
		}
	default:
		data = append(data, '[')
		list := message.Get(field).List()
		for index := range list.Len() {
			if data, err = appendSingular(appendSeparator(data, index), field, list.Get(index)); err != nil {
				return nil, err
			}
		}
	}
	return append(data, ']'), nil
}

func appendSingular(data []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) ([]byte, error) {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return appendMessage(data, value.Message())
	case protoreflect.FloatKind:
		return attributes.AppendJSONFloat(data, value.Float(), 32), nil
	case protoreflect.StringKind, protoreflect.Uint64Kind:
		return jsontext.AppendQuote(data, value.String())
	default:
		// This is the JSON of a bool or a 32-bit integer.
		return append(data, value.String()...), nil
	}
}

func appendSeparator(data []byte, elementIndex int) []byte {
	if elementIndex == 0 {
		return data
	}
	return append(data, ',')
}
