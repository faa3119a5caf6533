// Package relay carries a connection to a log node, flush node or gateway through a log node. It relays bytes, so every protocol
// works unchanged across a broken link (journal/broken-links.md).
package relay

import (
	"context"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/relaypb"
)

const maxDataSize = 128 << 10

type server struct {
	relaypb.UnimplementedRelayServer
	runtime *node.Runtime
}

// RegisterServer makes the runtime's node relay connections to the cluster's nodes.
func RegisterServer(runtime *node.Runtime) {
	relaypb.RegisterRelayServer(runtime.Server, &server{runtime: runtime})
}

// Tunnel implements relaypb.RelayServer.
func (s *server) Tunnel(stream relaypb.Relay_TunnelServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	target := s.runtime.FindRegistration(s.runtime.Catalog.GetState(), request.TargetNode)
	if role := target.GetRole(); role != metapb.RoleLog && role != metapb.RoleFlush && role != metapb.RoleGateway {
		return status.Errorf(codes.NotFound, "target_node is %.128q, expected a registered log node, flush node or gateway", request.TargetNode)
	}
	connection, err := s.runtime.DialNode(stream.Context(), target.Address)
	if err != nil {
		return status.Errorf(codes.Unavailable, "connect to node %s: %v", target.Name, err)
	}
	return copyBothWays(stream, connection)
}

// Connect returns an unshared connection to the node targetName through the node relayName. The caller closes it.
func Connect(runtime *node.Runtime, relayName, targetName string) (*grpc.ClientConn, error) {
	relayConnection, err := runtime.Connect(relayName)
	if err != nil {
		return nil, err
	}
	return runtime.Connections.Dial(runtime.GetIdentity(targetName), targetName, grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
		return openTunnel(ctx, relaypb.NewRelayClient(relayConnection), targetName)
	}))
}

// openTunnel uses dialContext only until it returns. Closing the result ends the tunnel.
func openTunnel(dialContext context.Context, relay relaypb.RelayClient, targetName string) (net.Conn, error) {
	lifetime, cancel := context.WithCancel(context.Background())
	defer context.AfterFunc(dialContext, cancel)()
	stream, err := relay.Tunnel(lifetime)
	if err == nil {
		err = stream.Send(&relaypb.TunnelMessage{TargetNode: targetName})
	}
	if err != nil {
		cancel()
		return nil, err
	}
	local, remote := net.Pipe()
	go func() {
		defer cancel()
		_ = copyBothWays(stream, remote) // The caller sees the end of its connection.
	}()
	return tunnelConnection{local, cancel}, nil
}

type tunnelConnection struct {
	net.Conn
	cancelStream context.CancelFunc
}

// Close also releases a copy that waits for the stream's flow control.
func (c tunnelConnection) Close() error {
	c.cancelStream()
	return c.Conn.Close()
}

type tunnelStream interface {
	Send(*relaypb.TunnelMessage) error
	Recv() (*relaypb.TunnelMessage, error)
}

// copyBothWays closes connection when either direction fails. The caller must then end stream.
func copyBothWays(stream tunnelStream, connection net.Conn) error {
	defer connection.Close()
	results := make(chan error, 2)
	go func() { results <- copyToStream(stream, connection) }()
	go func() { results <- copyFromStream(stream, connection) }()
	return <-results
}

func copyToStream(stream tunnelStream, connection net.Conn) error {
	// Send has encoded a message when it returns, so the buffer can be reused.
	buffer := make([]byte, maxDataSize)
	for {
		size, err := connection.Read(buffer)
		if err == nil {
			err = stream.Send(&relaypb.TunnelMessage{Data: buffer[:size]})
		}
		if err != nil {
			return err
		}
	}
}

func copyFromStream(stream tunnelStream, connection net.Conn) error {
	for {
		message, err := stream.Recv()
		if err == nil {
			_, err = connection.Write(message.Data)
		}
		if err != nil {
			return err
		}
	}
}
