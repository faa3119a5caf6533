package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func buildFilteredRequests(expression string) map[string]proto.Message {
	search := &veclogv1.SearchRequest{Collection: "items", Vector: []float32{0, 0}, Filter: expression}
	return map[string]proto.Message{
		"Search":      search,
		"BatchSearch": &veclogv1.BatchSearchRequest{Collection: "items", Searches: []*veclogv1.SearchRequest{search}},
		"Count":       &veclogv1.CountRequest{Collection: "items", Filter: expression},
		"Scan":        &veclogv1.ScanRequest{Collection: "items", Filter: expression},
		"Delete":      &veclogv1.DeleteRequest{Collection: "items", Filter: expression},
		"Insert":      &veclogv1.InsertRequest{Collection: "items", Rows: buildInsertRequest(1).Rows, Condition: expression},
	}
}

func TestExpiredCallCompilesNoFilter(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.insertRows(1)
	ctx, cancel := context.WithDeadline(t.Context(), time.Now())
	defer cancel()
	for method, request := range buildFilteredRequests("invalid syntax") {
		_, err := gateway.service.serveCall(t.Context(), method, request)
		require.Equal(t, codes.InvalidArgument, status.Code(err), "%s: %v", method, err)
		_, err = gateway.service.serveCall(ctx, method, request)
		require.Equal(t, codes.DeadlineExceeded, status.Code(err), "%s: %v", method, err)
	}
}
