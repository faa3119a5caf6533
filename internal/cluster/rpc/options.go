// Package rpc configures the gRPC connections between nodes. Its subpackages hold the protocols.
package rpc

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/tcp"
)

// MaxMessageSize leaves room for framing around the largest record, which a 64 MiB request produces.
const MaxMessageSize = 192 << 20

const (
	streamWindowSize     = 8 << 20
	minStreamWindowSize  = 1 << 20
	streamWindowDivisor  = 32
	connectionWindowSize = 32 << 20
	socketBufferSize     = 256 << 10
	keepaliveInterval    = 10 * time.Second
	// gRPC also sets a keepalive timeout as the TCP user timeout of a connection without TLS.
	serverKeepaliveTimeout = tcp.UserTimeout
	// A client's ping waits in the send queue behind a large request, during which the server sends nothing. A broken link
	// still ends the connection after tcp.UserTimeout, so clientKeepaliveTimeout only applies to a peer that does not read.
	clientKeepaliveTimeout = 20 * time.Second
)

// userTimeoutCredentials restores tcp.UserTimeout, which gRPC replaces just before the handshake.
type userTimeoutCredentials struct {
	credentials.TransportCredentials
}

func (c userTimeoutCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if err := tcp.RestoreUserTimeout(connection); err != nil {
		return nil, nil, err
	}
	return c.TransportCredentials.ClientHandshake(ctx, authority, connection)
}

func (c userTimeoutCredentials) Clone() credentials.TransportCredentials {
	return userTimeoutCredentials{c.TransportCredentials.Clone()}
}

// ReconnectParameters make a connection notice a restarted peer within about 250 ms.
var ReconnectParameters = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
	MinConnectTimeout: 3 * time.Second,
}

// ServerOptions returns the options of a node's internal gRPC server.
func ServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(codec.Codec{}),
		experimental.BufferPool(codec.BufferPool),
		grpc.MaxRecvMsgSize(MaxMessageSize),
		grpc.StaticStreamWindowSize(streamWindowSize),
		grpc.StaticConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(socketBufferSize),
		grpc.WriteBufferSize(socketBufferSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: serverKeepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
	}
}

// WithMemoryLimit reduces the stream window of DialOptions on a node with under 256 MiB. A query or flush node
// that replays the log holds a full window for each log node (journal/query-memory.md).
func WithMemoryLimit(memoryLimit int64) grpc.DialOption {
	return grpc.WithStaticStreamWindowSize(int32(min(max(memoryLimit/streamWindowDivisor, minStreamWindowSize), streamWindowSize)))
}

// DialOptions returns the options of a connection to another node.
func DialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(userTimeoutCredentials{insecure.NewCredentials()}),
		grpc.WithNoProxy(),
		experimental.WithBufferPool(codec.BufferPool),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{}), grpc.MaxCallRecvMsgSize(MaxMessageSize)),
		grpc.WithStaticStreamWindowSize(streamWindowSize),
		grpc.WithStaticConnWindowSize(connectionWindowSize),
		grpc.WithReadBufferSize(socketBufferSize),
		grpc.WithWriteBufferSize(socketBufferSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: clientKeepaliveTimeout, PermitWithoutStream: true}),
		grpc.WithConnectParams(ReconnectParameters),
	}
}
