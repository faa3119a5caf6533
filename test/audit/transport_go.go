package audit

import (
	"context"
	"errors"
	"fmt"

	"github.com/gunnarsen-visual/veclog/client"
)

// goTransport calls the cluster through the Go client with its default retries and session tokens.
type goTransport struct {
	*client.Client
	collection string
}

func openGoTransport(addresses []string, collection string) (*goTransport, error) {
	library, err := client.New(client.Config{Addresses: addresses})
	return &goTransport{library, collection}, err
}

func (t *goTransport) Close() error {
	err := t.Client.Close()
	if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) || errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: %w", errUnconfirmedClose, err)
	}
	return err
}

func (t *goTransport) sendRequest(ctx context.Context, request *Request) Response {
	response, err := t.callMethod(ctx, request)
	if err == nil {
		return response
	}
	failure, ok := errors.AsType[*client.Error](err)
	if !ok {
		return newProtocolFailure("error has type %T: %v", err, err)
	}
	return Response{Token: failure.Position, Failure: &Failure{err.Error(), failure.Retryable, failure.RefusedRows, failure.UnknownRows}}
}

func (t *goTransport) callMethod(ctx context.Context, request *Request) (Response, error) {
	options := []client.ReadOption{client.WithPositions(request.Tokens...)}
	if request.IsStrong {
		options = append(options, client.WithStrongConsistency())
	}
	switch request.Operation {
	case Insert, Update, Delete:
		result, err := t.writeRows(ctx, request)
		return Response{Token: result.Position, SkippedKeys: result.SkippedKeys}, err
	case Search, TextSearch:
		result, err := t.Search(ctx, t.collection, buildQuery(request), options...)
		return convertSearchResult(result), err
	case BatchSearch:
		var queries []client.Query
		for _, search := range request.Searches {
			queries = append(queries, buildQuery(&search))
		}
		results, err := t.BatchSearch(ctx, t.collection, queries, options...)
		var response Response
		for _, result := range results {
			response.Results = append(response.Results, convertSearchResult(result))
		}
		return response, err
	case Get:
		result, err := t.Get(ctx, t.collection, request.Keys, options...)
		return Response{Token: result.Position, Rows: convertClientRows(result.Rows)}, err
	case Scan:
		query := client.ScanQuery{Filter: request.Filter.formatExpression(), Limit: request.Limit, Cursor: request.Cursor, IncludeVector: true}
		result, err := t.Scan(ctx, t.collection, query, options...)
		return Response{Token: result.Position, Rows: convertClientRows(result.Rows), NextCursor: result.NextCursor}, err
	case Count:
		query := client.CountQuery{Filter: request.Filter.formatExpression(), Text: request.formatText(), TextOperator: request.formatTextOperator()}
		result, err := t.CountByQuery(ctx, t.collection, query, options...)
		return Response{Token: result.Position, RowCount: int(result.RowCount)}, err
	case Flush:
		token, err := t.Flush(ctx, t.collection)
		return Response{Token: token}, err
	case CreateIndex:
		_, err := t.CreateIndex(ctx, t.collection, client.IndexOptions{})
		return Response{}, err
	case DropIndex:
		return Response{}, t.DropIndex(ctx, t.collection)
	default:
		return Response{}, fmt.Errorf("operation %q is not recorded through the Go client", request.Operation)
	}
}

func (t *goTransport) writeRows(ctx context.Context, request *Request) (client.WriteResult, error) {
	var options []client.WriteOption
	if request.Condition.isSet() {
		options = append(options, client.WithCondition(request.Condition.formatExpression()))
	}
	if request.MustExist {
		options = append(options, client.WithMustExist())
	}
	switch request.Operation {
	case Insert:
		var rows []client.Row
		for _, key := range request.Keys {
			rows = append(rows, client.Row{Key: key, Vector: generateVector(key, request.Version), Attributes: request.buildInsertedAttributes()})
		}
		return t.Insert(ctx, t.collection, rows, options...)
	case Update:
		var rows []client.RowUpdate
		for _, key := range request.Keys {
			rows = append(rows, client.RowUpdate{Key: key, Set: map[string]any{request.SetName: request.Version}, Remove: request.RemoveNames})
		}
		return t.Update(ctx, t.collection, rows, options...)
	default:
		return t.Delete(ctx, t.collection, request.Keys, options...)
	}
}

func buildQuery(search *Request) client.Query {
	return client.Query{
		Vector: search.Vector, TopK: search.TopK, Filter: search.Filter.formatExpression(), MaxDistance: search.MaxDistance, Exact: search.IsExact,
		Offset: search.Offset, PageToken: search.PageToken, GroupBy: search.GroupBy, GroupSize: search.GroupSize,
		Text: search.formatText(), TextOperator: search.formatTextOperator(),
	}
}

func convertSearchResult(result client.SearchResult) Response {
	response := Response{Token: result.Position, IsApproximate: !result.Exact, NextPageToken: result.NextPageToken}
	for _, hit := range result.Hits {
		if hit.Score != nil {
			hit.Distance = -float32(*hit.Score)
		}
		response.Rows = append(response.Rows, Row{Key: hit.Key, Attributes: parseAttributes(hit.Attributes), Distance: hit.Distance})
	}
	return response
}

func convertClientRows(rows []client.Row) (converted []Row) {
	for _, row := range rows {
		converted = append(converted, Row{Key: row.Key, Attributes: parseAttributes(row.Attributes), VectorHash: hashVector(row.Vector)})
	}
	return converted
}
