package audit

import (
	"cmp"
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
	collection, id, filter := cmp.Or(request.Collection, t.collection), request.ExpectedID, request.Filter.formatExpression()
	tokens, consistency := request.Tokens, request.getConsistency()
	switch request.Operation {
	case Insert, Update, Delete, DeleteMatches:
		result, err := t.writeRows(ctx, collection, request)
		return Response{Token: result.GetPosition(), SkippedKeys: result.GetSkippedKeys(), RowCount: int(result.GetDeletedCount())}, err
	case Search, TextSearch:
		message := buildSearchMessage(request)
		message.Collection, message.ExpectedId, message.Positions, message.Consistency = collection, id, tokens, consistency
		result, err := t.stub.Search(ctx, message)
		return convertSearchResponse(result), err
	case BatchSearch:
		message := &veclogv1.BatchSearchRequest{Collection: collection, ExpectedId: id, Positions: tokens, Consistency: consistency}
		for _, search := range request.Searches {
			message.Searches = append(message.Searches, buildSearchMessage(&search))
		}
		batch, err := t.stub.BatchSearch(ctx, message)
		var response Response
		for _, result := range batch.GetResults() {
			response.Results = append(response.Results, convertSearchResponse(result))
		}
		return response, err
	case Get:
		result, err := t.stub.Get(ctx, &veclogv1.GetRequest{Collection: collection, ExpectedId: id, Keys: request.Keys, Positions: tokens, Consistency: consistency})
		return Response{Token: result.GetPosition(), Rows: convertRows(result.GetRows())}, err
	case Scan:
		result, err := t.stub.Scan(ctx, &veclogv1.ScanRequest{
			Collection: collection, ExpectedId: id, Filter: filter, Limit: new(uint32(request.Limit)), Cursor: request.Cursor, IncludeVector: true,
			Positions: tokens, Consistency: consistency,
		})
		return Response{Token: result.GetPosition(), Rows: convertRows(result.GetRows()), NextCursor: result.GetNextCursor()}, err
	case Count:
		result, err := t.stub.Count(ctx, &veclogv1.CountRequest{
			Collection: collection, ExpectedId: id, Filter: filter, Text: request.formatText(), TextOperator: request.formatTextOperator(), Positions: tokens, Consistency: consistency,
		})
		return Response{Token: result.GetPosition(), RowCount: int(result.GetRowCount())}, err
	case ResolveAlias:
		result, err := t.stub.Count(ctx, &veclogv1.CountRequest{Collection: collection, Positions: tokens})
		return Response{CollectionID: getCollectionID(result.GetPosition())}, err
	case SetAlias:
		_, err := t.stub.SetAlias(ctx, &veclogv1.SetAliasRequest{Alias: collection, Collection: request.Target})
		return Response{}, err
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

func (t *grpcTransport) writeRows(ctx context.Context, collection string, request *Request) (*veclogv1.WriteResponse, error) {
	id, condition := request.ExpectedID, request.Condition.formatExpression()
	values := request.buildInsertedAttributes()
	if request.Operation == Update {
		values = map[string]any{cmp.Or(request.SetName, versionName): request.Version}
	}
	attributes, err := structpb.NewStruct(values)
	if err != nil {
		return nil, err
	}
	switch request.Operation {
	case Insert:
		message := &veclogv1.InsertRequest{Collection: collection, ExpectedId: id, RequestId: request.RequestID, Condition: condition, MustExist: request.MustExist}
		for _, key := range request.Keys {
			message.Rows = append(message.Rows, &veclogv1.Row{Key: key, Vector: generateVector(key, request.Version), Attributes: attributes})
		}
		return t.stub.Insert(ctx, message)
	case Update:
		message := &veclogv1.UpdateRequest{Collection: collection, ExpectedId: id, RequestId: request.RequestID, Condition: condition}
		for _, key := range request.Keys {
			message.Rows = append(message.Rows, &veclogv1.RowUpdate{Key: key, Set: attributes, Remove: request.RemoveNames})
		}
		return t.stub.Update(ctx, message)
	default:
		return t.stub.Delete(ctx, &veclogv1.DeleteRequest{
			Collection: collection, ExpectedId: id, RequestId: request.RequestID, Condition: condition, Keys: request.Keys, Filter: request.Filter.formatExpression(),
		})
	}
}

func buildSearchMessage(search *Request) *veclogv1.SearchRequest {
	message := &veclogv1.SearchRequest{
		Vector: search.Vector, TopK: new(uint32(search.TopK)), Filter: search.Filter.formatExpression(), MaxDistance: search.MaxDistance,
		Exact: search.IsExact, Offset: uint32(search.Offset), PageToken: search.PageToken, GroupBy: search.GroupBy,
		Text: search.formatText(), TextOperator: search.formatTextOperator(),
	}
	if search.GroupBy != "" {
		message.GroupSize = new(uint32(search.GroupSize))
	}
	return message
}

func convertSearchResponse(result *veclogv1.SearchResponse) Response {
	response := Response{Token: result.GetPosition(), IsApproximate: !result.GetExact(), NextPageToken: result.GetNextPageToken()}
	for _, hit := range result.GetHits() {
		if hit.Score != nil {
			hit.Distance = -float32(*hit.Score)
		}
		response.Rows = append(response.Rows, Row{Key: hit.Key, Attributes: parseAttributes(hit.Attributes.AsMap()), Distance: hit.Distance})
	}
	return response
}

func (t *grpcTransport) exportShard(ctx context.Context, request *Request) (response Response, err error) {
	stream, err := t.stub.ExportShard(ctx, &veclogv1.ExportShardRequest{
		Collection: cmp.Or(request.Collection, t.collection), ExpectedId: request.ExpectedID, Shard: uint32(request.Shard),
		Positions: request.Tokens, Consistency: request.getConsistency(),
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
		rows = append(rows, Row{Key: row.Key, Attributes: parseAttributes(row.Attributes.AsMap()), VectorHash: hashVector(row.Vector)})
	}
	return rows
}

func convertIndexes(indexes []uint32) (converted []int) {
	for _, index := range indexes {
		converted = append(converted, int(index))
	}
	return converted
}
