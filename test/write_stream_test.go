package test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestWriteStreamEndsWhenItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	cluster := startSecureCluster(t)
	connection, err := grpc.NewClient(cluster.GetGRPCAddresses()[0], grpc.WithTransportCredentials(credentials.NewTLS(cluster.tlsConfig)))
	require.NoError(t, err)
	defer connection.Close()
	openStream := func(permission security.Permission, expected codes.Code) veclogv1.Veclog_WriteStreamClient {
		ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "authorization", "Bearer "+cluster.keys[permission])
		stream, err := veclogv1.NewVeclogClient(connection).WriteStream(ctx)
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, expected, status.Code(err))
		return stream
	}
	openStream(security.Read, codes.PermissionDenied)
	stream := openStream(security.Write, codes.OK)

	cluster.testRevocation(t)
	require.NoError(t, stream.Send(&veclogv1.WriteStreamRequest{Writes: []*veclogv1.StreamedWrite{{Id: 1}}}))
	_, err = stream.Recv()
	require.Equal(t, codes.Unauthenticated, status.Code(err))
}
