package logclient

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

var testCollection = &metapb.Collection{Id: 7, Dimension: 1, ShardCount: 2, LogGroupCount: 2}

// fakeLog exposes a log node's streams as channels, so that a test scripts every message.
type fakeLog struct {
	logpb.UnimplementedLogServer
	announcements      chan *logpb.WatchLeadersResponse
	appendRequests     chan *logpb.AppendRequest
	appendResponses    chan *logpb.AppendResponse
	subscribeRequests  chan *logpb.SubscribeRequest
	subscribeResponses chan *logpb.SubscribeResponse
	headsRequests      chan *logpb.ReadHeadsRequest
	headsResponses     chan *logpb.ReadHeadsResponse
}

// sendResponses breaks the stream when it receives nil.
func sendResponses[Response any](ctx context.Context, responses <-chan *Response, send func(*Response) error) error {
	for {
		select {
		case response := <-responses:
			if response == nil {
				return io.ErrUnexpectedEOF
			}
			if err := send(response); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func relayStream[Request, Response any](stream grpc.BidiStreamingServer[Request, Response], requests chan<- *Request, responses <-chan *Response) error {
	go func() {
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			requests <- request
		}
	}()
	return sendResponses(stream.Context(), responses, stream.Send)
}

func (f *fakeLog) WatchLeaders(_ *logpb.WatchLeadersRequest, stream logpb.Log_WatchLeadersServer) error {
	return sendResponses(stream.Context(), f.announcements, stream.Send)
}

func (f *fakeLog) Append(stream logpb.Log_AppendServer) error {
	return relayStream(stream, f.appendRequests, f.appendResponses)
}

func (f *fakeLog) Subscribe(stream logpb.Log_SubscribeServer) error {
	return relayStream(stream, f.subscribeRequests, f.subscribeResponses)
}

func (f *fakeLog) ReadHeads(request *logpb.ReadHeadsRequest, stream logpb.Log_ReadHeadsServer) error {
	f.headsRequests <- request
	return sendResponses(stream.Context(), f.headsResponses, stream.Send)
}

func (f *fakeLog) ReadClock(context.Context, *logpb.ReadClockRequest) (*logpb.ClockReading, error) {
	return &logpb.ClockReading{ClockId: 1}, nil
}

func (f *fakeLog) announceLeadership(group uint32, term uint64) {
	f.announcements <- &logpb.WatchLeadersResponse{Leaderships: []*logpb.Leadership{{CollectionId: testCollection.Id, Group: group, Term: term}}}
}

func startFakeLog(t *testing.T) (*fakeLog, *metapb.Node) {
	const capacity = 16
	log := &fakeLog{
		announcements:      make(chan *logpb.WatchLeadersResponse, capacity),
		appendRequests:     make(chan *logpb.AppendRequest, capacity),
		appendResponses:    make(chan *logpb.AppendResponse, capacity),
		subscribeRequests:  make(chan *logpb.SubscribeRequest, capacity),
		subscribeResponses: make(chan *logpb.SubscribeResponse, capacity),
		headsRequests:      make(chan *logpb.ReadHeadsRequest, capacity),
		headsResponses:     make(chan *logpb.ReadHeadsResponse, capacity),
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(rpc.ServerOptions()...)
	logpb.RegisterLogServer(server, log)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return log, &metapb.Node{Role: "log", Address: listener.Addr().String()}
}

// startClient returns a client of two fake log nodes.
func startClient(t *testing.T) (client *Client, first, second *fakeLog) {
	state := &metastore.CatalogState{Nodes: map[string]*metapb.Node{}}
	first, state.Nodes["first"] = startFakeLog(t)
	second, state.Nodes["second"] = startFakeLog(t)
	pool := rpc.NewPool()
	t.Cleanup(pool.Close)
	client = newClient(dependencies{
		getCatalogState: func() *metastore.CatalogState { return state },
		connect: func(name string) (*grpc.ClientConn, error) {
			return pool.Get(rpc.Identity{NodeName: name}, state.Nodes[name].Address)
		},
		connectThroughRelay: func(_, _ string) (*grpc.ClientConn, error) { return nil, errors.ErrUnsupported },
	})
	t.Cleanup(client.Close)
	return client, first, second
}

func receiveValue[T any](t *testing.T, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(time.Minute):
		t.Fatal("timeout waiting for a value")
		panic("unreachable")
	}
}
