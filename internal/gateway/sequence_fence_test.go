package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/ticket"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

// buildFencingDelete returns a write, outside of shard 0, of a producer that has abandoned sequence 1. The fake log ignores its age.
func buildFencingDelete(id record.ProducerID) *veclogv1.DeleteRequest {
	return &veclogv1.DeleteRequest{
		Collection: "items", ExpectedId: shard.FormatCollectionID(1), Keys: []string{"a"},
		Producer: &veclogv1.Producer{Id: id[:], Sequence: 2, LowestPendingSequence: 2}, WriteTicket: &veclogv1.WriteTicket{Value: ticket.Encode(make([]clock.Reading, 1))},
	}
}

func TestWriteSucceedsOnlyOnceEveryLogGroupHasItsSequenceFence(t *testing.T) {
	g, id := startGateway(t, defaultMaxInFlightBytes), record.ProducerID{1}
	request := buildFencingDelete(id)
	for _, code := range []logpb.Code{logpb.Code_CODE_OVERLOADED, logpb.Code_CODE_NOT_LEADER} {
		g.setFaults(fakeFaults{appendErrors: map[uint32]*logclient.AppendError{0: {Code: code}}})
		_, err := g.client.Delete(t.Context(), request)
		require.Contains(t, g.getHeaders(), record.NewSequenceFence(id, 2))
		require.Equal(t, codes.Unavailable, status.Code(err), "the log group of shard 0 still accepts sequence 1")
		detail := status.Convert(err).Details()[0].(*veclogv1.ErrorDetail)
		require.True(t, detail.IsFenceMissing)
		require.NotEmpty(t, detail.Position)
	}
	_, err := g.service.Writer.StartWrite(request, nil, time.Now(), nil)
	require.ErrorIs(t, err, service.ErrMustBlock, "a streamed write would omit the fence")

	request.WriteTicket = nil
	headerCount := len(g.getHeaders())
	_, err = g.client.Delete(t.Context(), request)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.Len(t, g.getHeaders(), headerCount, "a producer without a ticket has written")
}

func TestUnavailableLogGroupLeavesTimeForARetryWithoutTheFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster()
		api := newTestService(cluster, defaultMaxInFlightBytes)
		createTestCollection(t, api)
		cluster.setFaults(fakeFaults{stallsFirstShard: true, appendErrors: map[uint32]*logclient.AppendError{0: {Code: logpb.Code_CODE_NOT_LEADER}}})
		request := buildFencingDelete(record.ProducerID{1})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		startTime := time.Now()
		_, err := api.serveCall(ctx, "Delete", request)
		require.True(t, apierror.Convert(err).IsFenceMissing, "%v", err)
		request.Producer.HasNoAbandonedWrites = true
		_, err = api.serveCall(ctx, "Delete", request)
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(startTime), time.Second)
		time.Sleep(time.Minute) // The fence ends in the background.
	})
}
