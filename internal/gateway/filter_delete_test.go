package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// controlWriteLog acknowledges every control write, so that the injected faults affect only rows.
type controlWriteLog struct{ backend.Log }

func (l controlWriteLog) Append(ctx context.Context, schema *metapb.Collection, writes []logclient.Write) []logclient.AppendResult {
	if len(writes) > 0 && writes[0].Kind != record.RowWrite {
		return make([]logclient.AppendResult, len(writes))
	}
	return l.Log.Append(ctx, schema, writes)
}

// A read with the call's position must not return a match that the call left to a concurrent delete, such as its own earlier attempt.
func TestDeleteByFilterCoversTheWritesThatItsScanSaw(t *testing.T) {
	g := startGateway(t, 1<<30)
	g.insertRows(1)
	var concurrent *veclogv1.WriteResponse
	deleteRow := sync.OnceFunc(func() {
		var err error
		concurrent, err = g.client.Delete(t.Context(), &veclogv1.DeleteRequest{Collection: "items", Keys: []string{"key-000"}})
		assert.NoError(t, err)
	})
	g.setFaults(fakeFaults{interceptCall: func(context.Context, string, any) error {
		deleteRow()
		return nil
	}})
	response, err := g.client.Delete(t.Context(), &veclogv1.DeleteRequest{Collection: "items", Filter: "true", RequestId: "a"})
	require.NoError(t, err)
	deleteRow()
	require.Equal(t, concurrent.Position, response.Position)
	require.Empty(t, response.ShardPositions)
	require.Zero(t, response.DeletedCount)
}

// RESOURCE_EXHAUSTED and INVALID_ARGUMENT without row lists mean that nothing was written.
func TestFailedDeleteByFilterDoesNotDenyItsDeletes(t *testing.T) {
	for name, test := range map[string]struct {
		appendErr     logclient.AppendError
		isScanInvalid bool
		expectedCode  codes.Code
	}{
		"refusal":                          {logclient.AppendError{Code: logpb.Code_CODE_OVERLOADED}, false, codes.ResourceExhausted},
		"refusal after an unknown outcome": {logclient.AppendError{Code: logpb.Code_CODE_OVERLOADED, MayCommit: true}, false, codes.Unavailable},
		"invalid filter":                   {logclient.AppendError{Code: logpb.Code_CODE_NOT_LEADER}, true, codes.InvalidArgument},
		"invalid filter during a commit":   {logclient.AppendError{Code: logpb.Code_CODE_UNKNOWN_OUTCOME, MayCommit: true}, true, codes.FailedPrecondition},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGateway(t, 1<<30)
			g.service.Log = controlWriteLog{g.fakeCluster}
			g.insertRows(1)
			collectionName, matchShard := "items", shard.RouteKey("key-000", testShardCount)
			if !test.isScanInvalid {
				// With several shards, the cancellation could fail another shard's scan first.
				collectionName, matchShard = "single", 0
				_, err := g.CreateCollection(t.Context(), &metapb.Collection{Name: collectionName, Dimension: 2, ShardCount: 1}, nil)
				require.NoError(t, err)
				g.postJSON("/single/insert", `{"rows": [{"key": "key-000", "vector": [1, 0]}]}`, http.StatusOK)
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			appended := make(chan struct{})
			faults := fakeFaults{
				appendErrors: map[uint32]*logclient.AppendError{matchShard: &test.appendErr},
				beforeAppend: func(string) { cancel() },
				listMatches: func(shardIndex uint32) []*querypb.Row {
					return map[uint32][]*querypb.Row{matchShard: {{Key: "key-000"}}}[shardIndex]
				},
			}
			if test.isScanInvalid {
				reportAppend := sync.OnceFunc(func() { close(appended) })
				faults.beforeAppend = func(string) { reportAppend() }
				faults.interceptCall = func(_ context.Context, _ string, request any) error {
					if scan, isScan := request.(*querypb.ScanRequest); isScan && slices.Contains(scan.Selection.Shards, (matchShard+testShardCount/2)%testShardCount) {
						<-appended
						return status.Error(codes.InvalidArgument, "filter: the cost limit is exceeded")
					}
					return nil
				}
			}
			g.setFaults(faults)
			_, err := g.service.serveCall(ctx, "Delete", &veclogv1.DeleteRequest{Collection: collectionName, Filter: "true", RequestId: "a"})
			require.Equal(t, test.expectedCode, status.Code(err), "%v", err)
		})
	}
}
