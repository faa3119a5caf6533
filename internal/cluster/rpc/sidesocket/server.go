package sidesocket

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// Server pairs the side sockets that arrive at a gRPC server's listener with their calls. It must be that server's
// credentials, and InterceptStream must be one of its interceptors.
type Server struct {
	credentials.TransportCredentials
	maxMessageSize int

	mutex sync.Mutex
	// pairings holds the tokens whose call or socket waits for the other.
	pairings map[token]chan net.Conn
}

// NewServer returns a server that passes every other connection to base.
func NewServer(base credentials.TransportCredentials, maxMessageSize int) *Server {
	return &Server{TransportCredentials: base, maxMessageSize: maxMessageSize, pairings: map[token]chan net.Conn{}}
}

// beginPairing returns the channel that passes the socket of t to its call. The caller must call endPairing.
func (s *Server) beginPairing(t token) chan net.Conn {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pairings[t] == nil {
		s.pairings[t] = make(chan net.Conn)
	}
	return s.pairings[t]
}

func (s *Server) endPairing(t token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.pairings, t)
}

// ServerHandshake implements credentials.TransportCredentials. gRPC has set a deadline on connection, which it clears afterwards.
func (s *Server) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	firstByte, unread, err := peekByte(connection)
	if err != nil {
		return nil, nil, err
	}
	if firstByte != marker {
		return s.TransportCredentials.ServerHandshake(unread)
	}
	var preface [prefaceSize]byte
	if _, err := io.ReadFull(unread, preface[:]); err != nil {
		return nil, nil, err
	}
	go s.offerSocket(token(preface[1:]), connection)
	return nil, nil, credentials.ErrConnDispatched
}

func (s *Server) offerSocket(t token, connection net.Conn) {
	defer s.endPairing(t)
	select {
	case s.beginPairing(t) <- connection:
	case <-time.After(pairingTimeout):
		connection.Close()
	}
}

func (s *Server) waitForSocket(ctx context.Context, t token) (net.Conn, error) {
	defer s.endPairing(t)
	select {
	case connection := <-s.beginPairing(t):
		return connection, nil
	case <-time.After(pairingTimeout):
		return nil, status.Errorf(codes.Unavailable, "the call's side socket did not arrive within %s", pairingTimeout)
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// InterceptStream is a grpc.StreamServerInterceptor. It leaves a call without a token unchanged.
func (s *Server) InterceptStream(service any, call grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	tokens := metadata.ValueFromIncomingContext(call.Context(), tokenHeader)
	if len(tokens) == 0 {
		return handle(service, call)
	}
	if len(tokens[0]) != len(token{}) {
		return status.Errorf(codes.InvalidArgument, "%s has %d bytes, expected %d", tokenHeader, len(tokens[0]), len(token{}))
	}
	counts := new(progress)
	counts.isReceiving.Store(true)
	stopAnswering := answerPolls(call, counts)
	defer stopAnswering()
	connection, err := s.waitForSocket(call.Context(), token([]byte(tokens[0])))
	if err != nil {
		return err
	}
	counts.isReceiving.Store(false)
	counts.receivedBytes.Store(prefaceSize)
	// gRPC ends the context when the handler returns, the client cancels the call, or the server stops. A deadline could be
	// cleared by the end of the handshake, so this closes the socket instead.
	context.AfterFunc(call.Context(), func() { connection.Close() })
	return handle(service, &serverStream{call, newSocket(connection, s.maxMessageSize, counts)})
}

type serverStream struct {
	grpc.ServerStream
	socket *socket
}

func (s *serverStream) SendMsg(message any) error { return s.socket.sendMessage(message) }
func (s *serverStream) RecvMsg(message any) error { return s.socket.receiveMessage(message) }
