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
	"google.golang.org/protobuf/types/known/emptypb"
)

// statusTimeout is how long RecvMsg waits for the handler's status after the socket has ended.
const statusTimeout = 50 * time.Millisecond

// Client gives a side socket to each call whose client sends a stream. Other calls are unchanged. The server must use Server.
type Client struct {
	grpc.ClientConnInterface
	// Dial opens an authenticated socket to the same server.
	Dial           func(context.Context) (net.Conn, error)
	MaxMessageSize int
}

// NewStream implements grpc.ClientConnInterface.
func (c Client) NewStream(ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if !description.ClientStreams {
		return c.ClientConnInterface.NewStream(ctx, description, method, options...)
	}
	var t token
	_, _ = rand.Read(t[:]) // Never fails.
	ctx, cancel := context.WithCancelCause(ctx)
	call, err := c.ClientConnInterface.NewStream(metadata.AppendToOutgoingContext(ctx, tokenHeader, string(t[:])), description, method, options...)
	if err != nil {
		cancel(err)
		return nil, err
	}
	go func() {
		// The handler's messages take the socket, so this returns only the status.
		cancel(call.RecvMsg(new(emptypb.Empty)))
	}()
	connection, err := c.openSocket(ctx, t)
	if err != nil {
		cancel(status.Errorf(codes.Unavailable, "open side socket: %v", err))
		return nil, getStatus(ctx)
	}
	context.AfterFunc(ctx, func() { closeConnection(connection) })
	return &clientStream{ClientStream: call, socket: newSocket(connection, c.MaxMessageSize), lifetime: ctx, cancel: cancel}, nil
}

func (c Client) openSocket(ctx context.Context, t token) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, pairingTimeout)
	defer cancel()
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
