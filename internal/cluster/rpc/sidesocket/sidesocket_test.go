package sidesocket

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

const testMaxMessageSize = 16 << 20

// echoServer returns the records of each request. It fails a call whose request has a collection ID.
type echoServer struct {
	logpb.UnimplementedLogServer
	// ended receives the result of each call.
	ended chan error
}

func (s *echoServer) Append(call logpb.Log_AppendServer) (err error) {
	defer func() { s.ended <- err }()
	for {
		request, err := call.Recv()
		if err != nil {
			return err
		}
		if request.CollectionId != 0 {
			return status.Error(codes.FailedPrecondition, "refused by the handler")
		}
		response := &codec.PayloadMessage{Header: &logpb.AppendRequest{}, Field: codec.FindFieldNumber(request, "records"), Payloads: request.Records}
		if err := call.SendMsg(response); err != nil {
			return err
		}
	}
}

// wrappedConnection hides the type of a TCP socket, as TLS does.
type wrappedConnection struct{ net.Conn }

type wrappingListener struct{ net.Listener }

func (l wrappingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return wrappedConnection{connection}, err
}

type fixture struct {
	echo    *echoServer
	server  *grpc.Server
	client  Client
	address string
	// sockets receives the client's end of each side socket.
	sockets chan net.Conn
}

func newFixture(t *testing.T, isWrapped bool) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &fixture{echo: &echoServer{ended: make(chan error, 8)}, address: listener.Addr().String(), sockets: make(chan net.Conn, 8)}
	if isWrapped {
		listener = wrappingListener{listener}
	}
	sockets := NewServer(insecure.NewCredentials(), testMaxMessageSize)
	// gRPC itself can carry only an empty message, so a larger one proves that it took the side socket.
	f.server = grpc.NewServer(grpc.Creds(sockets), grpc.StreamInterceptor(sockets.InterceptStream), grpc.ForceServerCodecV2(codec.Codec{}), grpc.MaxRecvMsgSize(0))
	logpb.RegisterLogServer(f.server, f.echo)
	go f.server.Serve(listener) //nolint:errcheck // It ends with Stop.
	t.Cleanup(f.server.Stop)
	connection, err := grpc.NewClient(f.address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{})))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	f.client = Client{connection, func(ctx context.Context) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", f.address)
		if f.sockets <- socket; isWrapped {
			socket = wrappedConnection{socket}
		}
		return socket, err
	}, testMaxMessageSize, new(Fallback)}
	return f
}

// startCall returns once the handler runs.
func startCall(ctx context.Context, t *testing.T, connection grpc.ClientConnInterface) logpb.Log_AppendClient {
	call, err := logpb.NewLogClient(connection).Append(ctx)
	require.NoError(t, err)
	require.NoError(t, call.Send(&logpb.AppendRequest{}))
	require.NoError(t, call.RecvMsg(&logpb.AppendRequest{}))
	return call
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	for _, isWrapped := range []bool{false, true} {
		call := startCall(t.Context(), t, newFixture(t, isWrapped).client)
		// The last message has more parts than one writev call takes.
		messages := [][][]byte{{[]byte("a")}, nil, {bytes.Repeat([]byte("bc"), 4<<20), []byte("d")}, nil}
		for index := range 2000 {
			messages[3] = append(messages[3], bytes.Repeat([]byte{byte(index)}, 2000))
		}
		go func() {
			for _, records := range messages {
				_ = call.Send(&logpb.AppendRequest{Records: records}) // RecvMsg reports a failure.
			}
		}()
		for _, expected := range messages {
			var response logpb.AppendRequest
			received := codec.Borrowed{Message: &response}
			require.NoError(t, call.RecvMsg(&received))
			require.Equal(t, expected, response.Records)
			received.Release()
		}
	}
}

func TestCallWithoutASideSocketIsServed(t *testing.T) {
	for _, isWrapped := range []bool{false, true} {
		startCall(t.Context(), t, newFixture(t, isWrapped).client.ClientConnInterface)
	}
}

func TestCallAndSocketEndTogether(t *testing.T) {
	for name, end := range map[string]func(*fixture, logpb.Log_AppendClient, context.CancelFunc){
		"canceled call":  func(_ *fixture, _ logpb.Log_AppendClient, cancel context.CancelFunc) { cancel() },
		"stopped server": func(f *fixture, _ logpb.Log_AppendClient, _ context.CancelFunc) { f.server.Stop() },
		"broken socket":  func(f *fixture, _ logpb.Log_AppendClient, _ context.CancelFunc) { (<-f.sockets).Close() },
		"closed connection": func(f *fixture, _ logpb.Log_AppendClient, _ context.CancelFunc) {
			f.client.ClientConnInterface.(io.Closer).Close()
		},
		"failed handler": func(_ *fixture, call logpb.Log_AppendClient, _ context.CancelFunc) {
			_ = call.Send(&logpb.AppendRequest{CollectionId: 1})
		},
		"oversized message": func(_ *fixture, call logpb.Log_AppendClient, _ context.CancelFunc) {
			_ = call.Send(&logpb.AppendRequest{Records: [][]byte{make([]byte, testMaxMessageSize)}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, false)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			call := startCall(ctx, t, f.client)
			end(f, call, cancel)
			_, err := call.Recv()
			require.Contains(t, []codes.Code{codes.Canceled, codes.Unavailable, codes.FailedPrecondition}, status.Code(err), err)
			require.Error(t, <-f.echo.ended)
			require.Error(t, call.Send(&logpb.AppendRequest{}))
		})
	}
}

// A stale DNS record can send the socket to another server than the call.
func TestSocketAndCallAtDifferentServersExpire(t *testing.T) {
	client, other := newFixture(t, false).client, newFixture(t, false)
	client.Dial = other.client.Dial
	call, err := logpb.NewLogClient(client).Append(t.Context())
	require.NoError(t, err)
	require.NoError(t, call.Send(&logpb.AppendRequest{}))
	_, err = call.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.Empty(t, other.echo.ended)
}
