package gateway

import (
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

var responseOptions = protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}

// encodeResponse returns the JSON that responseOptions would. The two responses with long lists of numbers
// bypass protojson, whose reflection costs almost as much as formatting the numbers.
func encodeResponse(response proto.Message) ([]byte, error) {
	switch typed := response.(type) {
	case *veclogv1.WriteResponse:
		return encodeWriteResponse(typed), nil
	case *veclogv1.GetResponse:
		return encodeGetResponse(typed)
	default:
		return responseOptions.Marshal(response)
	}
}

// startResponse opens an object with its position field. A token needs no escaping.
func startResponse(position string, capacity int) []byte {
	data := append(make([]byte, 0, 64+len(position)+capacity), `{"position":"`...)
	return append(append(data, position...), '"')
}

func encodeWriteResponse(response *veclogv1.WriteResponse) []byte {
	data := append(startResponse(response.Position, 40*len(response.ShardPositions)), `,"shard_positions":[`...)
	for index, entry := range response.ShardPositions {
		data = strconv.AppendUint(append(appendSeparator(data, index), `{"shard":`...), uint64(entry.Shard), 10)
		data = strconv.AppendUint(append(data, `,"position":"`...), entry.Position, 10)
		data = append(data, `"}`...)
	}
	return append(data, "]}"...)
}

func encodeGetResponse(response *veclogv1.GetResponse) (data []byte, err error) {
	data = append(startResponse(response.Position, jsonSizeFactor*response.SizeVT()), `,"rows":[`...)
	for rowIndex, row := range response.Rows {
		if data, err = jsontext.AppendQuote(append(appendSeparator(data, rowIndex), `{"key":`...), row.Key); err != nil {
			return nil, err
		}
		data = append(data, `,"vector":[`...)
		for index, component := range row.Vector {
			data = jsontext.AppendFloat(appendSeparator(data, index), float64(component), 32)
		}
		data = append(data, `],"attributes":`...)
		if data, err = responseOptions.MarshalAppend(data, row.Attributes); err != nil {
			return nil, err
		}
		data = append(data, '}')
	}
	return append(data, "]}"...), nil
}

func appendSeparator(data []byte, elementIndex int) []byte {
	if elementIndex == 0 {
		return data
	}
	return append(data, ',')
}
