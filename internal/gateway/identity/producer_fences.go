package identity

import (
	"context"
	"fmt"
	"math"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// A producer abandons a write when it stops resending it without knowing its outcome. The shards of the producer's next write
// learn that from its lowest pending sequence, but the other shards do not:
//
//  1. Sequence 1 writes to shards 0 and 1, is delayed, and is abandoned.
//  2. Sequence 2, with a lowest pending sequence of 2, succeeds in shard 0.
//  3. Another client writes one of the keys of sequence 1 in shard 1.
//  4. Sequence 1 arrives in shard 1, and replaces that row.
//
// So a sequence fence follows the rows of step 2 in every log group, unless the producer states that it has abandoned nothing.

// sequenceFenceTimeout covers an election. It is short, because the rows of the write are durable meanwhile.
const sequenceFenceTimeout = 2 * time.Second

func (a *Attempt) needsSequenceFence() bool {
	return a.producer.GetLowestPendingSequence() > 1 && !a.producer.HasNoAbandonedWrites
}

// FenceShards precedes writes, the rows of attempt. The header of a write with a request_id has no lowest pending sequence, so
// FenceShards commits that of its producer, if it has one, in the same shards. No abandoned write can then follow the rows.
func (t *Tracker) FenceShards(ctx context.Context, target *backend.Collection, attempt *Attempt, writes []logclient.Write) error {
	if attempt.requestID == "" || attempt.producer.GetLowestPendingSequence() <= 1 || target.ScopeError != nil {
		return nil
	}
	header := record.NewSequenceFence(record.ProducerID(attempt.producer.Id), attempt.producer.LowestPendingSequence)
	fences := make([]logclient.Write, len(writes))
	for index := range writes {
		fences[index] = logclient.Write{Shard: writes[index].Shard, Write: record.Write{WriteHeader: header}, AgeTime: clock.Now()}
	}
	for index, result := range t.cluster.Log.Append(ctx, target.Schema, fences) {
		// A mismatch means that the producer is closed, which rejects every sequence.
		if result.Err != nil && result.Err.Code != logpb.Code_CODE_PAYLOAD_MISMATCH {
			return convertControlError(target, attempt, "lowest_pending_sequence", fences[index].Shard, result.Err)
		}
	}
	return nil
}

// FenceAbandonedWrites returns nil once every log group rejects the abandoned writes below the lowest pending sequence of
// attempt, whose rows are durable at position. Concurrent attempts with the same lowest pending sequence share one fence.
func (t *Tracker) FenceAbandonedWrites(ctx context.Context, target *backend.Collection, attempt *Attempt, position string) error {
	if !attempt.needsSequenceFence() {
		return nil
	}
	id, lowestPending := record.ProducerID(attempt.producer.Id), attempt.producer.LowestPendingSequence
	done := t.sequenceFences.DoChan(fmt.Sprintf("%x %x %x", target.Schema.Id, id, lowestPending), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), sequenceFenceTimeout)
		defer cancel()
		return nil, t.commitSequenceFence(ctx, target, id, lowestPending)
	})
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
	if err == nil {
		return nil
	}
	failure := apierror.New(codes.Unavailable, "every row is durable, but a write below lowest_pending_sequence %d can still commit: %v", lowestPending, err)
	failure.Position, failure.IsFenceMissing = position, true
	return failure
}

func (t *Tracker) commitSequenceFence(ctx context.Context, target *backend.Collection, id record.ProducerID, lowestPending uint64) error {
	for groupIndex, result := range t.appendToGroups(ctx, target, record.NewSequenceFence(id, lowestPending)) {
		// A group that has closed the producer, or is dropped, rejects every sequence.
		if err := result.Err; err != nil && err.Code != logpb.Code_CODE_PAYLOAD_MISMATCH && err.Code != logpb.Code_CODE_DROPPED {
			return apierror.New(apierror.ConvertLogCode(err.Code), "log group %d: %s", groupIndex, err.Message)
		}
	}
	return nil
}

// CloseProducer returns nil once no attempt of the producer with id can commit in target.
func (t *Tracker) CloseProducer(ctx context.Context, target *backend.Collection, id record.ProducerID, hasNoAbandonedWrites bool) error {
	if target.ScopeError != nil {
		if hasNoAbandonedWrites {
			return nil
		}
		// The alias can be switched back. Unlike a close, a sequence fence cannot replace the retry entry of another caller's request_id.
		return t.commitSequenceFence(ctx, target, id, math.MaxUint64)
	}
	header := record.NewProducerClose(id)
	if hasNoAbandonedWrites {
		header = record.NewOptionalProducerClose(id)
	}
	for groupIndex, result := range t.appendToGroups(ctx, target, header) {
		if result.Err != nil {
			return apierror.New(apierror.ConvertLogCode(result.Err.Code), "close producer in log group %d: %s", groupIndex, result.Err.Message)
		}
	}
	return nil
}

// appendToGroups sends a control write to every log group, and returns the results by group index.
func (t *Tracker) appendToGroups(ctx context.Context, target *backend.Collection, header record.WriteHeader) []logclient.AppendResult {
	return t.cluster.Log.Append(ctx, target.Schema, logclient.BuildGroupWrites(target.Schema, header, clock.Now()))
}
