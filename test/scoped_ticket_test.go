package test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestWriteWithAKeyForOnlyTheAliasCompletesAcrossASwitch(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	for _, name := range []string{"v1", "v2"} {
		createSmallCollection(t, c.Client, name, 1)
	}
	setAlias(t, c.Client, "live", "v1")
	apiKey, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", "write", "--collections", "live")
	require.NoError(t, err)
	connection, err := grpc.NewClient(c.GetGRPCAddresses()[0], grpc.WithTransportCredentials(credentials.NewTLS(c.tlsConfig)))
	require.NoError(t, err)
	defer connection.Close()
	stub := veclogv1.NewVeclogClient(connection)
	newContext := func() context.Context {
		return metadata.AppendToOutgoingContext(harness.NewContext(t), "authorization", "Bearer "+strings.TrimSpace(apiKey))
	}
	var issued *veclogv1.GetWriteTicketResponse
	harness.WaitUntil(t, "the gateway accepts the key", func() bool {
		issued, err = stub.GetWriteTicket(newContext(), &veclogv1.GetWriteTicketRequest{Collection: "live"})
		return err == nil
	})

	// The first attempt commits its claim in v1, and ends before it writes a row. An invalid vector forces that without a race.
	request := &veclogv1.InsertRequest{Collection: "live", Rows: []*veclogv1.Row{{Key: "a", Vector: []float32{1, 2}}}, RequestId: "a", WriteTicket: issued.WriteTicket}
	harness.WaitUntil(t, "the attempt reaches the validation of its rows", func() bool {
		_, err = stub.Insert(newContext(), request)
		return status.Code(err) == codes.InvalidArgument
	})
	setAlias(t, c.Client, "live", "v2")

	request.Rows[0].Vector = []float32{1}
	harness.WaitUntil(t, "the resend has a final result", func() bool {
		_, err = stub.Insert(newContext(), request)
		return status.Code(err) != codes.Unavailable && status.Code(err) != codes.ResourceExhausted
	})
	require.Empty(t, listStoredKeys(t, c.Cluster, "v1", "a"), "a claim must not authorize new rows outside the scope of the key")
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, codes.FailedPrecondition, status.Code(err), "expected an error with a new write_ticket: %v", err)
	})
}
