package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
)

// httpTransport makes one attempt of a call on one gateway, with the documented JSON field names.
type httpTransport struct {
	client        http.Client
	collectionURL string
}

type jsonRow struct {
	Key        string         `json:"key"`
	Vector     []float32      `json:"vector"`
	Distance   float32        `json:"distance,omitempty"`
	Attributes map[string]any `json:"attributes"`
}

func openHTTPTransport(address, collection string) (transport, error) {
	return &httpTransport{http.Client{Transport: &http.Transport{}}, "http://" + address + "/v1/collections/" + collection}, nil
}

func (t *httpTransport) Close() error {
	t.client.CloseIdleConnections()
	return nil
}

func buildJSONBody(request *Request) map[string]any {
	body := map[string]any{}
	switch request.Operation {
	case Insert:
		var rows []jsonRow
		for _, key := range request.Keys {
			rows = append(rows, jsonRow{Key: key, Vector: generateVector(key, request.Version), Attributes: map[string]any{"version": request.Version}})
		}
		body["rows"] = rows
	case Delete, Get:
		body["keys"] = request.Keys
	case Search:
		body["vector"], body["top_k"], body["exact"] = request.Vector, request.TopK, request.IsExact
		body["filter"], body["max_distance"] = request.getFilter(), request.MaxDistance
	}
	if request.Operation.isWrite() {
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
	message, err := http.NewRequestWithContext(ctx, http.MethodPost, t.collectionURL+"/"+string(request.Operation), bytes.NewReader(body))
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
	case http.StatusOK, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		if response := parseJSONResponse(body); (response.Failure == nil) == (statusCode == http.StatusOK) {
			return response
		}
	}
	return newProtocolFailure("HTTP status %d: %s", statusCode, body)
}

func parseJSONResponse(body []byte) Response {
	var result struct {
		*Failure
		Position string    `json:"position"`
		Hits     []jsonRow `json:"hits"`
		Rows     []jsonRow `json:"rows"`
		IsExact  *bool     `json:"exact"`
		RowCount int       `json:"row_count,string"`
	}
	if err := json.Unmarshal(body, &result); err != nil {
		return newProtocolFailure("response %q: %v", body, err)
	}
	response := Response{Token: result.Position, RowCount: result.RowCount, Failure: result.Failure, IsApproximate: result.IsExact != nil && !*result.IsExact}
	for _, row := range append(result.Hits, result.Rows...) {
		response.Rows = append(response.Rows, Row{row.Key, getVersion(row.Attributes), row.Distance, hashVector(row.Vector)})
	}
	return response
}
