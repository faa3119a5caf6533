package service

import (
	"context"
	"fmt"
	"time"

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
	key := fmt.Sprintf("%x %x %x", target.Schema.Id, header.Producer, header.LowestPendingSequence)
	done := w.sequenceFences.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), sequenceFenceTimeout)
		defer cancel()
		for groupIndex, result := range w.Log.Append(ctx, target.Schema, logclient.BuildGroupClaims(target.Schema, header, clock.Now())) {
			// A group that has closed the producer, or is dropped, rejects every sequence.
			if result.Err != nil && result.Err.Code != logpb.Code_CODE_PAYLOAD_MISMATCH && result.Err.Code != logpb.Code_CODE_DROPPED {
				return nil, fmt.Errorf("log group %d: %w", groupIndex, result.Err)
			}
		}
		return nil, nil
	})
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
