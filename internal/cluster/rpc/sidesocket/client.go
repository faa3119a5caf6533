package sidesocket

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// statusTimeout is how long RecvMsg waits for the handler's status after the socket has ended.
const statusTimeout = 50 * time.Millisecond

// Client gives a side socket to each call whose client sends a stream. Other calls are unchanged. The server must use Server.
type Client struct {
	grpc.ClientConnInterface
	// Dial opens an authenticated socket to the same server.
	Dial           func(context.Context) (net.Conn, error)
	MaxMessageSize int
	// Fallback is shared by all clients of the same server.
	Fallback *Fallback
}

// NewStream implements grpc.ClientConnInterface.
func (c Client) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if !description.ClientStreams {
		return c.ClientConnInterface.NewStream(ctx, description, method, options...)
	}
	for {
		current, openStream := c.Fallback.getPeriod(), c.openPlainStream
		if current.usesSockets {
			openStream = c.openSocketStream
		}
		stream, err := openStream(ctx, current, description, method, options)
		if err == nil || current.lifetime.Err() == nil || ctx.Err() != nil {
			return stream, err
		}
	}
}

var errTransportChanged = status.Error(codes.Unavailable, "the stream moves between its side socket and plain gRPC")

// beginStream returns a context that also ends with current.
func beginStream(ctx context.Context, current *period) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(current.lifetime, func() { cancel(errTransportChanged) })
	context.AfterFunc(ctx, func() { stop() })
	return ctx, cancel
}

func (c Client) openPlainStream(ctx context.Context, current *period, description *grpc.StreamDesc, method string, options []grpc.CallOption) (grpc.ClientStream, error) {
	ctx, cancel := beginStream(ctx, current)
	call, err := c.ClientConnInterface.NewStream(ctx, description, method, append(options, grpc.OnFinish(cancel))...)
	if err != nil {
		cancel(err)
	}
	return call, err
}

func (c Client) openSocketStream(ctx context.Context, current *period, _ *grpc.StreamDesc, method string, options []grpc.CallOption) (grpc.ClientStream, error) {
	var t token
	_, _ = rand.Read(t[:]) // Never fails.
	ctx, cancel := beginStream(ctx, current)
	// The handler's messages take the socket. The call carries the polls of progress.go in both directions, and the status.
	polls := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	call, err := c.ClientConnInterface.NewStream(metadata.AppendToOutgoingContext(ctx, tokenHeader, string(t[:])), polls, method, options...)
	if err != nil {
		cancel(err)
		return nil, err
	}
	// The preface is outstanding from now on, so a socket that cannot be opened has stalled too.
	counts, replies := new(progress), make(chan *nodepb.SideSocketProgress, 1)
	counts.sentBytes.Store(prefaceSize)
	go func() { cancel(receiveReplies(ctx, call, replies)) }()
	go func() {
		if waitForStall(ctx, call, replies, counts) {
			c.Fallback.endPeriod(current)
		}
	}()
	dialContext, cancelDial := context.WithTimeout(ctx, pairingTimeout)
	defer cancelDial()
	connection, err := c.openSocket(dialContext, t)
	if err != nil {
		// Only the polls tell a fault of the socket from one of the node.
		<-dialContext.Done()
		cancel(status.Errorf(codes.Unavailable, "open side socket: %v", err))
		return nil, getStatus(ctx)
	}
	context.AfterFunc(ctx, func() { closeConnection(connection) })
	return &clientStream{ClientStream: call, socket: newSocket(connection, c.MaxMessageSize, counts), lifetime: ctx, cancel: cancel}, nil
}

// receiveReplies returns the status of call.
func receiveReplies(ctx context.Context, call grpc.ClientStream, replies chan<- *nodepb.SideSocketProgress) error {
	for {
		reply := new(nodepb.SideSocketProgress)
		if err := call.RecvMsg(reply); err != nil {
			return err
		}
		select {
		case replies <- reply:
		case <-ctx.Done():
		}
	}
}

func (c Client) openSocket(ctx context.Context, t token) (net.Conn, error) {
	connection, err := c.Dial(ctx)
	if err != nil {
		return nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { closeConnection(connection) })
	if _, err = connection.Write(append([]byte{marker}, t[:]...)); !stopClosing() {
		return nil, ctx.Err()
	}
	if err != nil {
		closeConnection(connection)
	}
	return connection, err
}

// getStatus returns the error that gRPC would return for the call whose lifetime has ended.
func getStatus(lifetime context.Context) error {
	cause := context.Cause(lifetime)
	if errors.Is(cause, context.Canceled) || errors.Is(cause, context.DeadlineExceeded) {
		return status.FromContextError(cause).Err()
	}
	return cause
}

type clientStream struct {
	grpc.ClientStream
	socket *socket
	// lifetime ends with the call or the socket, and ends both.
	lifetime context.Context
	cancel   context.CancelCauseFunc
}

func (s *clientStream) SendMsg(message any) error { return s.endOnError(s.socket.sendMessage(message)) }

func (s *clientStream) RecvMsg(message any) error {
	return s.endOnError(s.socket.receiveMessage(message))
}

// CloseSend ends the call, because a socket with TLS or fault rules cannot be closed in one direction.
func (s *clientStream) CloseSend() error {
	s.cancel(nil)
	return nil
}

// endOnError prefers the handler's status, which explains why the server has closed the socket.
func (s *clientStream) endOnError(socketErr error) error {
	if socketErr == nil {
		return nil
	}
	select {
	case <-s.lifetime.Done():
	case <-time.After(statusTimeout):
		s.cancel(socketErr)
	}
	return getStatus(s.lifetime)
}
