package rpc

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/sidesocket"
)

const (
	identityHeader = "veclog-node"
	// misdirectedCloseDelay lets the error reach the caller, and limits the rate of its reconnections.
	misdirectedCloseDelay = 250 * time.Millisecond
)

// Identity names one node of one cluster. Every internal call states the identity that it is meant for,
// because another node can take over an address before the caller learns of the change.
type Identity struct {
	ClusterID, NodeName string
}

func (i Identity) String() string { return i.ClusterID + "/" + i.NodeName }

// GetRequestMetadata implements credentials.PerRPCCredentials. It also states the feature version that the caller supports.
func (i Identity) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{identityHeader: i.String(), versionHeader: latestVersionText}, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials. An identity is not a secret.
func (Identity) RequireTransportSecurity() bool { return false }

// RejectMisdirectedCalls makes a server fail the calls that are meant for another identity. It also closes their
// connection, so that a caller whom a stale DNS record has misled looks the name up again. The other calls may have side sockets,
// whose server is set here because gRPC accepts only one handshake. It also fails the calls of a build that does not support
// the cluster's feature version, which getVersion returns.
func RejectMisdirectedCalls(getIdentity func() Identity, getVersion func() feature.Version) []grpc.ServerOption {
	checkCall := func(ctx context.Context, info *tap.Info) (context.Context, error) {
		for _, expected := range info.Header[identityHeader] {
			if actual := getIdentity().String(); expected != actual {
				if caller, ok := peer.FromContext(ctx); ok {
					caller.AuthInfo.(connectionInfo).closeLater()
				}
				return nil, status.Errorf(codes.Unavailable, "the node at this address is %q, expected %.200q", actual, expected)
			}
		}
		return ctx, checkCallerVersion(getCallerVersion(info.Header), getVersion())
	}
	sockets := sidesocket.NewServer(connectionExposer{insecure.NewCredentials()}, MaxMessageSize)
	return []grpc.ServerOption{grpc.InTapHandle(checkCall), grpc.Creds(sockets), grpc.ChainStreamInterceptor(sockets.InterceptStream, endOutdatedStreams(getVersion))}
}

// connectionExposer gives each call access to its connection. TLS is applied by the listener.
type connectionExposer struct {
	credentials.TransportCredentials
}

type connectionInfo struct {
	credentials.AuthInfo
	closeLater func()
}

// ServerHandshake implements credentials.TransportCredentials.
func (e connectionExposer) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := e.TransportCredentials.ServerHandshake(connection)
	closeLater := sync.OnceFunc(func() { time.AfterFunc(misdirectedCloseDelay, func() { connection.Close() }) })
	return connection, connectionInfo{info, closeLater}, err
}
