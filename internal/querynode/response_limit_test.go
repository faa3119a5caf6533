package querynode

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func (f *fixture) startServer() *grpc.ClientConn {
	server := grpc.NewServer(append(rpc.ServerOptions(), grpc.WaitForHandlers(true))...)
	f.node.registerService(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(), rpc.DialOptions()...)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestLargeReadsWaitForTheResponseLimit(t *testing.T) {
	// Large responses have 32 MiB of this memory limit.
	const memoryLimit, largeResponseSize, smallResponseSize = 1 << 30, 20 << 20, 1 << 20
	f := newFixture(t)
	f.memoryLimit = memoryLimit
	f.startNode()
	client := querypb.NewQueryClient(f.startServer())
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

// startSmallNode seals the first half of rowCount rows of each shard. Their vectors take 1 KiB each, of which a response copies 512.
func startSmallNode(t *testing.T, rowCount int) (f *fixture, keys []string) {
	f = newFixture(t)
	f.memoryLimit, f.config.ScrubInterval = 64<<20, time.Hour
	f.startNode()
	for shardIndex := range uint32(testShardCount) {
		for index := range rowCount {
			encoded, err := attributes.EncodeMap(map[string]any{"index": index, "group": index / 2})
			require.NoError(t, err)
			keys = append(keys, makeKey(shardIndex, index))
			f.appendRow(record.Row{Key: []byte(keys[len(keys)-1]), Vector: vector.AsBytes(makeVector(float32(index))), Attributes: encoded})
			if index == rowCount/2 {
				f.sealShard(shardIndex)
			}
		}
		f.waitForHandoff(shardIndex)
	}
	return f, keys
}

func TestResponseWithDeferredRowsEqualsACopiedOne(t *testing.T) {
	f, keys := startSmallNode(t, 400)
	client, selection := querypb.NewQueryClient(f.startServer()), f.selectHeads(testTimeout)
	get := &querypb.GetRequest{Selection: selection, Keys: append(keys, "absent")}
	expectedRows, err := f.node.Get(t.Context(), get)
	require.NoError(t, err)
	require.Greater(t, expectedRows.SizeVT(), f.node.memory.getMaxCopiedSize())
	actualRows, err := client.Get(t.Context(), get)
	require.NoError(t, err)
	expectedRows.Coverage.LagMs = actualRows.Coverage.LagMs
	require.True(t, expectedRows.EqualVT(actualRows))

	for _, search := range []*querypb.SearchRequest{
		{}, {IsBackground: true}, {GroupBy: "group", GroupSize: 3, OutputAttributes: []string{"index"}},
	} {
		search.Selection, search.Vector, search.TopK, search.IncludeVector = selection, makeVector(0), 700, true
		expected, err := f.node.Search(t.Context(), search)
		require.NoError(t, err)
		require.Greater(t, expected.SizeVT(), f.node.memory.getMaxCopiedSize())
		actual, err := client.Search(t.Context(), search)
		require.NoError(t, err)
		require.Equal(t, expected.Cost.VectorCount, actual.Cost.GetVectorCount())
		expected.QueueWaitNs, expected.Cost, expected.Coverage.LagMs = actual.QueueWaitNs, actual.Cost, actual.Coverage.LagMs
		require.True(t, expected.EqualVT(actual), search.GroupBy)
	}
}

func TestDeferredRowsOutlastAHandoffAndAreVerifiedWhenSent(t *testing.T) {
	f, keys := startSmallNode(t, 20)
	request := &querypb.GetRequest{Selection: f.selectHeads(testTimeout), Keys: keys}
	expected, err := f.node.Get(t.Context(), request)
	require.NoError(t, err)
	deferred := &deferredRows{groups: map[any][]rowGroup{}}
	defer deferred.releaseViews()
	header, err := f.node.Get(context.WithValue(t.Context(), deferredRowsKey{}, deferred), request)
	require.NoError(t, err)
	require.Empty(t, header.Rows)
	response, path := deferred.completeResponse(header).(deferredResponse), f.listCacheFiles()[0]
	f.insertRow(keys[0], 100)
	f.sealShard(0)
	f.waitForHandoff(0)

	encoded, err := response.MarshalVT()
	require.NoError(t, err)
	require.Len(t, encoded, response.SizeVT())
	actual := new(querypb.GetResponse)
	require.NoError(t, actual.UnmarshalVT(encoded))
	actual.Coverage = expected.Coverage
	require.True(t, expected.EqualVT(actual))

	// The open file stays the mapped one after the shard has reloaded.
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{1}, int64(bytes.Index(content, vector.AsBytes(makeVector(3)))))
	require.NoError(t, err)
	require.Equal(t, codes.Unavailable, status.Code(response.WriteProtobuf(io.Discard)))
	require.NoError(t, file.Truncate(0))
	require.Equal(t, codes.Unavailable, status.Code(response.WriteProtobuf(io.Discard)))
}
