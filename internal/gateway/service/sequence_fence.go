package service

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// sequenceFenceTimeout covers an election. It is short, because the rows of the write are durable meanwhile.
const sequenceFenceTimeout = 2 * time.Second

// fenceMissDuration is the time for which a missed fence counts. It covers the fence that tests the group again.
const fenceMissDuration = 2 * sequenceFenceTimeout

// needsSequenceFence reports whether an abandoned write below the request's lowest pending sequence may be in transit.
func (w *Writer) needsSequenceFence(request WriteRequest) bool {
	producer := request.GetProducer()
	return producer.GetLowestPendingSequence() > 1 && !producer.HasNoAbandonedWrites && w.hasWriteFences()
}

// fenceSequences makes every log group reject the writes below the lowest pending sequence of request, whose rows are durable,
// and then returns response. Concurrent requests with the same sequence share the claims.
//
// A request without a ticket succeeds even if a group is unavailable: its caller could not tell that error from a failed
// write, and so could write to no shard (journal/abandoned-write-fence.md).
func (w *Writer) fenceSequences(ctx context.Context, target *backend.Collection, request WriteRequest, response *veclogv1.WriteResponse) (*veclogv1.WriteResponse, error) {
	header := record.NewSequenceFence(record.ProducerID(request.GetProducer().Id), request.GetProducer().LowestPendingSequence)
	claims := logclient.BuildGroupClaims(target.Schema, header, clock.Now())
	key := fmt.Sprintf("%x %x %x", target.Schema.Id, header.Producer, header.LowestPendingSequence)
	if request.GetWriteTicket() == nil {
		// It would not report a miss, so it does not wait for a group that has just missed a fence. One fence at a time tests that group.
		available := slices.DeleteFunc(slices.Clone(claims), func(claim logclient.Write) bool {
			missTime := target.FenceMissTimes[claim.Shard].Load()
			return missTime != nil && time.Since(*missTime) < fenceMissDuration
		})
		if len(available) < len(claims) {
			w.startFence(fmt.Sprintf("%x", target.Schema.Id), target, claims)
			key, claims = key+" partial", available
		}
	}
	done := w.startFence(key, target, claims)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The other half lets the caller fetch the recorded result without a fence.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	var err error
	select {
	case result := <-done:
		err = result.Err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil || request.GetWriteTicket() == nil {
		return response, nil
	}
	failure := apierror.New(codes.Unavailable, "every row is durable, but a write below lowest_pending_sequence %d can still commit: %v", header.LowestPendingSequence, err)
	failure.Position, failure.IsFenceMissing = response.Position, true
	return nil, failure
}

// startFence commits claims, unless a call with key is doing so. The result's error is that of a log group that has missed its claim.
func (w *Writer) startFence(key string, target *backend.Collection, claims []logclient.Write) <-chan singleflight.Result {
	return w.sequenceFences.DoChan(key, func() (_ any, err error) {
		ctx, cancel := context.WithTimeout(context.Background(), sequenceFenceTimeout)
		defer cancel()
		for index, result := range w.Log.Append(ctx, target.Schema, claims) {
			var missTime *time.Time
			// A group that has closed the producer, or is dropped, rejects every sequence.
			if result.Err != nil && result.Err.Code != logpb.Code_CODE_PAYLOAD_MISMATCH && result.Err.Code != logpb.Code_CODE_DROPPED {
				missTime, err = new(time.Now()), fmt.Errorf("log group %d: %w", claims[index].Shard, result.Err)
			}
			target.FenceMissTimes[claims[index].Shard].Store(missTime)
		}
		return nil, err
	})
}
