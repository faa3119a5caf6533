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
	case Insert:
		var rows []client.Row
		for _, key := range request.Keys {
			rows = append(rows, client.Row{Key: key, Vector: generateVector(key, request.Version), Attributes: map[string]any{"version": request.Version}})
		}
		result, err := t.Insert(ctx, t.collection, rows)
		return Response{Token: result.Position}, err
	case Delete:
		result, err := t.Delete(ctx, t.collection, request.Keys)
		return Response{Token: result.Position}, err
	case Search:
		query := client.Query{Vector: request.Vector, TopK: request.TopK, Filter: request.getFilter(), MaxDistance: request.MaxDistance, Exact: request.IsExact}
		result, err := t.Search(ctx, t.collection, query, options...)
		response := Response{Token: result.Position, IsApproximate: !result.Exact}
		for _, hit := range result.Hits {
			response.Rows = append(response.Rows, Row{Key: hit.Key, Version: getVersion(hit.Attributes), Distance: hit.Distance})
		}
		return response, err
	case Get:
		result, err := t.Get(ctx, t.collection, request.Keys, options...)
		response := Response{Token: result.Position}
		for _, row := range result.Rows {
			response.Rows = append(response.Rows, Row{Key: row.Key, Version: getVersion(row.Attributes), VectorHash: hashVector(row.Vector)})
		}
		return response, err
	case Count:
		result, err := t.Count(ctx, t.collection, options...)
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
