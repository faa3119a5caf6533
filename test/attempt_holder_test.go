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
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// heldAttempt sends a row write that a proxy has delayed, and returns its result.
type heldAttempt func(context.Context) error

// attemptHolder is a gRPC proxy that can hold a row write like a stalled link. Its caller then gets UNAVAILABLE.
// Like a load balancer, it sends each call to another gateway.
type attemptHolder struct {
	veclogv1.UnimplementedVeclogServer
	address   string
	gateways  []*grpc.ClientConn
	callCount atomic.Int64
	// holdCount is the number of further writes to hold.
	holdCount atomic.Int64
	// held has room for the first held attempt. Later ones are lost until it is taken.
	held               chan heldAttempt
	streamedWriteCount atomic.Int64
}

func startAttemptHolder(t *testing.T, cluster *harness.Cluster) *attemptHolder {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	h := &attemptHolder{address: listener.Addr().String(), held: make(chan heldAttempt, 1)}
	for _, address := range cluster.GetGRPCAddresses() {
		connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		h.gateways = append(h.gateways, connection)
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(h.forwardCall), grpc.MaxRecvMsgSize(client.MaxMessageSize))
	veclogv1.RegisterVeclogServer(server, h)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return h
}

func (h *attemptHolder) pickGateway() *grpc.ClientConn {
	return h.gateways[int(h.callCount.Add(1))%len(h.gateways)]
}

func (h *attemptHolder) forwardWrite(ctx context.Context, send heldAttempt) error {
	if h.holdCount.Add(-1) < 0 {
		return send(ctx)
	}
	select {
	case h.held <- send:
	default:
	}
	return status.Error(codes.Unavailable, "the proxy holds the attempt")
}

func (h *attemptHolder) forwardCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
	// An empty message keeps the fields of any response as unknown fields.
	response := &emptypb.Empty{}
	send := func(ctx context.Context) error {
		return h.pickGateway().Invoke(ctx, info.FullMethod, request, response)
	}
	switch request.(type) {
	case *veclogv1.InsertRequest, *veclogv1.UpdateRequest, *veclogv1.DeleteRequest:
		return response, h.forwardWrite(ctx, send)
	default:
		return response, send(ctx)
	}
}

// WriteStream forwards each write on a stream of its own.
func (h *attemptHolder) WriteStream(stream veclogv1.Veclog_WriteStreamServer) error {
	err := stream.Send(&veclogv1.WriteStreamResponse{})
	for err == nil {
		var frame *veclogv1.WriteStreamRequest
		frame, err = stream.Recv()
		for index := 0; err == nil && index < len(frame.Writes); index++ {
			err = h.forwardStreamedWrite(stream, frame.Writes[index])
		}
	}
	return err
}

func (h *attemptHolder) forwardStreamedWrite(stream veclogv1.Veclog_WriteStreamServer, write *veclogv1.StreamedWrite) error {
	h.streamedWriteCount.Add(1)
	var response *veclogv1.WriteStreamResponse
	err := h.forwardWrite(stream.Context(), func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		forwarded, err := veclogv1.NewVeclogClient(h.pickGateway()).WriteStream(ctx)
		if err == nil {
			err = forwarded.Send(&veclogv1.WriteStreamRequest{Writes: []*veclogv1.StreamedWrite{write}})
		}
		for response = nil; err == nil && len(response.GetResults()) == 0; {
			response, err = forwarded.Recv()
		}
		return err
	})
	if err != nil {
		return err
	}
	return stream.Send(response)
}

func (h *attemptHolder) takeAttempt(t *testing.T) heldAttempt {
	harness.WaitUntil(t, "the proxy holds an attempt", func() bool { return len(h.held) > 0 })
	return <-h.held
}

// releaseAttempt requires that the log has answered the attempt.
func releaseAttempt(t *testing.T, attempt heldAttempt) {
	var err error
	harness.WaitUntil(t, "a gateway serves the attempt", func() bool {
		err = attempt(harness.NewContext(t))
		return status.Code(err) != codes.Unavailable
	})
	require.Contains(t, []codes.Code{codes.OK, codes.FailedPrecondition}, status.Code(err), "%v", err)
}
