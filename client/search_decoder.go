package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// The field numbers of BatchSearchResponse.results, SearchResponse.hits and Hit.attributes.
const resultsField, hitsField, attributesField protowire.Number = 1, 1, 3

// searchDecoder is the codec of one attempt of a search or a batch. It decodes the attributes of hits directly into maps.
// The generated decoder builds a Struct first, which is most of the client's cost if the rows have keywords.
type searchDecoder struct {
	codec.Codec
	isBatch  bool
	results  []SearchResult
	position string
}

func invokeSearch(stub veclogv1.VeclogClient, ctx context.Context, request *veclogv1.SearchRequest, _ ...grpc.CallOption) (*searchDecoder, error) {
	decoder := &searchDecoder{}
	_, err := stub.Search(ctx, request, grpc.ForceCodecV2(decoder))
	return decoder, err
}

func invokeBatchSearch(stub veclogv1.VeclogClient, ctx context.Context, request *veclogv1.BatchSearchRequest, _ ...grpc.CallOption) (*searchDecoder, error) {
	decoder := &searchDecoder{isBatch: true}
	_, err := stub.BatchSearch(ctx, request, grpc.ForceCodecV2(decoder))
	return decoder, err
}

// GetPosition returns the position token of the whole response.
func (d *searchDecoder) GetPosition() string { return d.position }

// Unmarshal implements encoding.CodecV2. It leaves the generated response empty.
func (d *searchDecoder) Unmarshal(buffers mem.BufferSlice, _ any) error {
	data := codec.JoinBuffers(buffers)
	if !d.isBatch {
		return d.decodeResult(data)
	}
	var envelope veclogv1.BatchSearchResponse
	err := splitField(data, resultsField, d.decodeResult, envelope.UnmarshalVTUnsafe)
	d.position = envelope.Position
	return err
}

// splitField passes each payload of the length-delimited field number in data to decodeField, and the runs of other fields to decodeOthers.
func splitField(data []byte, number protowire.Number, decodeField, decodeOthers func([]byte) error) error {
	for offset := 0; offset < len(data); {
		fieldNumber, wireType, size := protowire.ConsumeField(data[offset:])
		if size < 0 {
			return protowire.ParseError(size)
		} else if fieldNumber != number || wireType != protowire.BytesType {
			offset += size
			continue
		}
		_, _, tagSize := protowire.ConsumeTag(data[offset:])
		payload, _ := protowire.ConsumeBytes(data[offset+tagSize:])
		if err := decodeOthers(data[:offset]); err != nil {
			return err
		} else if err := decodeField(payload); err != nil {
			return err
		}
		data, offset = data[offset+size:], 0
	}
	return decodeOthers(data)
}

func (d *searchDecoder) decodeResult(data []byte) error {
	var envelope veclogv1.SearchResponse
	hits := []Hit{}
	err := splitField(data, hitsField, func(payload []byte) error {
		hit, err := decodeHit(payload)
		hits = append(hits, hit)
		return err
	}, envelope.UnmarshalVTUnsafe)
	result := SearchResult{Hits: hits, Position: envelope.Position, Exact: envelope.Exact, NextPageToken: envelope.NextPageToken}
	for _, call := range envelope.Profile {
		result.Profile = append(result.Profile, decodeProfile(call))
	}
	d.results, d.position = append(d.results, result), result.Position
	return err
}

func decodeHit(data []byte) (_ Hit, err error) {
	var message veclogv1.Hit
	var values map[string]any
	err = splitField(data, attributesField, func(payload []byte) (err error) {
		values, err = attributes.UnmarshalMap(payload)
		return err
	}, message.UnmarshalVTUnsafe)
	if err == nil && message.ExactIntegers != nil {
		message = veclogv1.Hit{}
		err = message.UnmarshalVTUnsafe(data)
		values = attributes.ToMap(attributes.FromMessage(&message))
	}
	return Hit{Key: message.Key, Distance: message.Distance, Score: message.Score, Attributes: values, Vector: decodeVector(&message)}, err
}

func decodeProfile(call *veclogv1.QueryNodeProfile) QueryNodeProfile {
	return QueryNodeProfile{
		Node: call.Node, ShardCount: int(call.ShardCount), Outcome: call.Outcome, StartMs: call.StartMs, DurationMs: call.DurationMs,
		Method: call.Method, QueueMs: call.QueueMs, CPUMs: call.CpuMs, ListCount: call.ListCount, EntryCount: call.EntryCount, VectorCount: call.VectorCount,
	}
}
