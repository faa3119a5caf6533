package rpc

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

type acknowledgingLog struct{ logpb.UnimplementedLogServer }

func (acknowledgingLog) Append(stream logpb.Log_AppendServer) error {
	for {
		if _, err := stream.Recv(); err != nil {
			return err
		}
		if err := stream.Send(&logpb.AppendResponse{}); err != nil {
			return err
		}
	}
}

func TestEarlierReleaseIsRefusedOnceTheVersionHasRisen(t *testing.T) {
	identity := Identity{"a", "log-0"}
	var version atomic.Uint32
	version.Store(uint32(feature.Version5))
	server := grpc.NewServer(RejectMisdirectedCalls(func() Identity { return identity }, func() feature.Version { return feature.Version(version.Load()) })...)
	logpb.RegisterLogServer(server, acknowledgingLog{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	current, err := NewPool().Dial(identity, listener.Addr().String())
	require.NoError(t, err)
	defer current.Close()
	earlier, err := grpc.NewClient(listener.Addr().String(), DialOptions()...)
	require.NoError(t, err)
	defer earlier.Close()
	earlierContext := metadata.AppendToOutgoingContext(t.Context(), identityHeader, identity.String())
	currentStream, err := logpb.NewLogClient(current).Append(t.Context())
	require.NoError(t, err)
	earlierStream, err := logpb.NewLogClient(earlier).Append(earlierContext)
	require.NoError(t, err)
	sendAppend := func(stream logpb.Log_AppendClient) error {
		require.NoError(t, stream.Send(&logpb.AppendRequest{}))
		_, err := stream.Recv()
		return err
	}
	require.NoError(t, sendAppend(earlierStream))

	version.Store(uint32(feature.Version6))
	require.NoError(t, sendAppend(currentStream))
	require.ErrorContains(t, sendAppend(earlierStream), "does not support the cluster's feature version 6")
	_, err = logpb.NewLogClient(earlier).ConfirmHeads(earlierContext, &logpb.ConfirmHeadsRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	_, err = logpb.NewLogClient(current).ConfirmHeads(t.Context(), &logpb.ConfirmHeadsRequest{})
	require.Equal(t, codes.Unimplemented, status.Code(err), err)
}
