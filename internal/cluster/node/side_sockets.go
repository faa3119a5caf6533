package node

import (
	"context"
	"net"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/sidesocket"
)

// AddSideSockets takes a direct connection to the node named nodeName. It returns one whose streams use package sidesocket,
// unless that node has registered an older release, which cannot report a stalled socket.
func (r *Runtime) AddSideSockets(nodeName string, connection *grpc.ClientConn) grpc.ClientConnInterface {
	registration := r.Catalog.GetState().Nodes[nodeName]
	if registration == nil || metastore.GetSupportedFeatureVersion(registration) < feature.Version6 {
		return connection
	}
	dial := func(ctx context.Context) (net.Conn, error) { return r.DialNode(ctx, rpc.GetAddress(connection)) }
	return sidesocket.Client{ClientConnInterface: connection, Dial: dial, MaxMessageSize: rpc.MaxMessageSize, Fallback: r.getSideSocketFallback(nodeName)}
}

func (r *Runtime) getSideSocketFallback(nodeName string) *sidesocket.Fallback {
	fallback, _ := r.sideSocketFallbacks.LoadOrStore(nodeName, &sidesocket.Fallback{OnStart: func() {
		r.Logger.Warn("a stream's own socket to a node has stalled or cannot be opened; using the shared connection", "peer", nodeName)
	}})
	return fallback.(*sidesocket.Fallback)
}
