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

// fenceProbeTimeout is the time for which a probe outlasts the last write that has skipped its log group, at least.
const fenceProbeTimeout = 2 * sequenceFenceTimeout

// needsSequenceFence reports whether an abandoned write below the request's lowest pending sequence may be in transit.
func (w *Writer) needsSequenceFence(request WriteRequest) bool {
	producer := request.GetProducer()
	return producer.GetLowestPendingSequence() > 1 && !producer.HasNoAbandonedWrites && w.hasWriteFences()
}

// fenceSequences makes every log group reject the writes below the lowest pending sequence of request, whose rows are durable,
// and then returns response. Concurrent requests with the same sequence share the claims.
//
// A request without a ticket succeeds even if a group is unavailable: its caller could not tell that error from a failed
// write, and so could write to no shard (journal/bugs/abandoned-write-fence.md).
func (w *Writer) fenceSequences(ctx context.Context, target *backend.Collection, request WriteRequest, response *veclogv1.WriteResponse) (*veclogv1.WriteResponse, error) {
	header := record.NewSequenceFence(record.ProducerID(request.GetProducer().Id), request.GetProducer().LowestPendingSequence)
	claims := logclient.BuildGroupClaims(target.Schema, header, clock.Now())
	key := fmt.Sprintf("%x %x %x", target.Schema.Id, header.Producer, header.LowestPendingSequence)
	if request.GetWriteTicket() == nil {
		// It would not report a miss, so it does not wait for a group that has left a probe unanswered.
		available := slices.DeleteFunc(slices.Clone(claims), func(claim logclient.Write) bool {
			probe := &target.FenceProbes[claim.Shard]
			if !probe.IsRunning.Load() {
				return false
			}
			probe.IsNeeded.Store(true)
			return true
		})
		if len(available) < len(claims) {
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
			if claimErr := convertFenceResult(claims[index], result); claimErr != nil {
				if err = claimErr; isUnanswered(result) && !target.FenceProbes[claims[index].Shard].IsRunning.Swap(true) {
					go w.probeGroup(target, claims[index])
				}
			}
		}
		return nil, err
	})
}

// probeGroup repeats an unanswered claim while writes skip its log group, so that they stop as soon as the group answers.
func (w *Writer) probeGroup(target *backend.Collection, claim logclient.Write) {
	probe := &target.FenceProbes[claim.Shard]
	defer probe.IsRunning.Store(false)
	for isNeeded := true; isNeeded; {
		ctx, cancel := context.WithTimeout(context.Background(), fenceProbeTimeout)
		claim.AgeTime = clock.Now()
		result := w.Log.Append(ctx, target.Schema, []logclient.Write{claim})[0]
		isNeeded = probe.IsNeeded.Swap(false) && isUnanswered(result) && ctx.Err() != nil
		cancel()
	}
}

func isUnanswered(result logclient.AppendResult) bool {
	return result.Err != nil && convertLogCode(result.Err.Code) == codes.Unavailable
}

// commitSequenceFence returns nil once every log group rejects the sequences of producerID below lowestPending.
func (w *Writer) commitSequenceFence(ctx context.Context, target *backend.Collection, producerID record.ProducerID, lowestPending uint64) error {
	claims := logclient.BuildGroupClaims(target.Schema, record.NewSequenceFence(producerID, lowestPending), clock.Now())
	for index, result := range w.Log.Append(ctx, target.Schema, claims) {
		if err := convertFenceResult(claims[index], result); err != nil {
			return err
		}
	}
	return nil
}

// convertFenceResult returns nil if the log group of claim, a sequence fence, rejects its sequences.
func convertFenceResult(claim logclient.Write, result logclient.AppendResult) error {
	// A group that has closed the producer, or is dropped, rejects every sequence.
	if result.Err == nil || result.Err.Code == logpb.Code_CODE_PAYLOAD_MISMATCH || result.Err.Code == logpb.Code_CODE_DROPPED {
		return nil
	}
	return apierror.New(convertLogCode(result.Err.Code), "log group %d: %s", claim.Shard, result.Err.Message)
}
