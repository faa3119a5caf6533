package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/ticket"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// expiringLog rejects each write of limits.MaxRetryAge, like a log without its entry. It calls afterAppend before it answers.
type expiringLog struct {
	backend.Log
	afterAppend func()
}

func (l expiringLog) Append(ctx context.Context, schema *metapb.Collection, writes []logclient.Write) []logclient.AppendResult {
	defer l.afterAppend()
	results := l.Log.Append(ctx, schema, writes)
	for index, write := range writes {
		if int64(write.RetryAgeMillis) >= limits.MaxRetryAge.Milliseconds() {
			results[index] = logclient.AppendResult{Err: &logclient.AppendError{Code: logpb.Code_CODE_EXPIRED}}
		}
	}
	return results
}

func (l expiringLog) StartAppend(schema *metapb.Collection, writes []logclient.Write, onDone func([]logclient.AppendResult)) func(error) {
	onDone(l.Append(context.Background(), schema, writes))
	return func(error) {}
}

func TestTicketIsReplacedIfItsClockIsFirstSampledDuringTheWrite(t *testing.T) {
	for _, kind := range []string{"call", "stream"} {
		t.Run(kind, func(t *testing.T) {
			cluster := newFakeCluster()
			api := newTestService(cluster, defaultMaxInFlightBytes)
			createTestCollection(t, api)
			reading := clock.Reading{ClockID: 7, Time: time.Minute}
			api.Log = expiringLog{cluster, func() {
				api.Clocks.AddSample(clock.Sample{Reading: reading, RequestTime: clock.Now(), ResponseTime: clock.Now()})
			}}
			request := &veclogv1.DeleteRequest{Collection: "items", ExpectedId: shard.FormatCollectionID(1), Keys: []string{"a"}}
			request.WriteTicket = &veclogv1.WriteTicket{Value: ticket.Encode([]clock.Reading{reading})}
			var err error
			if kind == "stream" {
				_, reservation := api.Methods["Delete"].Pool.AttachReservation(t.Context())
				defer reservation.Release()
				_, startErr := api.Writer.StartWrite(request, reservation, time.Now(), func(_ *veclogv1.WriteResponse, result error) { err = result })
				require.NoError(t, startErr)
			} else {
				_, err = api.serveCall(t.Context(), "Delete", request)
			}
			require.ErrorContains(t, err, "write_ticket has expired, or the nodes that dated it have restarted")
			request.WriteTicket = apierror.Convert(err).WriteTicket
			require.NotNil(t, request.WriteTicket)
			_, err = api.serveCall(t.Context(), "Delete", request)
			require.NoError(t, err)
		})
	}
}
