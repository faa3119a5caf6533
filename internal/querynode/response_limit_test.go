package querynode

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestLargeReadsWaitForTheResponseLimit(t *testing.T) {
	// Large responses have 32 MiB of this memory limit.
	const memoryLimit, largeResponseSize, smallResponseSize = 1 << 30, 20 << 20, 1 << 20
	f := newFixture(t)
	f.memoryLimit = memoryLimit
	f.startNode()
	server := grpc.NewServer(rpc.ServerOptions()...)
	f.node.registerService(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient(listener.Addr().String(), rpc.DialOptions()...)
	require.NoError(t, err)
	defer connection.Close()
	client := querypb.NewQueryClient(connection)
	readRows := func(timeout time.Duration, responseSize uint32, method string) (err error) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		selection := f.selectHeads(testTimeout)
		if selection.ReservedResponseSize = responseSize; method == "Get" {
			_, err = client.Get(ctx, &querypb.GetRequest{Selection: selection})
		} else {
			_, err = client.Search(ctx, &querypb.SearchRequest{Selection: selection, Vector: makeVector(0), TopK: 1})
		}
		return err
	}

	for _, method := range []string{"Get", "Search"} {
		release, err := f.node.responses.Reserve(largeResponseSize)
		require.NoError(t, err)
		_, err = f.node.responses.Reserve(largeResponseSize)
		require.Equal(t, codes.ResourceExhausted, status.Code(err))
		require.NoError(t, readRows(testTimeout, smallResponseSize, method))
		require.Equal(t, codes.DeadlineExceeded, status.Code(readRows(200*time.Millisecond, largeResponseSize, method)), method)
		release()
		for range 2 {
			require.NoError(t, readRows(testTimeout, largeResponseSize, method))
		}
	}
	require.Zero(t, f.node.pendingReadCount.Load())
}
