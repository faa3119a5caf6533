package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// grpcTransport makes one attempt of a call on one gateway, with the generated stubs.
type grpcTransport struct {
	*grpc.ClientConn
	stub       veclogv1.VeclogClient
	collection string
}

func openGRPCTransport(address, collection string) (transport, error) {
	reconnection := backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1, MaxDelay: 20 * time.Millisecond}
	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnection, MinConnectTimeout: 5 * time.Second}))
	return &grpcTransport{connection, veclogv1.NewVeclogClient(connection), collection}, err
}

func (t *grpcTransport) sendRequest(ctx context.Context, request *Request) Response {
	response, err := t.callMethod(ctx, request)
	if err == nil {
		return response
	}
	for _, detail := range status.Convert(err).Details() {
		if detail, ok := detail.(*veclogv1.ErrorDetail); ok {
			return Response{Token: detail.Position, Failure: &Failure{
				err.Error(), detail.Retryable, convertIndexes(detail.RefusedRows), convertIndexes(detail.UnknownRows),
			}}
		}
	}
	response = newUnknownOutcome(request, err)
	code := status.Code(err)
	response.Failure.IsRetryable = code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled
	return response
}

func (t *grpcTransport) callMethod(ctx context.Context, request *Request) (Response, error) {
	tokens, consistency := request.Tokens, request.getConsistency()
	switch request.Operation {
	case Insert:
		attributes := &structpb.Struct{Fields: map[string]*structpb.Value{"version": structpb.NewNumberValue(float64(request.Version))}}
		message := &veclogv1.InsertRequest{Collection: t.collection, RequestId: request.RequestID}
		for _, key := range request.Keys {
			message.Rows = append(message.Rows, &veclogv1.Row{Key: key, Vector: generateVector(key, request.Version), Attributes: attributes})
		}
		result, err := t.stub.Insert(ctx, message)
		return Response{Token: result.GetPosition()}, err
	case Delete:
		result, err := t.stub.Delete(ctx, &veclogv1.DeleteRequest{Collection: t.collection, Keys: request.Keys, RequestId: request.RequestID})
		return Response{Token: result.GetPosition()}, err
	case Search:
		result, err := t.stub.Search(ctx, &veclogv1.SearchRequest{
			Collection: t.collection, Vector: request.Vector, TopK: new(uint32(request.TopK)), Filter: request.getFilter(),
			MaxDistance: request.MaxDistance, Exact: request.IsExact, Positions: tokens, Consistency: consistency,
		})
		response := Response{Token: result.GetPosition(), IsApproximate: !result.GetExact()}
		for _, hit := range result.GetHits() {
			response.Rows = append(response.Rows, Row{Key: hit.Key, Version: getVersion(hit.Attributes.AsMap()), Distance: hit.Distance})
		}
		return response, err
	case Get:
		result, err := t.stub.Get(ctx, &veclogv1.GetRequest{Collection: t.collection, Keys: request.Keys, Positions: tokens, Consistency: consistency})
		return Response{Token: result.GetPosition(), Rows: convertRows(result.GetRows())}, err
	case Count:
		result, err := t.stub.Count(ctx, &veclogv1.CountRequest{Collection: t.collection, Positions: tokens, Consistency: consistency})
		return Response{Token: result.GetPosition(), RowCount: int(result.GetRowCount())}, err
	case Flush:
		result, err := t.stub.Flush(ctx, &veclogv1.FlushRequest{Collection: t.collection})
		return Response{Token: result.GetPosition()}, err
	case ListShards:
		result, err := t.stub.ListShards(ctx, &veclogv1.ListShardsRequest{Collection: t.collection})
		var response Response
		for _, shard := range result.GetShards() {
			response.Checkpoints = append(response.Checkpoints, shard.Checkpoint)
		}
		return response, err
	case Export:
		return t.exportShard(ctx, request)
	default:
		return Response{}, fmt.Errorf("operation %q has no gRPC method", request.Operation)
	}
}

func (t *grpcTransport) exportShard(ctx context.Context, request *Request) (response Response, err error) {
	stream, err := t.stub.ExportShard(ctx, &veclogv1.ExportShardRequest{
		Collection: t.collection, Shard: uint32(request.Shard), Positions: request.Tokens, Consistency: request.getConsistency(),
	})
	for err == nil {
		var message *veclogv1.ExportShardResponse
		if message, err = stream.Recv(); errors.Is(err, io.EOF) {
			return response, nil
		}
		response.Token += message.GetPosition()
		response.Rows = append(response.Rows, convertRows(message.GetRows())...)
	}
	return response, err
}

func convertRows(messages []*veclogv1.Row) (rows []Row) {
	for _, row := range messages {
		rows = append(rows, Row{Key: row.Key, Version: getVersion(row.Attributes.AsMap()), VectorHash: hashVector(row.Vector)})
	}
	return rows
}

func convertIndexes(indexes []uint32) (converted []int) {
	for _, index := range indexes {
		converted = append(converted, int(index))
	}
	return converted
}
