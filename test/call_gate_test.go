package test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// callGate is a gRPC proxy that can delay one unary call of any method. Unlike with an attemptHolder, the caller keeps waiting.
type callGate struct {
	veclogv1.UnimplementedVeclogServer
	t       *testing.T
	address string
	gateway *grpc.ClientConn
	// selectsCall is nil unless the next call that it selects is to be held.
	selectsCall atomic.Pointer[func(request any) bool]
	// holdsResponse makes the selected call reach the gateway before it is held.
	holdsResponse atomic.Bool
	// refusesVersion6 makes the proxy refuse the fields that feature version 6 has added to SetWriteState.
	refusesVersion6 atomic.Bool
	held            chan func() error
}

func startCallGate(t *testing.T, cluster *harness.Cluster) *callGate {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	g := &callGate{t: t, address: listener.Addr().String(), held: make(chan func() error, 1)}
	g.gateway, err = grpc.NewClient(cluster.GetGRPCAddresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { g.gateway.Close() })
	server := grpc.NewServer(grpc.UnaryInterceptor(g.forwardCall))
	veclogv1.RegisterVeclogServer(server, g)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return g
}

func (g *callGate) forwardCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
	change, _ := request.(*veclogv1.SetWriteStateRequest)
	if g.refusesVersion6.Load() && (change.GetSource() != nil || change.GetHasRows() || change.GetIsSwitching() || change.GetFenceTimeout() != nil) {
		return nil, status.Error(codes.InvalidArgument, "unknown field number in SetWriteStateRequest")
	}
	// An empty message keeps the fields of any response as unknown fields.
	response := &emptypb.Empty{}
	send := func(sendCtx context.Context) error {
		for _, callID := range metadata.ValueFromIncomingContext(ctx, veclogv1.CallIDKey) {
			sendCtx = metadata.AppendToOutgoingContext(sendCtx, veclogv1.CallIDKey, callID)
		}
		return g.gateway.Invoke(sendCtx, info.FullMethod, request, response)
	}
	selectsCall := g.selectsCall.Load()
	if selectsCall == nil || !(*selectsCall)(request) || !g.selectsCall.CompareAndSwap(selectsCall, nil) {
		return response, send(ctx)
	}
	if g.holdsResponse.Swap(false) {
		err := send(ctx)
		send = func(context.Context) error { return err }
	}
	result := make(chan error, 1)
	g.held <- func() error {
		err := send(harness.NewContext(g.t))
		result <- err
		return err
	}
	select {
	case err := <-result:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (g *callGate) holdNextCall(selectsCall func(request any) bool) {
	g.selectsCall.Store(&selectsCall)
}

func (g *callGate) holdNextResponse(selectsCall func(request any) bool) {
	g.holdsResponse.Store(true)
	g.holdNextCall(selectsCall)
}

func (g *callGate) waitForHeldCall() {
	harness.WaitUntil(g.t, "the proxy holds a call", func() bool { return len(g.held) > 0 })
}

// releaseHeldCall forwards the held call, even if its caller has ended, and returns its error.
func (g *callGate) releaseHeldCall() error { return (<-g.held)() }
