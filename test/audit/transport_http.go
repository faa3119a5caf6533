package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// httpTransport makes one attempt of a call on one gateway, with the documented JSON field names.
type httpTransport struct {
	client              http.Client
	address, collection string
}

type jsonRow struct {
	Key        string         `json:"key"`
	Vector     []float32      `json:"vector"`
	Distance   float32        `json:"distance,omitempty"`
	Attributes map[string]any `json:"attributes"`
}

func openHTTPTransport(address, collection string) (transport, error) {
	return &httpTransport{http.Client{Transport: &http.Transport{}}, address, collection}, nil
}

func (t *httpTransport) Close() error {
	t.client.CloseIdleConnections()
	return nil
}

// buildOperationFields returns the fields that are specific to the request's operation.
func buildOperationFields(request *Request) map[string]any {
	body := map[string]any{}
	switch request.Operation {
	case Insert:
		var rows []jsonRow
		for _, key := range request.Keys {
			rows = append(rows, jsonRow{Key: key, Vector: generateVector(key, request.Version), Attributes: request.buildInsertedAttributes()})
		}
		body["rows"], body["must_exist"] = rows, request.MustExist
	case Update:
		var rows []map[string]any
		for _, key := range request.Keys {
			rows = append(rows, map[string]any{"key": key, "set": map[string]any{request.SetName: request.Version}, "remove": append([]string{}, request.RemoveNames...)})
		}
		body["rows"] = rows
	case Delete, Get:
		body["keys"] = request.Keys
	case Search:
		body["vector"], body["top_k"], body["max_distance"] = request.Vector, request.TopK, request.MaxDistance
		body["exact"], body["offset"] = request.IsExact, request.Offset
		if request.PageToken != "" {
			body["page_token"] = request.PageToken
		}
		if request.GroupBy != "" {
			body["group_by"], body["group_size"] = request.GroupBy, request.GroupSize
		}
	case BatchSearch:
		var searches []map[string]any
		for _, search := range request.Searches {
			searches = append(searches, buildOperationFields(&search))
		}
		body["searches"] = searches
	case Scan:
		body["limit"], body["cursor"], body["include_vector"] = request.Limit, request.Cursor, true
	}
	for name, value := range map[string]string{"filter": request.Filter.formatExpression(), "condition": request.Condition.formatExpression(), "expected_id": request.ExpectedID} {
		if value != "" {
			body[name] = value
		}
	}
	return body
}

func buildJSONBody(request *Request) map[string]any {
	body := buildOperationFields(request)
	if request.Operation.isWrite() || request.Operation == DeleteMatches {
		body["request_id"] = request.RequestID
	} else if request.Operation != Flush {
		body["positions"], body["consistency"] = append([]string{}, request.Tokens...), request.getConsistency()
	}
	return body
}

func (t *httpTransport) postRequest(ctx context.Context, request *Request) (statusCode int, body []byte, err error) {
	if body, err = json.Marshal(buildJSONBody(request)); err != nil {
		return 0, nil, err
	}
	operation := request.Operation
	if operation == DeleteMatches {
		operation = Delete
	}
	url := fmt.Sprintf("http://%s/v1/collections/%s/%s", t.address, cmp.Or(request.Collection, t.collection), operation)
	message, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := t.client.Do(message)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

func (t *httpTransport) sendRequest(ctx context.Context, request *Request) Response {
	statusCode, body, err := t.postRequest(ctx, request)
	if err != nil {
		return newUnknownOutcome(request, err)
	}
	switch statusCode {
	case http.StatusOK, http.StatusNotFound, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		if response := parseJSONResponse(body); (response.Failure == nil) == (statusCode == http.StatusOK) {
			return response
		}
	}
	return newProtocolFailure("HTTP status %d: %s", statusCode, body)
}

func parseJSONResponse(body []byte) Response {
	var result struct {
		*Failure
		Position      string            `json:"position"`
		Hits          []jsonRow         `json:"hits"`
		Rows          []jsonRow         `json:"rows"`
		IsExact       *bool             `json:"exact"`
		RowCount      int               `json:"row_count,string"`
		DeletedCount  int               `json:"deleted_count,string"`
		SkippedKeys   []string          `json:"skipped_keys"`
		NextCursor    string            `json:"next_cursor"`
		NextPageToken string            `json:"next_page_token"`
		Results       []json.RawMessage `json:"results"`
	}
	if err := json.Unmarshal(body, &result); err != nil {
		return newProtocolFailure("response %q: %v", body, err)
	}
	response := Response{
		Token: result.Position, RowCount: result.RowCount + result.DeletedCount, SkippedKeys: result.SkippedKeys, NextCursor: result.NextCursor,
		Failure: result.Failure, IsApproximate: result.IsExact != nil && !*result.IsExact, NextPageToken: result.NextPageToken,
	}
	for _, search := range result.Results {
		response.Results = append(response.Results, parseJSONResponse(search))
	}
	for _, row := range append(result.Hits, result.Rows...) {
		response.Rows = append(response.Rows, Row{row.Key, parseAttributes(row.Attributes), row.Distance, hashVector(row.Vector)})
	}
	return response
}
