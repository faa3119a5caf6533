package gateway

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

func TestWriteSucceedsOnlyOnceEveryLogGroupHasItsSequenceFence(t *testing.T) {
	g := startGateway(t, defaultMaxInFlightBytes)
	issued, err := g.client.GetWriteTicket(t.Context(), &veclogv1.GetWriteTicketRequest{})
	require.NoError(t, err)
	id := record.ProducerID{1}
	request := &veclogv1.DeleteRequest{
		Collection: "items", Keys: []string{"a"}, Producer: &veclogv1.Producer{Id: id[:], Sequence: 2, LowestPendingSequence: 2}, WriteTicket: issued.WriteTicket,
	}
	for _, code := range []logpb.Code{logpb.Code_CODE_OVERLOADED, logpb.Code_CODE_NOT_LEADER} {
		g.setFaults(fakeFaults{appendErrors: map[uint32]*logclient.AppendError{0: {Code: code}}})
		_, err = g.client.Delete(t.Context(), request)
		require.Contains(t, g.getHeaders(), record.NewSequenceFence(id, 2))
		require.Equal(t, codes.Unavailable, status.Code(err), "the log group of shard 0 still accepts sequence 1")
		detail := status.Convert(err).Details()[0].(*veclogv1.ErrorDetail)
		require.True(t, detail.IsFenceMissing)
		require.NotEmpty(t, detail.Position)
	}

	// Without a ticket, a write needs only its own shards.
	request.WriteTicket = nil
	_, err = g.client.Delete(t.Context(), request)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}

func TestUnavailableLogGroupDelaysFewWrites(t *testing.T) {
	g := startGateway(t, defaultMaxInFlightBytes)
	issued, err := g.client.GetWriteTicket(t.Context(), &veclogv1.GetWriteTicketRequest{})
	require.NoError(t, err)
	g.setFaults(fakeFaults{stallsFirstShard: true, appendErrors: map[uint32]*logclient.AppendError{0: {Code: logpb.Code_CODE_NOT_LEADER}}})
	id := record.ProducerID{1}
	request := &veclogv1.DeleteRequest{Collection: "items", Keys: []string{"a"}, Producer: &veclogv1.Producer{Id: id[:]}}
	startTime := time.Now()
	for sequence := uint64(2); sequence < 12; sequence++ {
		request.Producer.Sequence, request.Producer.LowestPendingSequence = sequence, sequence
		_, err = g.client.Delete(t.Context(), request)
		require.NoError(t, err)
	}
	require.Less(t, time.Since(startTime), 12*time.Second, "most writes without a ticket have waited 2 s")

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	request.Producer.Sequence, request.Producer.LowestPendingSequence, request.WriteTicket = 12, 12, issued.WriteTicket
	_, err = g.service.serveCall(ctx, "Delete", request)
	require.True(t, apierror.Convert(err).IsFenceMissing, "%v", err)
	deadline, _ := ctx.Deadline()
	require.Greater(t, time.Until(deadline), 100*time.Millisecond, "no time remains for a retry")
}

// stallingLog does not answer a fence of log group 0 until isAvailable is closed.
type stallingLog struct {
	backend.Log
	isAvailable chan struct{}
}

func (l stallingLog) Append(ctx context.Context, schema *metapb.Collection, writes []logclient.Write) []logclient.AppendResult {
	if len(writes) > 0 && writes[0].IsSequenceFence() {
		select {
		case <-l.isAvailable:
			time.Sleep(time.Millisecond)
		case <-ctx.Done():
			return slices.Repeat([]logclient.AppendResult{{Err: &logclient.AppendError{Code: logpb.Code_CODE_NOT_LEADER}}}, len(writes))
		}
	}
	return l.Log.Append(ctx, schema, writes)
}

func TestWriteWithoutATicketWaitsForTheFenceOfALogGroupThatIsBack(t *testing.T) {
	for _, outageDuration := range []time.Duration{0, 30 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster()
			api, log := newTestService(cluster, defaultMaxInFlightBytes), stallingLog{cluster, make(chan struct{})}
			api.Log = log
			createTestCollection(t, api)
			id, sequence := record.ProducerID{1}, uint64(1)
			deleteKey := func() (duration time.Duration) {
				sequence++
				startTime := time.Now()
				_, err := api.serveCall(t.Context(), "Delete", &veclogv1.DeleteRequest{
					Collection: "items", Keys: []string{"a"}, Producer: &veclogv1.Producer{Id: id[:], Sequence: sequence, LowestPendingSequence: sequence},
				})
				require.NoError(t, err)
				return time.Since(startTime)
			}
			require.Positive(t, deleteKey())
			for endTime := time.Now().Add(outageDuration); time.Now().Before(endTime); time.Sleep(700 * time.Millisecond) {
				require.Zero(t, deleteKey(), "a write has waited for the unavailable group again")
			}
			close(log.isAvailable)
			time.Sleep(10 * time.Millisecond)
			deleteKey()
			assert.Contains(t, cluster.getHeaders(), record.NewSequenceFence(id, sequence))
			time.Sleep(time.Minute)
		})
	}
}
